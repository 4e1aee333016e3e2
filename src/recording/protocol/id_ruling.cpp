#include "protocol/id_ruling.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <vector>

namespace trainline {
namespace {

using Standing = IdStretch::Standing;

std::int64_t difference(std::uint64_t one, std::uint64_t other) {
  return static_cast<std::int64_t>(one - other);
}

// With no timing feed the IDs are made from the counter, which so cannot vouch for them.
bool has_ids_of_its_own(const IdStretch& ids, const Beat& beat) {
  return raw(ids.newest.train) / beat.step != (ids.newest_frame - 1) / ids.frames + 1;
}

// Modules are compared at different trains, so timestamps that drift can feign or hide an offset.
bool stamps_drift(const IdStretch& one, const IdStretch& other) {
  return one.newest.pace > 0ns || other.newest.pace > 0ns;
}

bool counters_agree(const Beat& beat, const IdStretch& one, const IdStretch& other) {
  const std::uint64_t ids = one.newest.train - other.newest.train;
  return one.frames != 0 && one.frames == other.frames &&
         (one.newest_frame - other.newest_frame) * beat.step == ids * one.frames;
}

bool began_later(const Beat& beat, const IdStretch& one, const IdStretch& other, Duration skew) {
  return one.began - skew > other.began + beat.period;
}

// Only its own IDs have leapt, or it is known to be off.
bool is_suspect(const Beat& beat, const IdStretch& one, const IdStretch& other, Duration skew) {
  return one.standing == Standing::refuted ||
         (one.standing == Standing::unchecked &&
          (one.serial == 1 || began_later(beat, one, other, skew)));
}

// Whether one module's trains begin some frames after the other's, which is no whole train.
// `by_stamps` and `by_arrival` say how much later `one` has each ID. Clocks that began at other
// moments, and triggers that are off the beat, must not be able to fit by chance.
bool has_slipped(const Beat& beat, const IdStretch& one, const IdStretch& other, Duration skew,
                 double by_stamps, double by_arrival) {
  const double spacing = to_seconds(beat.period) / one.frames;
  if (std::abs(by_arrival - by_stamps) >= std::abs(by_stamps) / 2 ||
      std::abs(std::remainder(by_stamps, spacing)) > spacing / 1000 ||
      std::fmod(std::round(by_stamps / spacing), one.frames) == 0) {
    return false;
  }
  const auto broke_off = [&](const IdStretch& it, const IdStretch& steady, Duration ahead) {
    return it.standing == Standing::refuted ||
           (it.standing == Standing::unchecked && it.serial > 1 &&
            began_later(beat, it, steady, ahead));
  };
  if (broke_off(one, other, skew) || broke_off(other, one, -skew)) return !stamps_drift(one, other);
  // Between two trains in a row, triggers that fit so well would have begun a new stretch.
  const auto [first, last] = std::minmax(one.newest.train, other.newest.train);
  return last - first <= beat.step &&
         std::abs(by_stamps) >= to_seconds(anchor_tolerance(beat.period));
}

// The ID that `ours` gives a trigger, less the one that `theirs` gives it, if that can be told.
// Times are in seconds, as IDs may be far apart.
std::optional<std::int64_t> offset_between(const DetectorConfig& detector, const IdWitness& ours,
                                           const IdWitness& theirs, bool in_run) {
  if (!ours.ids || !theirs.ids) return std::nullopt;
  const IdStretch& own = *ours.ids;
  const IdStretch& other = *theirs.ids;
  const Duration ahead = ours.clock_ahead - theirs.clock_ahead;
  const Duration skew = abs(ahead) > kMostReportDelay ? ahead : 0ns;
  const Beat& beat = detector.beat;
  const double period = to_seconds(beat.period);
  const double pace = to_seconds(beat.pace_of(own.newest));
  const double buffer = to_seconds(detector.buffer);
  const std::int64_t ids = difference(raw(own.newest.train), raw(other.newest.train));
  const double by_ids = static_cast<double>(ids) / beat.step * period;
  const double by_arrival = to_seconds(own.newest.time - skew - other.newest.time);
  const double lag = by_arrival - by_ids;
  const auto offset_if = [&](double apart) {
    return difference(ids, static_cast<std::uint64_t>(std::llround(apart / period)) * beat.step);
  };
  const auto lag_shows = [&](double expected) {
    return std::abs(lag - expected) <
           std::min(std::abs(expected) / 2, to_seconds(kMostReportDelay));
  };
  const auto lag_shows_ids = [&](std::int64_t off_by) {
    return lag_shows(-static_cast<double>(off_by) / beat.step * period);
  };
  const bool are_concurrent = std::abs(by_arrival) < buffer / 2 + period &&
                              other.newest.time + skew > own.began - beat.period / 2 &&
                              own.newest.time - skew > other.began - beat.period / 2;
  const bool are_counted = own.frames != 0 && own.frames == other.frames;
  const bool share_frames =
      are_counted && other.newest_frame >= own.first_frame && own.newest_frame >= other.first_frame;
  double by_module = are_counted
                         ? static_cast<double>(difference(own.newest_frame, other.newest_frame)) /
                               own.frames * period
                         : 0;
  const auto zero_if = [](bool is_shown) {
    return is_shown ? std::optional<std::int64_t>(0) : std::nullopt;
  };
  const std::optional<double> by_stamps = own.stamp && other.stamp
                                              ? std::optional(to_seconds(*own.stamp - *other.stamp))
                                              : std::nullopt;

  if (are_counted && (are_concurrent || (share_frames && std::abs(by_arrival) < buffer)) &&
      by_stamps && has_slipped(beat, own, other, skew, *by_stamps - by_ids, lag)) {
    return offset_if(*by_stamps + std::copysign(period / 2, lag));  // That of its furthest frames.
  }
  if (headers_agree(beat, own, other)) {
    return zero_if(counters_agree(beat, own, other) ? share_frames : are_concurrent);
  }
  if (are_concurrent && std::abs(lag) > buffer) return offset_if(by_arrival);
  if (are_concurrent) {
    if (is_suspect(beat, own, other, skew) && lag_shows_ids(own.off_by)) return own.off_by;
    const std::int64_t behind = difference(0, static_cast<std::uint64_t>(other.off_by));
    if (is_suspect(beat, other, own, -skew) && lag_shows_ids(behind)) return behind;
    // Its front-end has, or the module itself, which leaves its counter far behind.
    const bool has_restarted = own.serial == 1 || (are_counted && by_ids - by_module > buffer / 2);
    const bool rejoins = in_run && has_restarted && own.standing != Standing::believed &&
                         began_later(beat, own, other, skew);
    const double unexplained = lag + to_seconds(skew - ours.clock_at_best + theirs.clock_at_best);
    if (rejoins && std::min(std::abs(lag), std::abs(unexplained)) >
                       to_seconds(same_trigger_within(beat.period))) {
      return offset_if(by_arrival);
    }
  }
  if (!are_counted) {
    return zero_if(are_concurrent && own.frames == other.frames && std::abs(lag) < buffer / 2);
  }
  if (offset_if(by_module) == 0) {
    if (!by_stamps || has_ids_of_its_own(own, beat)) return zero_if(share_frames);
    // Between reports that are far apart, a rate that is a little off adds up to as much.
    if (std::abs(*by_stamps - by_ids) <= std::abs(by_ids) / 9) return std::nullopt;
    by_module = *by_stamps;
  } else if (by_stamps && are_concurrent) {
    // The modules' clocks may have begun at any time, so they must fit too well for chance.
    const double stamp_lag = *by_stamps - by_ids;
    // A leap that both they and the counters show needs no arrivals, which a hold-up could hide.
    const std::int64_t offset = offset_if(*by_stamps / pace * period);
    const bool is_leap = share_frames && offset == offset_if(by_module) &&
                         offset == difference(own.off_by, other.off_by);
    const bool fits = stamps_drift(own, other)
                          ? is_leap
                          : std::abs(std::remainder(stamp_lag, period)) < period / 100;
    if (fits && (is_leap || lag_shows(stamp_lag))) return offset;
  }
  // The arrivals tell whether the IDs are off, or the modules were only started at other times.
  const double half = std::abs(by_module - by_ids) / 2;
  // At another rate, they may tell only once the two reports are closer together.
  const double paced_lag = by_arrival - by_ids / period * pace;
  if (own.newest.pace > 0ns && (std::abs(lag) < half) != (std::abs(paced_lag) < half)) {
    return std::nullopt;
  }
  if (share_frames && lag_shows(by_module - by_ids)) return offset_if(by_module);
  return zero_if(are_concurrent && std::abs(lag) < std::min(half, buffer / 2));
}

// Modules that agree. Of equal camps, the one wins whose frames are being stored.
struct Camp {
  unsigned modules = 0;
  Standing best = Standing::refuted;
  std::size_t seniority = 0;
  auto operator<=>(const Camp&) const = default;
};

}  // namespace

bool headers_agree(const Beat& beat, const IdStretch& one, const IdStretch& other) {
  if (one.frames == 0) return false;
  const bool has_feed = has_ids_of_its_own(one, beat);
  if (has_feed && counters_agree(beat, one, other)) return true;
  if (!one.stamp || !other.stamp || (has_feed && stamps_drift(one, other))) return false;
  // Modules are not started at quite the same moment. To outweigh the counters, the times must be
  // much closer.
  const Beat by_other{beat.period, {{other.newest.train, WallTime{*other.stamp}}}, beat.step};
  return abs(WallTime{*one.stamp} - by_other.trigger_of(one.newest.train)) <=
         (has_feed ? beat.period / 10 : same_trigger_within(beat.period));
}

std::optional<std::uint64_t> counter_lead(const Beat& beat, const IdStretch& ids) {
  if (ids.frames == 0 || !has_ids_of_its_own(ids, beat)) return std::nullopt;
  return ids.newest_frame / ids.frames * beat.step - raw(ids.newest.train);
}

std::optional<IdRuling> rule_on_ids(const DetectorConfig& detector,
                                    std::span<const IdWitness> witnesses, std::size_t own,
                                    bool in_run) {
  if (!witnesses[own].ids) return std::nullopt;
  const IdStretch& ids = *witnesses[own].ids;
  std::map<std::int64_t, Camp> camps;
  std::vector<std::optional<std::int64_t>> offsets;
  for (std::size_t at = 0; at < witnesses.size(); ++at) {
    const IdWitness& other = witnesses[at];
    const std::optional<std::int64_t> offset =
        at == own ? 0 : offset_between(detector, witnesses[own], other, in_run);
    offsets.push_back(offset);
    if (!offset || !other.ids) continue;
    Camp& camp = camps[*offset];
    camp = {camp.modules + 1, std::max(camp.best, other.ids->standing),
            std::max(camp.seniority, witnesses.size() - at)};
  }
  const auto& [off_by, winner] =
      *std::ranges::max_element(camps, {}, [](const auto& entry) { return entry.second; });
  IdRuling ruling{ids.serial, off_by};
  if (off_by != 0) return ruling;
  const auto untold = std::ranges::count(offsets, std::optional<std::int64_t>());
  const bool is_alone = camps.size() == 1 && winner.modules == 1;
  if (winner.modules <= untold || (is_alone && ids.standing == Standing::refuted)) {
    return std::nullopt;
  }
  if (ids.standing == Standing::believed) return ruling;

  // Modules that have not leapt with the winners are being stored until they hear so. The winners
  // wait for that, and then leave them the trains that they have taken.
  const Beat& beat = detector.beat;
  const std::int64_t within_reach = (detector.buffer / beat.period + 1) * beat.step;
  for (std::size_t at = 0; at < witnesses.size(); ++at) {
    const std::optional<IdStretch>& other = witnesses[at].ids;
    const std::optional<std::int64_t>& offset = offsets[at];
    const Duration skew = witnesses[own].clock_ahead - witnesses[at].clock_ahead;
    if (other && offset == 0 && ids.began - skew - other->began <= detector.buffer &&
        other->newest.time + beat.period > ids.began - skew) {
      ruling.repeats = std::max(ruling.repeats, other->repeats);
    }
    const bool is_rival =
        offset && *offset != 0 && -within_reach <= *offset && *offset <= within_reach;
    const bool may_be = !offset && ids.standing == Standing::unchecked && ids.off_by != 0;
    if (!other || !(is_rival || may_be)) continue;
    if (other->standing == Standing::believed) return std::nullopt;
    if (is_rival) ruling.taken = std::max(ruling.taken, other->passed_on);
  }
  return ruling;
}

}  // namespace trainline
