#include "protocol/piece_fetcher.h"

#include <algorithm>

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

void PieceFetcher::fetch(unsigned node, const PieceKey& key, Done done) {
  auto [entry, is_new] = requests_.try_emplace({node, key}, Request{host_.now(), {}});
  entry->second.waiting.push_back(std::move(done));
  if (is_new) host_.send(storage_node(node), PieceRequest{key});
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
  const auto request = requests_.extract(id);
  if (request.empty()) return;
  for (const Done& done : request.mapped().waiting) done(piece);
}

}  // namespace trainline
