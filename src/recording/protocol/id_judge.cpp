#include "protocol/id_judge.h"

#include <algorithm>
#include <utility>

namespace trainline {
namespace {

constexpr Duration kWitnessFor = 5s;  // What a front-end said still counts while it restarts.
constexpr Duration kReportsRenewedIn = 400ms;
constexpr std::size_t kClockSamples = 8;

Duration offset_of(WallTime wall, Instant now) {
  return wall.time_since_epoch() - now.time_since_epoch();
}

// What a front-end would have reported as `off_by`, had it not restarted.
std::int64_t forgotten_offset(const Beat& beat, const IdStretch& before, const IdStretch& after) {
  if (before.standing == IdStretch::Standing::refuted) return before.off_by;
  if (after.frames == 0 || after.frames != before.frames ||
      after.newest_frame < before.newest_frame) {
    return 0;
  }
  const std::uint64_t trains = (after.newest_frame - before.newest_frame) / after.frames;
  return static_cast<std::int64_t>(after.newest.train - before.newest.train - trains * beat.step);
}

}  // namespace

IdJudge::IdJudge(const DetectorConfig& detector, Instant now, WallTime wall)
    : detector_(detector),
      modules_(detector.shape.modules, Module{.heard = now}),
      clock_offset_(offset_of(wall, now)) {}

std::optional<IdRuling> IdJudge::rule(unsigned module, const IdReport& report, bool in_run,
                                      Instant now, WallTime wall) {
  if (module >= modules_.size()) return std::nullopt;
  // Reports that have waited for this node look as if their clocks were wrong.
  const Duration before = std::exchange(clock_offset_, offset_of(wall, now));
  if (abs(clock_offset_ - before) >= kMostReportDelay) {
    clock_jumped_ = now;
    for (Module& each : modules_) each.clock_ahead.clear();
  }
  Module& own = modules_[module];
  own.heard = now;
  own.ids = report.ids;
  own.clock_ahead.push_back(report.now - wall);
  if (own.clock_ahead.size() > kClockSamples) own.clock_ahead.pop_front();
  const auto lead = own.ids ? counter_lead(detector_.beat, *own.ids) : std::nullopt;
  if (std::exchange(own.lead, lead) != lead) {
    own.right_since.reset();
    own.is_proven = false;
  }
  if (!own.ids) return std::nullopt;
  if (own.ids->standing != IdStretch::Standing::unchecked) {
    own.ruled = own.ids;
  } else if (own.ids->serial == 1 && own.ruled) {
    own.ids->off_by = forgotten_offset(detector_.beat, *own.ruled, *own.ids);
  }
  if (clock_jumped_ && now - *clock_jumped_ <= kReportsRenewedIn) return std::nullopt;

  std::vector<IdWitness> witnesses;
  std::size_t own_at = 0;
  for (const Module& each : modules_) {
    if (now - each.heard > kWitnessFor) continue;
    if (&each == &own) own_at = witnesses.size();
    IdWitness& witness = witnesses.emplace_back();
    if (each.clock_ahead.empty()) continue;
    witness = {each.ids, each.clock_ahead.back(), std::ranges::max(each.clock_ahead)};
  }
  const std::optional<IdRuling> ruling = rule_on_ids(detector_, witnesses, own_at, in_run);
  return ruling && may_be_passing(own, ruling->off_by, now) ? std::nullopt : ruling;
}

// If two modules' counters differ, only the arrivals vouch for their IDs. Their reports are of
// different trains, so a shift of all arrivals tells against one until both have been renewed.
bool IdJudge::may_be_passing(Module& own, std::int64_t off_by, Instant now) {
  if (off_by == 0) {
    own.wrong_since.reset();
    own.right_since = own.right_since.value_or(now);
    own.is_proven = now - *own.right_since >= kReportsRenewedIn;
    return false;
  }
  const Instant since = own.wrong_since.value_or(now);
  own.wrong_since = since;
  const auto may_explain = [&](const Module& other) {
    if (!other.is_proven || !other.lead || !own.lead || other.lead == own.lead) return false;
    // Counters need not differ by whole trains.
    const std::uint64_t step = detector_.beat.step;
    const std::uint64_t rest = *other.lead - *own.lead - static_cast<std::uint64_t>(off_by);
    return rest + step <= 2 * step && other.heard - since < kReportsRenewedIn;
  };
  own.is_proven = own.is_proven && std::ranges::any_of(modules_, may_explain);
  if (!own.is_proven) own.right_since.reset();
  return own.is_proven;
}

}  // namespace trainline
