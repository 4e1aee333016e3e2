#include "protocol/transfer/piece_sender.h"

#include <algorithm>
#include <cstdint>
#include <ranges>
#include <vector>

namespace trainline {
namespace {

constexpr PieceKey kLastKey{{RunId{UINT32_MAX}, UINT32_MAX}, TrainId{UINT64_MAX}, {}, {}};
constexpr std::size_t kSmallPiece = 128 << 10;
constexpr Duration kPromptPull = 100ms;

}  // namespace

void PieceSender::offer(NodeId to, const PieceOffer& offer, Bytes so_far) {
  Transfer& transfer = transfers_[{to, offer.info.key}];
  transfer = {std::move(so_far), host_.now(), offer.whole, transfer.state};
  if (transfer.state == Transfer::State::unsent) {
    Receiver& receiver = receivers_[to];
    if (receiver.open_offers >= window_ - receiver.cut || !receiver.unsent.empty()) {
      receiver.unsent[offer.info.key] = offer;
      return;
    }
    ++receiver.open_offers;
    transfer.state = Transfer::State::open;
  }
  host_.send(to, offer);
}

void PieceSender::cancel(NodeId to, const PieceKey& key) {
  if (end(to, key)) host_.send(to, PieceCancel{key});
}

bool PieceSender::end(NodeId to, const PieceKey& key) {
  const auto ended = transfers_.extract({to, key});
  if (!ended) return false;
  const Transfer::State state = ended.mapped().state;
  if (state == Transfer::State::unsent) receivers_.at(to).unsent.erase(key);
  if (state == Transfer::State::open) --receivers_.at(to).open_offers;
  return state != Transfer::State::unsent;
}

// Oldest first.
void PieceSender::send_offers(NodeId to) {
  auto& [open_offers, cut, unsent] = receivers_.at(to);
  for (; open_offers < window_ - cut && !unsent.empty(); ++open_offers) {
    const auto next = unsent.extract(unsent.begin());
    Transfer& transfer = transfers_.at({to, next.key()});
    transfer.state = Transfer::State::open;
    transfer.offered = host_.now();
    host_.send(to, next.mapped());
  }
}

void PieceSender::on_tick() {
  for (const NodeId to : receivers_ | std::views::keys) send_offers(to);
}

void PieceSender::expire(Duration patience) {
  const Instant long_ago = host_.now() - patience;
  for (auto next = transfers_.begin(); next != transfers_.end();) {
    const NodeId to = next->first.first;
    // A transfer may wait long for its turn, while its receiver is pulling others.
    if (pulled_[to] < long_ago) fail_offered_before(to, long_ago);
    next = transfers_.upper_bound({to, kLastKey});
  }
}

bool PieceSender::on_message(NodeId from, const Message& message) {
  if (const auto* ack = std::get_if<PieceAck>(&message)) {
    if (!transfers_.contains({from, ack->key})) return true;
    end(from, ack->key);
    ended_(from, ack->key, ack->accepted);
    return true;
  }
  const auto* pull = std::get_if<PiecePull>(&message);
  if (pull == nullptr) return false;
  const auto found = transfers_.find({from, pull->key});
  if (found == transfers_.end()) {
    host_.send(from, PieceCancel{pull->key});
    return true;
  }
  Transfer& transfer = found->second;
  pulled_[from] = host_.now();
  pull->answer(transfer.bytes.size(), [&](std::uint32_t offset, std::size_t size) {
    host_.send(from, PieceData{pull->key, offset}, transfer.bytes.slice(offset, size));
    return size;
  });
  if (transfer.state == Transfer::State::open && transfer.is_whole &&
      std::size_t{pull->offset} + pull->size >= transfer.bytes.size()) {
    transfer.state = Transfer::State::pulled;
    Receiver& receiver = receivers_.at(from);
    --receiver.open_offers;
    if (transfer.bytes.size() < kSmallPiece && host_.now() - transfer.offered > kPromptPull) {
      receiver.cut = std::min(receiver.cut + 1, window_ / 4 * 3);
    } else if (receiver.cut > 0) {
      --receiver.cut;
    }
    send_offers(from);
  }
  return true;
}

void PieceSender::on_link(NodeId peer, bool up) {
  if (up) return;
  fail_offered_before(peer, Instant::max());
  pulled_.erase(peer);
  if (receivers_[peer].open_offers == 0) receivers_.erase(peer);
}

void PieceSender::fail_offered_before(NodeId to, Instant time) {
  std::vector<PieceKey> over;
  for (auto it = transfers_.lower_bound({to, {}}); it != transfers_.end() && it->first.first == to;
       ++it) {
    if (it->second.offered < time) over.push_back(it->first.second);
  }
  for (const PieceKey& key : over | std::views::reverse) cancel(to, key);  // Unsent ones first.
  for (const PieceKey& key : over) ended_(to, key, false);
}

}  // namespace trainline
