#include "frontend/readout/id_order.h"

#include <algorithm>
#include <utility>

namespace trainline {
namespace {

constexpr std::size_t kMostOvertaking = 3;  // A source may mix the frames of four trains.
constexpr int kSteadyToPace = 64;
constexpr unsigned kEnoughSlowStrides = 3;  // Two single shots can have the same by chance.

}  // namespace

IdOrder::IdOrder(const DetectorConfig& detector, Hooks hooks)
    : detector_(detector),
      hooks_(std::move(hooks)),
      absences_(detector.beat.step),
      rhythm_(detector.beat) {}

void IdOrder::add(ReadTrain train, bool interrupted, std::uint32_t packets, Instant now) {
  packets_ = packets;
  const Absences::Heard heard{train.train, interrupted, train.sighting.lost_before,
                              train.sighting.follows_stop, train.sighting.follows_drops};
  early_.push_back({std::move(train), heard, now});
  follow_in_order(now);
}

void IdOrder::advance(Instant now) {
  follow_in_order(now);
  Duration for_next = detector_.beat.period + detector_.buffer / 4;
  // A builder that has the train from another module waits only so long.
  if (detector_.shape.modules > 1) for_next = std::min(for_next, detector_.buffer * 11 / 20);
  if (doubted_ && now - doubted_->since > for_next && pending()) {
    Held held = std::move(*doubted_);
    doubted_.reset();
    believe(std::move(held), false, now);
  }
  hold_ups_.advance(now);
}

std::optional<IdOrder::Seen> IdOrder::pending() const {
  if (!doubted_) return std::nullopt;
  if (absences_.newest() && !doubted_->is_hasty && !can_follow(newest_, doubted_->seen())) {
    return std::nullopt;
  }
  return doubted_->seen();
}

// A source that counts its trains hands them over in order.
void IdOrder::follow_in_order(Instant now) {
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

void IdOrder::follow(Held held, Instant now) {
  const Seen train = held.seen();
  const std::optional<std::uint64_t> lost = train.sighting.lost_before;
  rhythm_.hear({train.id, train.sighting.arrived_by_wall}, held.heard.interrupted || lost > 0);
  const std::uint64_t triggers = lost.value_or(0) + 1;
  triggers_ += triggers;

  if (std::optional<Held> earlier = std::exchange(doubted_, std::nullopt)) {
    const Seen doubted = earlier->seen();
    const std::uint64_t trains = trains_between(doubted, train);
    const bool is_first = !absences_.newest();
    // A source that does not count its trains may have lost some on both sides of the doubted one.
    const bool confirms = trains == triggers || have_counted_on(doubted, train) ||
                          (trains != 0 && !lost && (is_first || can_follow(newest_, doubted)));
    const bool stands = earlier->is_hasty
                            ? against_stride(train) != std::strong_ordering::equal
                            : !is_due(train) && (confirms || can_follow(doubted, train));
    if (is_first || stands) {
      believe(std::move(*earlier), confirms, now);
      triggers_ = triggers;
    } else {
      absences_.discard(earlier->heard);
      hooks_.discarded(doubted.id);
    }
  }
  if (triggers_ != triggers) held.train.sighting.lost_before = triggers_ - 1;
  // That the clock shows time for a gap proves nothing: the IDs may have paused too.
  held.is_hasty =
      is_due(train) && is_steady() && against_stride(train) == std::strong_ordering::less;
  if (is_due(train) && !held.is_hasty) {
    believe(std::move(held), true, now);
  } else {
    doubted_ = std::move(held);
  }
}

void IdOrder::believe(Held held, bool is_confirmed, Instant now) {
  const bool keeps_stride = against_stride(held.seen()) == std::strong_ordering::equal;
  strides_kept_ = keeps_stride ? strides_kept_ + 1 : 0;
  stride_ = stride_to(held.seen());
  // In a series of single shots, the clock says which ID is due.
  const bool is_shot = absences_.newest() && trains_between(newest_, held.seen()) > 1 &&
                       have_counted_on(newest_, held.seen());
  const bool is_in_series = std::exchange(newest_is_shot_, is_shot) && is_shot;
  held.train.sighting.is_id_unconfirmed = !is_confirmed && !held.is_hasty && !is_in_series &&
                                          detector_.identified_by() == IdentifiedBy::facility_id;
  const bool is_break = absences_.newest() && !can_follow(newest_, held.seen(), kLongestJump);
  newest_ = held.seen();
  triggers_ = 0;
  absences_.believe(held.heard, packets_);
  hold_ups_.add(std::move(held.train), is_break, now);
}

// By their IDs. 0 if those do not rise by whole steps.
std::uint64_t IdOrder::trains_between(const Seen& earlier, const Seen& later) const {
  const std::uint64_t step = detector_.beat.step;
  const std::uint64_t ids = later.id - earlier.id;
  return later.id > earlier.id && ids % step == 0 ? ids / step : 0;
}

std::uint64_t IdOrder::periods_by_stamps(const Seen& earlier, const Seen& later) const {
  const std::optional<Duration>& from = earlier.sighting.header.stamp;
  const std::optional<Duration>& to = later.sighting.header.stamp;
  const Duration period = detector_.beat.period;
  return from && to && *to > *from ? (*to - *from + period / 2) / period : 0;
}

std::uint64_t IdOrder::periods_by_arrivals(const Seen& earlier, const Seen& later) const {
  const Duration period = detector_.beat.period;
  return std::max<std::int64_t>(
      (later.sighting.arrived - earlier.sighting.arrived + period / 2) / period, 1);
}

// Whether there was time for the IDs between them.
bool IdOrder::can_follow(const Seen& earlier, const Seen& later, Duration slack) const {
  const std::uint64_t periods =
      std::max(periods_by_arrivals(earlier, later), periods_by_stamps(earlier, later));
  const std::uint64_t trains = trains_between(earlier, later);
  return trains != 0 && trains <= periods + slack / detector_.beat.period;
}

// Whether there was just that time.
bool IdOrder::have_counted_on(const Seen& earlier, const Seen& later) const {
  const std::uint64_t by_stamps = periods_by_stamps(earlier, later);
  return trains_between(earlier, later) ==
         (by_stamps != 0 ? by_stamps : periods_by_arrivals(earlier, later));
}

// From the newest train, by a clock that runs. Nothing unless it has the facility's next ID.
std::optional<Duration> IdOrder::stride_to(const Seen& train) const {
  const std::optional<Duration>& from = newest_.sighting.header.stamp;
  const std::optional<Duration>& to = train.sighting.header.stamp;
  if (detector_.identified_by() != IdentifiedBy::facility_id ||
      trains_between(newest_, train) != 1 || !from || !to || *to <= *from) {
    return std::nullopt;
  }
  return *to - *from;
}

// If it is the train after the newest: whether it comes sooner or later than that one did.
std::optional<std::strong_ordering> IdOrder::against_stride(const Seen& train) const {
  const std::optional<Duration> stride = stride_to(train);
  if (!stride || !stride_) return std::nullopt;
  const Duration slack = std::max(*stride_ / kSteadyToPace, detector_.timestamp_tolerance);
  return abs(*stride - *stride_) <= slack ? std::strong_ordering::equal : *stride <=> *stride_;
}

bool IdOrder::is_steady() const {
  const Duration period = detector_.beat.period;
  const bool is_slow = stride_ > period + period / kSteadyToPace;
  return strides_kept_ >= (is_slow ? kEnoughSlowStrides : 1);
}

// A wrong ID takes the place of the right one, so it counts as a trigger too.
bool IdOrder::is_due(const Seen& train) const {
  if (!absences_.newest()) return false;
  const std::uint64_t trains = trains_between(newest_, train);
  return trains == triggers_ || (trains == 1 && train.sighting.lost_before.value_or(0) == 0);
}

}  // namespace trainline
