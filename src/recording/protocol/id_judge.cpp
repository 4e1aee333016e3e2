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
  return rule_on_ids(detector_, witnesses, own_at, in_run);
}

}  // namespace trainline
