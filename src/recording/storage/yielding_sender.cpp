#include "storage/yielding_sender.h"

#include <algorithm>
#include <ranges>

namespace trainline {

void YieldingSender::send(NodeId to, Piece piece) {
  on_ended(to, piece.info.key);  // An asker that gave up may ask again.
  queues_[to].push_back({std::move(piece)});
  offer_more(to);
}

void YieldingSender::on_pull(NodeId from, const PiecePull& pull) {
  const auto queue = queues_.find(from);
  if (queue == queues_.end()) return;
  queue->second.remove_if([&](Outgoing& it) {
    if (it.piece.info.key != pull.key) return false;
    it.pulled = std::min(it.offered, std::size_t{pull.offset} + pull.size);
    return it.pulled == it.piece.bytes.size();
  });
  offer_more(from);
}

void YieldingSender::on_ended(NodeId to, const PieceKey& key) {
  const auto queue = queues_.find(to);
  if (queue == queues_.end()) return;
  queue->second.remove_if([&](const Outgoing& it) { return it.piece.info.key == key; });
  offer_more(to);
}

std::size_t YieldingSender::unoffered_pieces() const {
  std::size_t count = 0;
  for (const auto& queue : queues_ | std::views::values) {
    count += std::ranges::count(queue, 0U, &Outgoing::offered);
  }
  return count;
}

void YieldingSender::offer_more(NodeId to) {
  std::list<Outgoing>& queue = queues_.at(to);
  if (queue.empty()) return forget(to);
  std::size_t room = SIZE_MAX;
  if (spare_.beam_is_on()) {
    if (std::ranges::any_of(queue, [](const Outgoing& it) { return it.pulled < it.offered; })) {
      return;
    }
    room = spare_.bytes_to_send() / queues_.size();
  }
  for (Outgoing& next : queue) {
    const auto& [info, bytes] = next.piece;
    const std::size_t more = std::min(room, bytes.size() - next.offered);
    if (more == 0) continue;
    room -= more;
    next.offered += more;
    PieceOffer offer{info, info.digest.size, next.offered == bytes.size()};
    offer.info.digest.size = next.offered;
    sender_.offer(to, offer, bytes.slice(0, next.offered));
  }
}

}  // namespace trainline
