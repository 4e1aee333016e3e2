#include "protocol/id_ruling.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace trainline {
namespace {

using Standing = IdStretch::Standing;

constexpr Duration kClockNoise = 250ms;  // Reports that are merely late look like this.

std::int64_t difference(std::uint64_t one, std::uint64_t other) {
  return static_cast<std::int64_t>(one - other);
}

// With no timing feed the IDs are made from the counter, which so cannot vouch for them.
bool has_ids_of_its_own(const IdStretch& ids, const Beat& beat) {
  return raw(ids.newest.train) / beat.step != (ids.newest_frame - 1) / ids.frames + 1;
}

bool counters_agree(const Beat& beat, const IdStretch& one, const IdStretch& other) {
  const std::uint64_t ids = one.newest.train - other.newest.train;
  return one.frames != 0 && one.frames == other.frames &&
         (one.newest_frame - other.newest_frame) * beat.step == ids * one.frames;
}

// The ID that `own` gives a trigger, less the one that `other` gives it, if that can be told.
// `skew` is how far the clock of `own` is ahead. Times are in seconds, as IDs may be far apart.
std::optional<std::int64_t> offset_between(const DetectorConfig& detector, const IdStretch& own,
                                           const IdStretch& other, Duration skew) {
  const Beat& beat = detector.beat;
  const double period = to_seconds(beat.period);
  const double buffer = to_seconds(detector.buffer);
  const std::int64_t ids = difference(raw(own.newest.train), raw(other.newest.train));
  const double by_ids = static_cast<double>(ids) / beat.step * period;
  const double by_arrival = to_seconds(own.newest.time - skew - other.newest.time);
  const double lag = by_arrival - by_ids;
  const auto offset_if = [&](double apart) {
    return difference(ids, static_cast<std::uint64_t>(std::llround(apart / period)) * beat.step);
  };
  const auto lag_shows = [&](double expected) {
    return std::abs(lag - expected) < std::min(std::abs(expected) / 2, to_seconds(kClockNoise));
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

  if (headers_agree(beat, own, other)) return zero_if(share_frames);
  if (are_concurrent && std::abs(lag) > buffer) return offset_if(by_arrival);
  // Only its own IDs have leapt, and they have come that much earlier or later since.
  const bool is_suspect =
      own.standing == Standing::refuted ||
      (own.standing == Standing::unchecked && other.began + skew < own.began - beat.period);
  if (is_suspect && are_concurrent &&
      lag_shows(-static_cast<double>(own.off_by) / beat.step * period)) {
    return own.off_by;
  }
  if (!are_counted) {
    return zero_if(are_concurrent && own.frames == other.frames && std::abs(lag) < buffer / 2);
  }
  if (offset_if(by_module) == 0) {
    if (!own.stamp || !other.stamp || has_ids_of_its_own(own, beat)) return zero_if(share_frames);
    by_module = to_seconds(*own.stamp - *other.stamp);
  }
  // The arrivals tell whether the IDs are off, or the modules were only started at other times.
  if (share_frames && lag_shows(by_module - by_ids)) return offset_if(by_module);
  const double half = std::abs(by_module - by_ids) / 2;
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
  if (one.frames == 0 || has_ids_of_its_own(one, beat)) return counters_agree(beat, one, other);
  if (!one.stamp || !other.stamp) return false;
  // Modules are not started at quite the same moment.
  const Beat by_other{beat.period, {{other.newest.train, WallTime{*other.stamp}}}, beat.step};
  return abs(WallTime{*one.stamp} - by_other.trigger_of(one.newest.train)) <=
         same_trigger_within(beat.period);
}

std::optional<IdRuling> rule_on_ids(const DetectorConfig& detector,
                                    std::span<const IdWitness> witnesses, std::size_t own) {
  if (!witnesses[own].ids) return std::nullopt;
  const IdStretch& ids = *witnesses[own].ids;
  std::map<std::int64_t, Camp> camps;
  unsigned untold = 0;
  for (std::size_t at = 0; at < witnesses.size(); ++at) {
    const IdWitness& other = witnesses[at];
    const Duration skew = witnesses[own].clock_ahead - other.clock_ahead;
    std::optional<std::int64_t> offset;
    if (at == own) {
      offset = 0;
    } else if (other.ids) {
      offset = offset_between(detector, ids, *other.ids, abs(skew) > kClockNoise ? skew : 0ns);
    }
    if (!offset) {
      ++untold;
      continue;
    }
    Camp& camp = camps[*offset];
    camp = {camp.modules + 1, std::max(camp.best, other.ids->standing),
            std::max(camp.seniority, witnesses.size() - at)};
  }
  const auto& [off_by, winner] =
      *std::ranges::max_element(camps, {}, [](const auto& entry) { return entry.second; });
  const bool is_alone = camps.size() == 1 && winner.modules == 1;
  if (off_by == 0 &&
      (winner.modules <= untold || (is_alone && ids.standing == Standing::refuted))) {
    return std::nullopt;
  }
  return IdRuling{ids.serial, off_by};
}

}  // namespace trainline
