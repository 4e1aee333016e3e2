#include "storage/piece_server.h"

#include <algorithm>
#include <memory>

namespace trainline {
namespace {

constexpr std::size_t kMostWaiting = 4096;
constexpr std::size_t kMostInMemory = 48;
constexpr std::size_t kReadAheadBytes = 64 << 20;  // For each asker.
constexpr std::size_t kMostReading = 8;
constexpr std::size_t kMostListingsAtOnce = 2;  // Of each kind, so that audits hold up no other.
constexpr Duration kPatience = 3s;
// A listing that takes longer is stuck on the disk, and its asker is left to give up.
constexpr Duration kLongestListing = 60s;
constexpr Duration kLongestAudit = 30min;

}  // namespace

PieceServer::PieceServer(Host& host, Shelf& shelf, Rebuilder& rebuilder, Suspect suspect,
                         Pressed pressed)
    : host_(host),
      shelf_(shelf),
      rebuilder_(rebuilder),
      suspect_(std::move(suspect)),
      pressed_(std::move(pressed)),
      sender_(host,
              [this](NodeId to, const PieceKey& key, bool /*accepted*/) { let_go(to, key); }) {}

bool PieceServer::on_message(NodeId from, const Message& message) {
  if (const auto* read = std::get_if<PieceRequest>(&message)) {
    if (const auto rebuilt =
            from.role == Role::storage ? rebuilder_.take(read->key) : std::nullopt) {
      sender_.offer(from, *rebuilt);
    } else if (auto& queue = askers_[from].waiting; queue.size() < kMostWaiting) {
      queue.push_back(read->key);
      start_reads();
    } else {
      host_.send(from, PieceCancel{read->key});
    }
    return true;
  }
  if (const auto* request = std::get_if<HoldingsRequest>(&message)) {
    if (request->more) {
      auto rest = remainders_.extract({from, request->token});
      if (rest) send_page(from, {request->token, std::move(rest.mapped().pieces)});
      return true;
    }
    if (listings_.size() < kMostWaiting) listings_.push_back({from, *request, host_.now()});
    start_listings();
    return true;
  }
  return sender_.on_message(from, message);
}

void PieceServer::on_link(NodeId peer, bool up) {
  if (up) return;
  askers_.erase(peer);
  std::erase_if(listings_, [&](const Listing& it) { return it.from == peer && !it.started; });
  sender_.on_link(peer, up);
}

void PieceServer::on_tick() {
  sender_.expire(kPatience);
  const Instant now = host_.now();
  if (now - reassured_ < Surveyor::kReassureEvery) return;
  reassured_ = now;
  std::erase_if(remainders_,
                [&](const auto& it) { return now - it.second.asked > kLongestListing; });
  for (const Listing& listing : listings_) {
    if (now - listing.asked < (listing.request.audit ? kLongestAudit : kLongestListing)) {
      host_.send(listing.from, HoldingsReply{.token = listing.request.token, .pending = true});
    }
  }
}

// An asker on a slow link must not fill the memory that the others need.
bool PieceServer::Asker::is_due() const {
  const std::size_t most =
      std::clamp<std::size_t>(kReadAheadBytes / last_size, 2, kMostInMemory / 2);
  return !waiting.empty() && in_hand.size() < most;
}

// Askers take turns, or one with a long queue would make the others give this node up as silent.
void PieceServer::start_reads() {
  const std::size_t most_reading = pressed_() ? 1 : kMostReading;
  const auto is_due = [](const auto& entry) { return entry.second.is_due(); };
  while (reading_ < most_reading && reading_ + sender_.transfers() < kMostInMemory) {
    auto next = std::find_if(askers_.upper_bound(served_last_), askers_.end(), is_due);
    if (next == askers_.end()) next = std::ranges::find_if(askers_, is_due);
    if (next == askers_.end()) return;
    auto& [from, asker] = *next;
    served_last_ = from;
    asker.in_hand.insert(asker.waiting.front());
    read(from, asker.waiting.front());
    asker.waiting.pop_front();
  }
}

void PieceServer::read(NodeId from, const PieceKey& key) {
  ++reading_;
  const auto piece = std::make_shared<std::optional<Piece>>();
  host_.offload(
      Host::Pool::read, [piece, key, shelf = &shelf_] { *piece = shelf->read(key); },
      [this, piece, from, key](const std::exception_ptr& /*error*/) {
        --reading_;
        if (!piece->has_value()) {
          host_.send(from, PieceCancel{key});
          suspect_(key.range);
          return let_go(from, key);
        }
        if (const auto asker = askers_.find(from); asker != askers_.end()) {
          asker->second.last_size = std::max<std::size_t>(1, piece->value().bytes.size());
          sender_.offer(from, piece->value());
        }
        start_reads();
      });
}

void PieceServer::let_go(NodeId from, const PieceKey& key) {
  if (const auto asker = askers_.find(from); asker != askers_.end())
    asker->second.in_hand.erase(key);
  start_reads();
}

// A range can have a million pieces on one node. The asker fetches them page by page, so that they
// outgrow neither a message nor what may wait on a link.
void PieceServer::send_page(NodeId to, HoldingsReply reply) {
  if (reply.pieces.size() > HoldingsReply::kMostPieces) {
    std::vector<PieceInfo> rest = std::move(reply.pieces);
    reply.pieces.assign(rest.end() - HoldingsReply::kMostPieces, rest.end());
    rest.resize(rest.size() - HoldingsReply::kMostPieces);
    remainders_[{to, reply.token}] = {std::move(rest), host_.now()};
    reply.more = true;
  }
  host_.send(to, reply);
}

void PieceServer::start_listings() {
  std::array<std::size_t, 2> running{};
  for (const Listing& listing : listings_)
    running[listing.request.audit ? 1 : 0] += listing.started;
  for (auto listing = listings_.begin(); listing != listings_.end(); ++listing) {
    std::size_t& others = running[listing->request.audit ? 1 : 0];
    const std::size_t most = listing->request.audit && pressed_() ? 1 : kMostListingsAtOnce;
    if (listing->started || others >= most) continue;
    ++others;
    listing->started = true;
    const auto found = std::make_shared<ShelfListing>();
    host_.offload(
        Host::Pool::read,
        [found, request = listing->request, shelf = &shelf_] {
          try {
            *found = shelf->list(request.range, request.audit);
          } catch (const std::exception& error) {
            found->problems.emplace_back(error.what());
          }
        },
        [this, found, listing](const std::exception_ptr& /*error*/) {
          if (!found->problems.empty()) suspect_(listing->request.range);
          send_page(listing->from,
                    {listing->request.token, std::move(found->pieces), std::move(found->problems)});
          listings_.erase(listing);
          start_listings();
        });
  }
}

}  // namespace trainline
