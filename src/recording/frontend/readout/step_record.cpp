#include "frontend/readout/step_record.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <utility>

#include "protocol/landmarks.h"

namespace trainline {
namespace {

constexpr Duration kLandmarkEvery = 250ms;
constexpr Duration kClockTick = 100ns;
constexpr std::uint64_t kMostTrainsForOneFault = 2;  // Of a module with the facility's IDs.

}  // namespace

StepRecord::Entry StepRecord::add(TrainId train, const Sighting& sighting,
                                  Duration steady_to_hall) {
  if (!newest_ || begins_anew(train, sighting)) {
    if (newest_) restarted_at_ = train;
    new_since_ = sighting.arrived;
    is_new_ = true;
    landmarks_.clear();
    // Only a clock can tell how far the IDs have moved.
    history_.forget_from(has_clock_ ? train : TrainId{});
    proven_at_ = std::min(proven_at_, train - 1);
    out_through_ = std::min(out_through_, train - 1);
    if (out_since_ > train) out_since_ = train;
  }
  newest_ = train;

  Entry entry{{.header = {sighting.header.number},
               .restarted_at = restarted_at_,
               .is_new = is_new_,
               .out_since = out_since_,
               .is_id_unconfirmed = sighting.is_id_unconfirmed},
              sighting.arrived - sighting.held_up};
  const std::optional<Duration> stamp = sighting.header.stamp;
  if (stamp) {
    follow_clock(*stamp);
    // Among trains that were missed, the clock may have begun anew and passed its old reading.
    for (std::optional<Promptest>& it : promptest_) {
      if (it && sighting.lost_before != 0 && *stamp < sighting.arrived - it->arrived) it.reset();
    }
    entry.triggered = time_of(entry.triggered, *stamp);
  }
  if (stamp || !last_stamp_) {
    pace_.hear(sighting);
    const bool has_only_counter = detector_.trust_frame_counter && !has_clock_;
    const Duration pace =
        std::min(pace_.of_triggers(), sighting.to_next.value_or(detector_.beat.period));
    history_.add({train, stamp.value_or(0ns), has_clock_, sighting.arrived, entry.triggered,
                  steady_to_hall, sighting.lost_before.value_or(0), sighting.held_up > 0ns,
                  sighting.is_catching_up, sighting.made_up,
                  has_only_counter ? std::optional(pace) : std::nullopt});
  }
  entry.evidence.history = history_.trains();
  if (stamp && has_clock_) {
    entry.evidence.header.stamp = stamp;
    entry.evidence.span = sighting.span;
  }
  if (sighting.span > 0ns) entry.evidence.span = sighting.span;  // A clock may begin at 0.
  if (sighting.span > detector_.beat.period) {
    entry.evidence.last_arrived =
        WallTime{(sighting.arrived + sighting.spread).time_since_epoch() + steady_to_hall};
  }
  entry.evidence.is_time_doubtful =
      (!follow_beat(train, sighting.arrived) || sighting.held_up > 0ns) && !has_clock_;
  add_landmark(train, entry.triggered);
  return entry;
}

// Its clock or counter has, or its IDs have moved by more than those two explain.
bool StepRecord::begins_anew(TrainId train, const Sighting& sighting) const {
  const std::optional<Duration> stamp = sighting.header.stamp;
  const TrainId before = newest_.value_or(train);
  const std::uint64_t step = detector_.beat.step;
  if (train <= before || (train - before) % step != 0 || sighting.follows_stop ||
      (stamp && stamp < last_stamp_)) {
    return true;
  }
  const std::uint64_t trains = (train - before) / step;
  const bool is_counted = trains == sighting.lost_before.value_or(0) + 1;
  if (!has_clock_ || !stamp || !last_stamp_) return !is_counted;
  const Duration period = detector_.beat.period;
  return !is_counted && trains > 1 &&
         std::cmp_greater(trains, (*stamp - *last_stamp_ + period / 2) / period);
}

// A sender that has no clock gives every train the same timestamp. A single 0 is a real one.
void StepRecord::follow_clock(Duration stamp) {
  const std::optional<Duration> last = std::exchange(last_stamp_, stamp);
  const bool had_clock = std::exchange(has_clock_, stamp != last.value_or(0ns));
  if (last && stamp > *last) return;
  if (had_clock || !last) history_.forget_from({});
  promptest_ = {};
}

// Packets can be late but never early. So a train's time is counted on, by the module's clock, from
// the recent train that came most promptly.
Instant StepRecord::time_of(Instant arrived, Duration stamp) {
  const auto counted_from = [&](const std::optional<Promptest>& it) {
    if (!it) return arrived;
    const Duration since = stamp - it->stamp;
    // The headers' times are rounded down.
    const Duration drift = from_seconds(to_seconds(since) * detector_.clock_tolerance);
    const Instant due = it->arrived + since + (since == 0ns ? 0ns : drift + kClockTick);
    return arrived - due > detector_.buffer ? arrived : due;  // Then its clock has stood still.
  };
  auto& [present, earlier] = promptest_;
  if (present && arrived - present->opened > detector_.buffer) {
    earlier = std::exchange(present, std::nullopt);
  }
  if (arrived <= counted_from(present)) {
    present = Promptest{present ? present->opened : arrived, arrived, stamp};
  }
  return std::min(counted_from(present), counted_from(earlier));
}

// Whether trains have lately come on the beat. With no clock, one that was held up looks like one
// after a pause. Only the rush that follows tells them apart, and that may take some trains to
// show.
bool StepRecord::follow_beat(TrainId train, Instant arrived) {
  const Beat& beat = detector_.beat;
  const double period = to_seconds(beat.period);
  const double slack = std::max(period / 2, to_seconds(kArrivalJitter));
  const std::uint64_t trains = (train - beat_train_) / beat.step;
  const double due = period * static_cast<double>(trains);
  const bool fits = std::abs(to_seconds(arrived - beat_arrived_) - due) <= slack;
  if (!fits || due >= 4 * slack) {
    is_on_beat_ = fits;
    beat_train_ = train;
    beat_arrived_ = arrived;
  }
  return is_on_beat_;
}

void StepRecord::add_landmark(TrainId train, Instant triggered) {
  const Beat& beat = detector_.beat;
  const std::uint64_t past = raw(train) / beat.step % (kLandmarkEvery / beat.period + 1);
  const Instant due = triggered - beat.period * static_cast<Duration::rep>(past);
  Instant& known = landmarks_.try_emplace(train - past * beat.step, due).first->second;
  known = std::min(known, due);
  if (landmarks_.size() > kMostLandmarks) landmarks_.erase(std::next(landmarks_.begin()));
}

// Findings come from several builders, so in any order, and some twice.
void StepRecord::hear(const StepFinding& finding) {
  const TrainId train = finding.train.train;
  if (train > newest_ || train <= proven_at_) return;
  if (finding.kind == StepFinding::Kind::out_of_step) {
    out_since_ = std::min(out_since_.value_or(train), train);
    out_through_ = std::max(out_through_, train);
  } else if (finding.kind == StepFinding::Kind::in_step && train > out_through_ &&
             train >= restarted_at_) {
    proven_at_ = train;
    out_since_.reset();
    is_new_ = false;
  }
}

// A counter never makes up for a slip. The facility's IDs do with the next trigger, unless it is
// they that are off.
bool StepRecord::has_slipped() const {
  return out_since_ && (detector_.identified_by() == IdentifiedBy::frame_number ||
                        out_through_ >= *out_since_ + kMostTrainsForOneFault * detector_.beat.step);
}

}  // namespace trainline
