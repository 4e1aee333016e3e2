#include "delivery/storage_timer.h"

#include <algorithm>

namespace trainline {
namespace {

// Pieces join a queue at a steady rate, so its two ends give the mean wait of a long one.
constexpr std::size_t kMostTimed = 128;

}  // namespace

void StorageTimer::offer(unsigned node, const PieceOffer& offer, Bytes so_far) {
  const Id id{node, offer.info.key};
  if (offer.whole) {
    const Duration queued = std::max(busy_until_ - host_.now(), 0ns);
    waiting_[node].try_emplace(id.second,
                               Wait{host_.now(), offer.info.digest.size, work_ - queued});
  }
  if (id.second.attempt == kTrialAttempt) trials_[id] = host_.now();
  sender_.offer(storage_node(node), offer, std::move(so_far));
}

void StorageTimer::cancel(unsigned node, const PieceKey& key) {
  sender_.cancel(storage_node(node), key);
  on_ended(node, key, false);
}

void StorageTimer::on_pull(unsigned node, const PiecePull& pull) {
  const Duration time = meter_.time_for(pull.size);
  work_ += time;
  busy_until_ = std::max(busy_until_, host_.now()) + time;
  const auto piece = waiting_[node].find(pull.key);
  if (piece != waiting_[node].end() && pull.offset + pull.size >= piece->second.size) {
    piece->second.leaves_at_work = work_;
  }
}

void StorageTimer::on_ended(unsigned node, const PieceKey& key, bool accepted) {
  trials_.erase({node, key});
  const auto timed = waiting_[node].extract(key);
  if (timed && accepted) note(node, timed.mapped());
}

void StorageTimer::on_tick() {
  sender_.on_tick();
  const Instant now = host_.now();
  for (auto next = trials_.begin(); next != trials_.end();) {
    const auto [id, grown] = *next++;
    if (now - grown > patience_) cancel(id.first, id.second);
  }
}

WaitsByNode StorageTimer::take_waits() {
  for (const auto& [node, queue] : waiting_) {
    const std::size_t timed = std::min(queue.size(), kMostTimed);
    auto front = queue.begin();
    auto back = queue.end();
    for (std::size_t i = 0; i < timed; ++i) {
      note(node, (i % 2 == 0 ? front++ : --back)->second, (queue.size() + i) / timed);
    }
  }
  return std::exchange(waits_, {});
}

void StorageTimer::note(unsigned node, const Wait& wait, unsigned pieces) {
  const Duration own = wait.leaves_at_work.value_or(heard_at_work_.at(node)) - wait.began_at_work;
  const Duration time = host_.now() - wait.since;
  const Duration lag = host_.usual_lag();
  Waits& waits = waits_[node];
  waits.seconds += static_cast<float>(to_seconds(std::clamp(time - own - lag, 0ns, time)) * pieces);
  waits.pieces += pieces;
}

}  // namespace trainline
