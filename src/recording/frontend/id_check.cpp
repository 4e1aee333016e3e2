#include "frontend/id_check.h"

#include <algorithm>
#include <utility>

namespace trainline {
namespace {

constexpr std::size_t kMostOvertaking = 3;  // A source may mix the frames of four trains.

}  // namespace

IdCheck::IdCheck(const DetectorConfig& detector, Discarded discarded)
    : detector_(detector),
      discarded_(std::move(discarded)),
      follower_(detector.beat),
      standing_(detector),
      absences_(detector.beat.step),
      rhythm_(detector.beat) {}

void IdCheck::add(PackedTrain train, bool interrupted, std::uint32_t packets, Instant now) {
  packets_ = packets;
  const Absences::Heard heard{train.train, interrupted, train.lost_before};
  early_.push_back({std::move(train), heard, now});
  follow_in_order(now);
}

std::vector<IdCheck::PackedTrain> IdCheck::release(Instant now, std::size_t room) {
  using enum IdStretch::Standing;
  follow_in_order(now);
  const Duration for_next =
      std::min(detector_.beat.period + detector_.buffer / 4, detector_.buffer * 11 / 20);
  if (doubted_ && now - doubted_->since > for_next && follower_.believe_doubted(doubted_->since)) {
    believe(*std::exchange(doubted_, std::nullopt), now);
  }
  follower_.advance(now);

  std::vector<PackedTrain> trains;
  for (; !unruled_.empty(); unruled_.pop_front()) {
    Held& held = unruled_.front();
    if (standing_.is_void(held.stretch)) continue;
    // A full buffer is no ground to believe an ID, so the short wait for a ruling has its own room.
    const bool is_unchecked = standing_.of(held.stretch) == unchecked;
    const bool is_crowded = unruled_.size() > (is_unchecked ? detector_.slots() : room);
    if (is_unchecked && (detector_.shape.modules == 1 || now - held.since > detector_.buffer / 4)) {
      standing_.assume_right(held.stretch);
    }
    if (standing_.of(held.stretch) == believed) {
      if (standing_.pass_on(held.train.train, held.stretch))
        trains.push_back(std::move(held.train));
    } else if (!is_crowded && now - held.since <= detector_.buffer) {
      break;
    }
  }
  return trains;
}

// A source that counts its trains hands them over in order.
void IdCheck::follow_in_order(Instant now) {
  while (!early_.empty()) {
    const Held& oldest = early_.front();
    const std::uint64_t step = detector_.beat.step;
    const TrainId due = absences_.newest().value_or(oldest.heard.train) + step;
    auto next = early_.begin();
    if (!oldest.heard.lost_before && !doubted_ && oldest.heard.train > due &&
        oldest.heard.train - due <= kMostOvertaking * step) {
      next = std::ranges::find(early_, due, [](const Held& it) { return it.heard.train; });
      if (next == early_.end()) {
        if (early_.size() <= kMostOvertaking && now - oldest.since < detector_.buffer / 4) return;
        next = early_.begin();
      }
    }
    Held held = std::move(*next);
    early_.erase(next);
    follow(std::move(held), now);
  }
}

void IdCheck::follow(Held held, Instant now) {
  const PackedTrain& train = held.train;
  const Anchor arrival{train.train, train.arrived.value()};
  rhythm_.hear(arrival, held.heard.interrupted || train.lost_before > 0);
  const IdFollower::Belief belief = follower_.hear(
      {arrival, train.lost_before, train.count ? train.count->stamp : std::nullopt}, now);
  if (std::optional<Held> earlier = std::exchange(doubted_, std::nullopt)) {
    if (belief.in_doubted) {
      believe(std::move(*earlier), now);
    } else {
      unused_triggers_ += earlier->heard.lost_before.value_or(0) + 1;
      absences_.discard(earlier->heard);
      discarded_(earlier->heard.train);
    }
  }
  if (belief.in_this) {
    believe(std::move(held), now);
  } else {
    doubted_ = std::move(held);
  }
}

void IdCheck::believe(Held held, Instant now) {
  const PackedTrain& train = held.train;
  // The IDs have gone back before the ones that they had jumped to were ruled on.
  if (train.train <= absences_.newest()) {
    std::erase_if(unruled_, [this](const Held& it) {
      return standing_.of(it.stretch) != IdStretch::Standing::believed;
    });
  }
  const std::uint64_t triggers =
      std::exchange(unused_triggers_, 0) + train.lost_before.value_or(0) + 1;
  const std::optional<TrainId> last = absences_.newest();
  const auto leap =
      static_cast<std::int64_t>(last ? train.train - *last - triggers * detector_.beat.step : 0);
  absences_.believe(held.heard, packets_);
  held.stretch =
      standing_.add({train.train, train.arrived.value()}, leap, train.count, train.pattern.frames);
  held.since = now;
  unruled_.push_back(std::move(held));
}

}  // namespace trainline
