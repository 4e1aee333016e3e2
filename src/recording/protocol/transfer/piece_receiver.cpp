#include "protocol/transfer/piece_receiver.h"

#include <algorithm>
#include <cstring>
#include <optional>
#include <ranges>
#include <utility>
#include <vector>

#include "base/crc.h"

namespace trainline {
namespace {

constexpr std::uint32_t kLargestPiece = 1U << 31U;
// A transfer that stands still for this long gives its memory back. Its sender starts again.
constexpr Duration kPatience = 5s;
constexpr Duration kCheckEvery = kPatience / 10;
constexpr Duration kLongestQueue = 10s;
constexpr Duration kLongestBacklog = 1min;  // Of one builder's pieces.
// A sender that waits asks for signs of life. One that does not is paused or cut off, and its
// memory goes to others.
constexpr Duration kEvictAfter = 700ms;
// A disk lags if a piece has waited so long for it. It is taken to do so between two batches, too.
constexpr Duration kLongWrite = 250ms;
constexpr Duration kLagsFor = 1s;
constexpr Duration kTellOfLagEvery = 100ms;
// In a buffer for the largest piece, each of a backlog of these would cost a huge page's clearing.
constexpr std::uint32_t kHalfAHugePage = 1 << 20;
// A client's one thread takes in what all storage nodes send, so others sum its large pieces.
constexpr std::uint32_t kWorthAnotherThread = 1U << 20U;

// The pieces of new trains wait for memory. Those of a track come from its source's program.
bool is_new(const PieceKey& key, NodeId sender) {
  return sender.role == Role::builder || (sender.role == Role::client && is_track(key.range.run));
}

constexpr std::size_t kFrames = 0;
constexpr std::size_t kSources = 1;
std::size_t kind_of(const PieceKey& key) { return is_track(key.range.run) ? kSources : kFrames; }

}  // namespace

PieceReceiver::PieceReceiver(Host& host, const NetworkConfig& network, std::uint64_t memory_limit)
    : host_(host),
      grants_(host, network),
      memory_limit_(memory_limit),
      reserved_(std::make_shared<Reserved>()) {}

bool PieceReceiver::on_message(NodeId from, const Message& message, const Bytes& payload) {
  if (const auto* data = std::get_if<PieceData>(&message)) {
    receive(from, *data, payload);
  } else if (const auto* offer = std::get_if<PieceOffer>(&message)) {
    receive(from, *offer);
  } else if (const auto* cancel = std::get_if<PieceCancel>(&message)) {
    end({cancel->key, from}, std::nullopt);
  } else if (const auto* ping = std::get_if<Ping>(&message)) {
    if (!ping->reply) host_.send(from, Ping{true, disk_lags()});
  } else {
    return false;
  }
  if (from.role == Role::storage) heard_from_storage_[from.index] = host_.now();
  if (const auto sender = senders_.find(from); sender != senders_.end()) {
    sender->second.heard = host_.now();
  }
  grant();
  return true;
}

void PieceReceiver::on_link(NodeId peer, bool up) {
  if (up) return;
  for (const Id& id : transfers_from(peer)) end(id, std::nullopt);
  senders_.erase(peer);
}

std::vector<PieceReceiver::Id> PieceReceiver::transfers_from(NodeId sender) const {
  std::vector<Id> ids;
  for (auto it = transfers_.lower_bound({{}, sender});
       it != transfers_.end() && it->first.second == sender; ++it) {
    ids.push_back(it->first);
  }
  return ids;
}

void PieceReceiver::on_tick() {
  const Instant now = host_.now();
  std::vector<Id> stalled;
  // All are checked in one walk. In a backlog, looking each one up took much of a slow processor.
  if (!checks_.empty() && checks_.front().first <= now) {
    std::optional<NodeId> previous;
    for (const auto& [id, transfer] : transfers_) {
      if (!transfer.check) continue;
      (*transfer.check)->first = now + kCheckEvery;
      const NodeId sender = id.second;
      // The bytes that pass through a full port count for the builders that are queued behind them.
      if (std::exchange(previous, sender) != sender && sender.role == Role::builder &&
          !builder_bytes_at_.empty() && grants_.is_in_line(sender)) {
        const Instant newest = std::ranges::max(builder_bytes_at_ | std::views::values);
        builder_bytes_at_[sender.index] = newest;
      }
      if (now - last_progress(sender, transfer) > kPatience + host_.lag_of(sender)) {
        stalled.push_back(id);
      }
    }
  }
  for (const Id& id : stalled) refuse(id);
  evict_silent_senders();
  grant();
  reassure_storage(now);
}

// Only once for each piece, since on a very slow link all seem silent, and no piece would get
// through.
void PieceReceiver::evict_silent_senders() {
  if (waiting_[kFrames].empty() && waiting_[kSources].empty()) return;
  Instant newest{};
  for (const Sender& sender : senders_ | std::views::values) {
    newest = std::max(newest, sender.heard);
  }
  for (auto& [node, sender] : senders_) {
    if (newest - sender.heard < kEvictAfter + host_.lag_of(node)) continue;
    const std::vector<Id> ids = transfers_from(node);
    const auto has_memory = [this](const Id& id) { return !transfers_.at(id).buffer.empty(); };
    std::set<Id>& evicted = sender.evicted;
    const auto is_retried = [&](const Id& id) { return evicted.contains(id); };
    if (std::ranges::none_of(ids, has_memory) || std::ranges::any_of(ids, is_retried)) continue;
    evicted = {ids.begin(), ids.end()};
    for (const Id& id : ids) refuse(id);
  }
}

// The handler keeps a piece until it is written.
bool PieceReceiver::disk_lags() {
  while (!handed_on_.empty() && handed_on_.front().second.expired()) handed_on_.pop_front();
  const Instant now = host_.now();
  if (!handed_on_.empty() && now - handed_on_.front().first > kLongWrite) disk_lagged_at_ = now;
  return now - disk_lagged_at_ < kLagsFor;
}

// While others' bytes are arriving, a node that waits for its turn must neither take its offers
// back, which reads as if it lacked the pieces, nor be taken for silent.
void PieceReceiver::reassure_storage(Instant now) {
  if (now - reassured_at_ < kCheckEvery || storage_bytes_at_ <= reassured_at_) return;
  reassured_at_ = now;
  grants_.reassure([&](NodeId sender, const PiecePull& pull, bool is_queued) {
    host_.send(sender, pull);
    if (is_queued) heard_from_storage_[sender.index] = now;
  });
}

// Bytes may wait long for their turn, while their sender is sending other pieces. If they were
// refused for that, those already granted would fill the link and then be thrown away.
Instant PieceReceiver::last_progress(NodeId sender, const Transfer& transfer) const {
  if (sender.role == Role::storage) return last_heard(sender);
  const auto found = builder_bytes_at_.find(sender.index);
  if (sender.role != Role::builder || found == builder_bytes_at_.end() ||
      transfer.received.size >= transfer.offer.info.digest.size) {
    return transfer.active;
  }
  return std::clamp(found->second, transfer.active, transfer.active + kLongestBacklog);
}

Bytes PieceReceiver::landing(NodeId from, const Message& message, std::size_t size) {
  const auto* data = std::get_if<PieceData>(&message);
  if (data == nullptr || !grants_.expects(from, data->key, data->offset, size)) return {};
  return transfers_.at({data->key, from}).buffer.slice(data->offset, size);
}

// On a slow link, what one node has offered can wait for seconds behind the others' bytes.
Instant PieceReceiver::last_heard(NodeId sender) const {
  const auto found = heard_from_storage_.find(sender.index);
  if (found == heard_from_storage_.end()) return {};
  if (!grants_.has_streams(sender)) return found->second;
  return std::clamp(storage_bytes_at_, found->second, found->second + kLongestQueue);
}

void PieceReceiver::receive(NodeId from, const PieceOffer& offer) {
  const Id id{offer.info.key, from};
  const auto handler = handlers_.find(from.role);
  const std::uint32_t size = offer.info.digest.size;
  if (handler == handlers_.end() || !handler->second.wanted(from, id.first) || size == 0 ||
      size > offer.max_size || offer.max_size > kLargestPiece) {
    refuse(id);
    return;
  }
  Transfer& transfer = transfers_[id];
  // A sender that is asked twice begins again, and may have dropped what was granted beyond this.
  // Were those bytes still owed, it would count as silent, and be granted nothing ever after.
  if (size < transfer.offer.info.digest.size && !transfer.is_summing) {
    grants_.forget(from, id.first);
    transfer.received = {};
    transfer.summed = 0;
  }
  transfer.offer = offer;
  if (!transfer.buffer.empty()) {
    advance(id, transfer);
  } else if (is_new(id.first, from)) {
    waiting_.at(kind_of(id.first)).insert(id);
    // A sender that hears pulls all the time never asks.
    Sender& sender = senders_[from];
    if (disk_lags() && host_.now() - sender.told > kTellOfLagEvery) {
      sender.told = host_.now();
      host_.send(from, Ping{.reply = true, .disk_lags = true});
    }
  } else {
    admit(id, transfer);
  }
}

void PieceReceiver::receive(NodeId from, const PieceData& data, const Bytes& payload) {
  if (data.key.part.kind != Part::Kind::ledger) received_bytes_ += payload.size();
  const Bytes fresh = grants_.accept(from, data.key, data.offset, payload);
  if (fresh.empty()) return;
  const Id id{data.key, from};
  Transfer& transfer = transfers_.at(id);
  std::byte* place = transfer.buffer.data() + transfer.received.size;
  if (fresh.data() != place) std::memcpy(place, fresh.data(), fresh.size());
  transfer.received.size += fresh.size();
  if (from.role == Role::storage) storage_bytes_at_ = host_.now();
  if (from.role == Role::builder) builder_bytes_at_[from.index] = host_.now();
  if (host_.self().role != Role::client || transfer.buffer.size() < kWorthAnotherThread) {
    transfer.received.crc = crc32c(fresh.span(), transfer.received.crc);
    transfer.summed = transfer.received.size;
  }
  advance(id, transfer);
}

void PieceReceiver::admit(const Id& id, Transfer& transfer) {
  const PieceOffer& offer = transfer.offer;
  const std::size_t size = offer.max_size;
  // Otherwise they have one size, so that any freed buffer fits the next piece.
  const bool is_small =
      offer.whole && offer.info.digest.size <= kHalfAHugePage && size > kHalfAHugePage;
  transfer.buffer =
      Bytes::allocate(is_small ? offer.info.digest.size : size, Bytes::Use::direct_io);
  if (is_new(id.first, id.second)) {
    const std::size_t kind = kind_of(id.first);
    reserved_->at(kind) += size;
    const auto release = [buffer = transfer.buffer, reserved = reserved_, kind,
                          size](std::byte* /*data*/) mutable {
      reserved->at(kind) -= size;
      buffer = {};
    };
    const std::shared_ptr<std::byte> reservation(transfer.buffer.data(), release);
    transfer.reservation = reservation;
    transfer.buffer = Bytes(reservation, transfer.buffer.size());
  }
  transfer.check = checks_.emplace(checks_.end(), host_.now() + kCheckEvery, id);
  advance(id, transfer);
}

void PieceReceiver::advance(const Id& id, Transfer& transfer) {
  const PieceInfo& info = transfer.offer.info;
  transfer.active = host_.now();
  const bool all_in = transfer.offer.whole && transfer.received.size >= info.digest.size;
  if (all_in && transfer.summed < transfer.received.size) return sum_aside(id, transfer);
  if (info.digest.size > transfer.buffer.size() || (all_in && transfer.received != info.digest)) {
    refuse(id);
  } else if (all_in) {
    if (is_new(id.first, id.second)) {
      handed_on_.emplace_back(host_.now(), transfer.reservation);
      senders_[id.second].evicted.clear();
    }
    end(id, Piece{info, transfer.buffer.slice(0, info.digest.size)});
  } else {
    grants_.want(id.second, id.first, 0, info.digest.size);
  }
}

void PieceReceiver::sum_aside(const Id& id, Transfer& transfer) {
  if (std::exchange(transfer.is_summing, true)) return;
  const Bytes bytes = transfer.buffer.slice(0, transfer.received.size);
  const auto crc = std::make_shared<std::uint32_t>();
  host_.offload(
      Host::Pool::read, [bytes, crc] { *crc = crc32c(bytes.span()); },
      [this, id, bytes, crc](const std::exception_ptr& /*none*/) {
        const auto found = transfers_.find(id);
        if (found == transfers_.end() || found->second.buffer.data() != bytes.data()) return;
        Transfer& summed = found->second;
        summed.is_summing = false;
        summed.received.crc = *crc;
        summed.summed = bytes.size();
        advance(id, summed);
        grant();
      });
}

void PieceReceiver::end(Id id, std::optional<Piece> piece) {
  if (const auto ended = transfers_.find(id); ended != transfers_.end() && ended->second.check) {
    checks_.erase(*ended->second.check);
  }
  transfers_.erase(id);
  waiting_.at(kind_of(id.first)).erase(id);
  grants_.forget(id.second, id.first);
  if (const auto handler = handlers_.find(id.second.role); handler != handlers_.end()) {
    handler->second.ended(id.second, id.first, std::move(piece));
  }
}

void PieceReceiver::refuse(const Id& id) {
  host_.send(id.second, PieceAck{id.first, false});
  end(id, std::nullopt);
}

bool PieceReceiver::has_memory_for(const Id& id) const {
  const std::size_t kind = kind_of(id.first);
  const std::uint64_t own = reserved_->at(kind);
  const std::uint64_t size = transfers_.at(id).offer.max_size;
  return own == 0 || (reserved_bytes() + size <= memory_limit_ &&
                      (kind == kFrames || own + size <= memory_limit_ / 2));
}

void PieceReceiver::grant() {
  // Sources go first, or frames that queue for the disk would leave them none of their half.
  for (std::set<Id>& waiting : waiting_ | std::views::reverse) {
    while (!waiting.empty() && has_memory_for(*waiting.begin())) {
      const Id id = waiting.extract(waiting.begin()).value();
      admit(id, transfers_.at(id));
    }
  }
  grants_.grant([this](NodeId sender, const PiecePull& pull) { host_.send(sender, pull); });
}

}  // namespace trainline
