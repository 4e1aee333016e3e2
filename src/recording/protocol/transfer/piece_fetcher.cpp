#include "protocol/transfer/piece_fetcher.h"

#include <algorithm>

#include "protocol/transfer/bundle.h"

namespace trainline {
namespace {

constexpr Duration kPatience = 2s;

}  // namespace

PieceFetcher::PieceFetcher(Host& host, PieceReceiver& receiver) : host_(host), receiver_(receiver) {
  receiver.set_handler(Role::storage, {.wanted =
                                           [this](NodeId from, const PieceKey& key) {
                                             return requests_.contains({from.index, key});
                                           },
                                       .ended =
                                           [this](NodeId from, const PieceKey& key,
                                                  const std::optional<Piece>& piece) {
                                             if (piece) host_.send(from, PieceAck{key, true});
                                             end({from.index, key}, piece);
                                           }});
}

void PieceFetcher::fetch(unsigned node, const PieceKey& key, Done done, Asker asker) {
  if (await({node, key}, {std::move(done), asker}))
    host_.send(storage_node(node), PieceRequest{key});
}

void PieceFetcher::fetch(unsigned node, const PieceKey& key, std::size_t size, Done done,
                         Asker asker) {
  if (!unsent_ || size > kLargestBundledPiece) return fetch(node, key, std::move(done), asker);
  if (!await({node, key}, {std::move(done), asker})) return;
  std::vector<PieceKey>& keys = (*unsent_)[{node, file_of(key)}];
  keys.push_back(key);
  if (keys.size() == kMostBundledPieces) ask_for_bundle(node, std::exchange(keys, {}));
}

void PieceFetcher::bundle(const std::function<void()>& ask) {
  unsent_.emplace();
  ask();
  for (const auto& [place, keys] : *unsent_) {
    if (!keys.empty()) ask_for_bundle(place.first, keys);
  }
  unsent_.reset();
}

// The receiver refuses the next offer of a piece that has no request.
bool PieceFetcher::cancel(Asker asker) {
  std::size_t dropped = 0;
  for (auto& [id, request] : requests_) {
    dropped +=
        std::erase_if(request.waiting, [asker](const Waiter& it) { return it.asker == asker; });
  }
  std::erase_if(requests_, [](const auto& it) {
    return it.second.waiting.empty() && it.second.bundled.empty();
  });
  return dropped != 0;
}

bool PieceFetcher::await(const Id& id, Waiter waiter) {
  auto [entry, is_new] = requests_.try_emplace(id, Request{host_.now(), {}, {}});
  entry->second.waiting.push_back(std::move(waiter));
  return is_new;
}

void PieceFetcher::ask_for_bundle(unsigned node, const std::vector<PieceKey>& keys) {
  requests_.at({node, keys.front()}).bundled = keys;
  host_.send(storage_node(node), PieceRequest{keys.front(), keys});
}

void PieceFetcher::on_link(NodeId peer, bool up) {
  if (up || peer.role != Role::storage) return;
  std::vector<Id> broken;
  for (const auto& [id, request] : requests_) {
    if (id.first == peer.index) broken.push_back(id);
  }
  for (const Id& id : broken) end(id, std::nullopt);
}

StorageSet PieceFetcher::on_tick() {
  const Instant now = host_.now();
  StorageSet silent;
  std::vector<Id> overdue;
  for (const auto& [id, request] : requests_) {
    if (now - std::max(request.asked, receiver_.last_heard(storage_node(id.first))) > kPatience) {
      overdue.push_back(id);
      silent.insert(id.first);
    }
  }
  for (const Id& id : overdue) end(id, std::nullopt);
  return silent;
}

void PieceFetcher::end(Id id, const std::optional<Piece>& piece) {
  const auto found = requests_.find(id);
  if (found == requests_.end()) return;
  if (const auto bundled = std::exchange(found->second.bundled, {}); !bundled.empty()) {
    std::map<PieceKey, std::optional<Piece>> pieces;
    for (Piece& one : piece ? unbundle(*piece) : std::vector<Piece>{}) {
      pieces[PieceKey(one.info.key)] = std::move(one);
    }
    for (const PieceKey& key : bundled) end({id.first, key}, pieces[key]);
    return;
  }
  const auto request = requests_.extract(found);
  for (const Waiter& waiter : request.mapped().waiting) waiter.done(piece);
}

}  // namespace trainline
