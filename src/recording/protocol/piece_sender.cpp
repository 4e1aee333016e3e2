#include "protocol/piece_sender.h"

#include <algorithm>
#include <vector>

namespace trainline {

void PieceSender::offer(NodeId to, const PieceOffer& offer, Bytes so_far) {
  transfers_[{to, offer.info.key}] = {std::move(so_far), host_.now()};
  host_.send(to, offer);
}

void PieceSender::cancel(NodeId to, const PieceKey& key) {
  if (transfers_.erase({to, key}) != 0) host_.send(to, PieceCancel{key});
}

void PieceSender::expire(Duration patience) {
  const Instant now = host_.now();
  // A transfer may wait long for its turn, while its receiver is pulling others.
  fail_where([&](const auto& entry) {
    return now - std::max(entry.second.offered, pulled_[entry.first.first]) > patience;
  });
}

bool PieceSender::on_message(NodeId from, const Message& message) {
  if (const auto* ack = std::get_if<PieceAck>(&message)) {
    if (transfers_.erase({from, ack->key}) != 0) ended_(from, ack->key, ack->accepted);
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
  return true;
}

void PieceSender::on_link(NodeId peer, bool up) {
  if (up) return;
  fail_where([&](const auto& entry) { return entry.first.first == peer; });
  pulled_.erase(peer);
}

void PieceSender::fail_where(const std::function<bool(const Transfers::value_type&)>& is_over) {
  std::vector<Transfers::key_type> over;
  for (const auto& entry : transfers_) {
    if (is_over(entry)) over.push_back(entry.first);
  }
  for (const auto& [to, key] : over) cancel(to, key);
  for (const auto& [to, key] : over) ended_(to, key, false);
}

}  // namespace trainline
