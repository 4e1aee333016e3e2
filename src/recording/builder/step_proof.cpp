#include "builder/step_proof.h"

#include <algorithm>
#include <cstddef>
#include <optional>
#include <utility>
#include <vector>

namespace trainline {
namespace {

constexpr double kWander = 0.01;  // Of `clock_tolerance`: how far a clock's rate may change.
constexpr Duration kUsualJitter = 1ms;
constexpr int kTriggersInPause = 4;

Duration scaled(Duration time, double by) { return from_seconds(to_seconds(time) * by); }

Duration jitter_at(Duration pace) {
  return std::max(pace / 8, std::min(pace * 2 / 5, kUsualJitter));
}

std::optional<Duration> lateness(WallTime own, WallTime other) {
  return own == WallTime{} || other == WallTime{} ? std::nullopt : std::optional(own - other);
}

// One module's way from one train to a later one.
struct Way {
  Duration time{};
  Duration error{};  // From ends that it does not remember.
  double share = 0;  // How much it has of the way between the remembered trains around its end.
  bool is_even = true;
  const PastTrain* end = nullptr;  // If it remembers that.
  Duration pause{};                // Just before the end, if there was one.
};

// Between two neighbours among the trains whose times both modules know.
struct Leg {
  std::uint64_t ids = 0;  // None in the first, which only has an end.
  Way own;
  Way other;

  [[nodiscard]] bool is_remembered() const { return own.end != nullptr && other.end != nullptr; }
  [[nodiscard]] bool is_even() const { return own.is_even && other.is_even; }
  [[nodiscard]] Duration error() const { return own.error + other.error; }
  // How much later its end came to the first module.
  [[nodiscard]] std::optional<Duration> later() const {
    return is_remembered() ? lateness(own.end->arrived, other.end->arrived) : std::nullopt;
  }
};

// Adds the IDs after `from` up to `to`, which lie between history[next] and the train before it.
void extend(const DetectorConfig& detector, const std::vector<PastTrain>& history, std::size_t next,
            TrainId from, TrainId to, Way& way) {
  const PastTrain& end = history[next];
  way.end = end.train == to ? &end : nullptr;
  way.pause = end.train == to ? end.pause : 0ns;
  if (next == 0) return;
  const PastTrain& start = history[next - 1];
  const Duration time = end.stamp - start.stamp;
  const auto ids = static_cast<double>(end.train - start.train);
  const double share = static_cast<double>(to - from) / ids;
  const Duration unevenness =
      std::max(time / PastTrain::kEvenToPace,
               scaled(detector.timestamp_tolerance / PastTrain::kEvenToTolerance,
                      end.is_even ? ids / detector.beat.step : 0));
  way.time += scaled(time, share);
  const auto error_at = [&](double part) {
    return scaled(2 * unevenness, std::min(part, 1 - part));
  };
  if (end.is_even) way.error += error_at(way.share + share) - error_at(way.share);
  way.share = way.end != nullptr ? 0 : way.share + share;
  way.is_even = way.is_even && end.is_even;
}

// A slip could hide in an uneven leg whose error is over `sharp`. So that is widened to the nearest
// trains that both remember.
std::vector<Leg> legs_of(const DetectorConfig& detector, const std::vector<PastTrain>& own,
                         const std::vector<PastTrain>& other, Duration sharp) {
  std::vector<Leg> legs;
  legs.reserve(own.size() + other.size());
  Leg leg;
  Leg wide;                     // From the last train that both remember,
  std::size_t before_wide = 0;  // which ends so many legs.
  bool is_blurred = false;
  TrainId from{};
  for (std::size_t mine = 0, theirs = 0; mine < own.size() && theirs < other.size();) {
    const TrainId to = std::min(own[mine].train, other[theirs].train);
    if (to <= from && mine + theirs != 0) return {};
    for (Leg* it : {&leg, &wide}) {
      extend(detector, own, mine, from, to, it->own);
      extend(detector, other, theirs, from, to, it->other);
      it->ids += to - from;
    }
    from = to;
    const bool is_known = (leg.own.end != nullptr || (mine != 0 && own[mine].is_even)) &&
                          (leg.other.end != nullptr || (theirs != 0 && other[theirs].is_even));
    if (leg.own.end != nullptr) ++mine;
    if (leg.other.end != nullptr) ++theirs;
    if (!is_known) continue;
    legs.push_back(legs.empty() ? Leg{0, {.end = leg.own.end}, {.end = leg.other.end}} : leg);
    is_blurred = is_blurred || (!leg.is_even() && leg.error() > sharp);
    leg = {};
    if (!wide.is_remembered()) continue;
    if (std::exchange(is_blurred, false) && before_wide != 0) {
      legs.resize(before_wide);
      legs.push_back(wide);
    }
    before_wide = legs.size();
    wide = {};
  }
  return legs;
}

// Goes through two histories, from the oldest train that both know.
class Walk {
 public:
  Walk(const DetectorConfig& detector, const Evidence& own, const Evidence& other)
      : detector_(detector),
        own_(own),
        other_(other),
        doubted_from_(std::min(own.out_since.value_or(kNever), other.out_since.value_or(kNever))) {}

  StepProof through(std::vector<Leg> legs) {
    const bool have_clocks = own_.header.stamp && other_.header.stamp;
    for (std::size_t at = 1; at < legs.size(); ++at) {
      if (may_end_in_slip(legs, at)) legs[at].own.is_even = legs[at].other.is_even = false;
    }
    for (const Leg& leg : legs) {
      measure_rate(leg);
      has_settled_ = has_settled_ || is_settled(leg);
    }
    for (std::size_t at = 0; at < legs.size(); ++at) {
      const Leg& leg = legs[at];
      const Duration trigger = trigger_beside(legs, at);
      const bool is_blind = have_clocks && is_blind_pause(leg, trigger);
      // A train at which they part may be a spurious trigger, however close to the right one.
      const bool have_parted = is_blind
                                   ? !bridge(leg.later(), trigger)
                                   : (have_clocks && follow_clocks(leg) && !ends_in_jump(leg)) ||
                                         (!have_clocks && follow_arrivals(leg));
      const bool is_same_pause = have_clocks && !(is_blind && have_parted) && ends_same_pause(leg);
      if ((is_same_pause || !(have_parted || is_refuted_)) && is_witness(leg, is_same_pause)) {
        proof_.has_witness = true;
        level();
      }
      if (leg.later() && (is_settled(leg) || !has_settled_)) later_ = leg.later();
    }
    compare_spans(trigger_beside(legs, legs.size()));
    return proof_;
  }

 private:
  static constexpr TrainId kNever{UINT64_MAX};

  static bool is_settled(const Leg& leg) {
    return leg.is_remembered() && leg.own.end->is_settled && leg.other.end->is_settled;
  }

  // The last of slow triggers may begin fast ones. A module that misses it still looks even.
  [[nodiscard]] bool may_end_in_slip(const std::vector<Leg>& legs, std::size_t at) const {
    const Leg& leg = legs[at];
    if (detector_.identified_by() != IdentifiedBy::frame_number || !leg.is_even() ||
        (at + 1 < legs.size() && legs[at + 1].is_even())) {
      return false;
    }
    return 2 * pace_in(leg) / PastTrain::kEvenToPace >= trigger_beside(legs, at);
  }

  // No module can slip where the intervals of both are even.
  void measure_rate(const Leg& leg) {
    if (!leg.is_even() || leg.other.time <= 0ns) return;
    const double time = to_seconds(leg.other.time);
    const Duration error = detector_.timestamp_tolerance + leg.error();
    const double drift = to_seconds(error) / time + detector_.clock_tolerance * kWander;
    const Duration most = error + scaled(leg.other.time, detector_.clock_tolerance);
    if (drift >= drift_ || abs(leg.own.time - leg.other.time) > most) return;
    drift_ = drift;
    rate_ = to_seconds(leg.own.time) / time;
  }

  [[nodiscard]] Duration tolerance_for(Duration time) const {
    return detector_.timestamp_tolerance + scaled(time, drift_);
  }

  // Half the time between two triggers.
  [[nodiscard]] Duration margin_at(const Leg& leg) const {
    Duration pace = detector_.beat.period;
    for (const PastTrain* end : {leg.own.end, leg.other.end}) {
      if (end != nullptr) pace = std::min(pace, end->pace);
    }
    return pace / detector_.triggers_in_train(std::max(own_.span, other_.span)) / 2;
  }

  // The mean time between its trains.
  [[nodiscard]] Duration pace_in(const Leg& leg) const {
    const double trains = static_cast<double>(leg.ids) / detector_.beat.step;
    return scaled(leg.other.time, 1 / trains);
  }

  // Likewise between its triggers.
  [[nodiscard]] Duration spacing_in(const Leg& leg) const {
    return pace_in(leg) / detector_.triggers_in_train(std::max(own_.span, other_.span));
  }

  // What a module would lose by missing a trigger at either end of a leg. However slow the legs
  // beside it are, the next trigger may have come at the configured rate.
  [[nodiscard]] Duration trigger_beside(const std::vector<Leg>& legs, std::size_t at) const {
    Duration trigger = 2 * margin_at({});
    if (at > 1) trigger = std::min(trigger, spacing_in(legs[at - 1]));
    if (at + 1 < legs.size()) trigger = std::min(trigger, spacing_in(legs[at + 1]));
    return trigger;
  }

  // The clocks agree on this time, but would too if a counter had slipped in it.
  [[nodiscard]] bool could_hide(Duration off, Duration error, Duration trigger) const {
    return detector_.identified_by() == IdentifiedBy::frame_number && proof_.off_by == 0ns &&
           abs(off) <= error && abs(off) + error >= trigger;
  }

  // Neither the clocks nor the tolerance of arrivals would show a slip in it.
  [[nodiscard]] bool is_blind_pause(const Leg& leg, Duration trigger) const {
    // The margin at its end is that of the configured rate, which the next triggers may outrun.
    const bool do_arrivals_show =
        arrivals_show_a_trigger(leg) &&
        detector_.arrival_tolerance.value_or(margin_at(leg) * 3 / 2) < trigger;
    return !leg.is_even() && later_ && !do_arrivals_show && !begin_together(leg) &&
           spacing_in(leg) > kTriggersInPause * trigger &&
           could_hide(leg.own.time - scaled(leg.other.time, rate_),
                      tolerance_for(leg.other.time) + leg.error(), trigger);
  }

  // A wide tolerance excuses arrivals that lie apart, but not that they move apart. So a witness
  // outlasts such a pause only if they are as they were before it. False if they are not.
  bool bridge(std::optional<Duration> later, Duration trigger) {
    if (later && later_ && abs(*later - *later_) <= trigger / 2) return true;
    if (later && later_) proof_.blame = *later - *later_;
    proof_.has_witness = false;
    doubted_from_ = {};
    return false;
  }

  void level() {
    proof_.off_by = proof_.blame = error_ = 0ns;
    is_refuted_ = false;
  }

  // A counter's slip that was found is not undone when the clocks can no longer show it.
  void lose_witness() {
    proof_.has_witness = false;
    if (doubted_from_ != kNever && detector_.identified_by() == IdentifiedBy::frame_number) {
      doubted_from_ = {};
    }
  }

  // The IDs of one have jumped here, and its triggers have not.
  [[nodiscard]] bool ends_in_jump(const Leg& leg) const {
    if (!leg.is_remembered()) return false;
    const TrainId train = leg.own.end->train;
    return (train == own_.restarted_at || train == other_.restarted_at) &&
           abs(leg.own.end->pace - scaled(leg.other.end->pace, rate_)) <=
               tolerance_for(leg.other.end->pace);
  }

  // True if they disagree on this leg, and that does not undo what they disagreed on before.
  bool follow_clocks(const Leg& leg) {
    const Duration off = leg.own.time - scaled(leg.other.time, rate_);
    const Duration error = tolerance_for(leg.other.time) + leg.error();
    const Duration margin = margin_at(leg);
    if (abs(off) <= error) {
      if (error >= margin && !leg.is_even()) lose_witness();
      // Even triggers that are so close are the same.
      if (leg.is_even() && abs(proof_.off_by) + error_ < margin) level();
      return false;
    }
    if (proof_.off_by == 0ns)
      proof_.blame = oddness(leg.own, leg.ids) - oddness(leg.other, leg.ids);
    proof_.off_by += off;
    error_ += error;
    is_refuted_ = is_refuted_ || proof_.has_witness;
    if (abs(proof_.off_by) > error_) return true;

    // Only a stop levels counters. Otherwise this is one break in the rhythm, under two numbers.
    if (detector_.identified_by() == IdentifiedBy::frame_number &&
        std::min(leg.own.pause, leg.other.pause) == 0ns) {
      doubted_from_ = {};
      proof_.has_witness = false;
    }
    if (error_ >= margin) lose_witness();
    level();
    return false;
  }

  // With no clocks, a counter that has slipped shows only in trains that come a whole trigger
  // apart, although the later is not catching up. True if this is one.
  bool follow_arrivals(const Leg& leg) {
    const std::optional<Duration> known = leg.later();
    if (detector_.identified_by() != IdentifiedBy::frame_number || !known) return false;
    const Duration later = *known;
    const Duration was_apart = std::exchange(apart_, abs(later));
    // It would have come with the next train of the earlier module.
    const PastTrain& earlier = *(later > 0ns ? leg.other : leg.own).end;
    const Duration nearly_a_trigger = earlier.pace - jitter_at(earlier.pace);
    if (abs(later) <= std::max(nearly_a_trigger, detector_.arrival_tolerance.value_or(0ns))) {
      return false;
    }
    // Slower triggers may be speeding up, which is no catching up.
    const Duration most = detector_.beat.period;
    const Duration pace = std::min(earlier.pace, most);
    const Duration gain = std::min(leg.other.end->pace, most) - std::min(leg.own.end->pace, most);
    // Jitter must not excuse one that has just fallen a trigger behind.
    const bool is_fresh = abs(later) < 2 * pace && abs(later) >= was_apart;
    if ((later > 0ns ? gain : -gain) > (is_fresh ? jitter_at(pace) : pace / 8)) return false;
    proof_.has_witness = false;
    proof_.blame = later;
    return true;
  }

  [[nodiscard]] Duration oddness(const Way& way, std::uint64_t ids) const {
    const double usual =
        to_seconds(detector_.beat.period) * static_cast<double>(ids) / detector_.beat.step;
    return way.is_even ? 0ns : abs(way.time - from_seconds(std::min(usual, 1e9))) + 1ns;
  }

  [[nodiscard]] bool arrivals_show_a_trigger(const Leg& leg) const {
    return detector_.arrival_tolerance.value_or(0ns) < 2 * margin_at(leg);
  }

  // Modules that are a part of a train apart have the same pause before the same train too.
  [[nodiscard]] bool ends_same_pause(const Leg& leg) const {
    if (detector_.triggers_in_train(own_.span) > 1 && !arrivals_show_a_trigger(leg)) return false;
    return leg.other.pause > 0ns &&
           abs(leg.own.pause - scaled(leg.other.pause, rate_)) <= tolerance_for(leg.other.pause);
  }

  [[nodiscard]] bool begin_together(const Leg& leg) const {
    return leg.is_remembered() && leg.own.end->train == own_.restarted_at &&
           leg.own.end->train == other_.restarted_at;
  }

  [[nodiscard]] bool is_witness(const Leg& leg, bool is_same_pause) const {
    const std::optional<Duration> later = leg.later();
    if (!later || abs(*later) > detector_.arrival_tolerance.value_or(margin_at(leg))) return false;
    if (has_settled_ && !is_settled(leg)) return false;
    const bool is_doubted = leg.own.end->train >= doubted_from_ || proof_.off_by != 0ns;
    return !is_doubted || is_same_pause || begin_together(leg) ||
           (is_settled(leg) && arrivals_show_a_trigger(leg));
  }

  // A slip among a train's own frames, which may have a pause between them.
  void compare_spans(Duration trigger) {
    if (!own_.span || !other_.span || proof_.off_by != 0ns) return;
    const Duration off = *own_.span - scaled(*other_.span, rate_);
    const Duration error = tolerance_for(*other_.span);
    const Duration pause = std::max<Duration>(kTriggersInPause * trigger * detector_.shape.frames,
                                              detector_.beat.period);
    if (std::min(*own_.span, *other_.span) > pause && could_hide(off, error, trigger)) {
      bridge(lateness(own_.last_arrived, other_.last_arrived), trigger);
    }
    if (abs(off) <= error) return;
    const Duration usual = detector_.beat.period - detector_.beat.period / detector_.shape.frames;
    proof_.off_by = off;
    proof_.blame = abs(*own_.span - usual) - abs(*other_.span - usual);
  }

  const DetectorConfig& detector_;
  const Evidence& own_;
  const Evidence& other_;
  TrainId doubted_from_;  // From here on, a witness must rule out an offset of one trigger.
  double rate_ = 1;       // Of the first clock to the second,
  double drift_ = detector_.clock_tolerance;  // to within this.
  bool has_settled_ = false;
  Duration apart_{};               // The arrivals of the last train that both remember.
  std::optional<Duration> later_;  // Likewise with their sign, and outside hold-ups.
  StepProof proof_;
  Duration error_{};         // Of its `off_by`.
  bool is_refuted_ = false;  // That counts from a witness.
};

}  // namespace

StepProof prove_step(const DetectorConfig& detector, const Evidence& own, const Evidence& other) {
  const Duration sharp =
      detector.beat.period / detector.triggers_in_train(std::max(own.span, other.span)) / 8;
  return Walk(detector, own, other).through(legs_of(detector, own.history, other.history, sharp));
}

}  // namespace trainline
