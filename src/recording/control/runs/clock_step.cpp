#include "control/runs/clock_step.h"

#include "base/time_text.h"

namespace trainline {
namespace {

constexpr Duration kClockTolerance = 5s;

}  // namespace

std::optional<std::string> clocks_stepped_back(const Catalog& catalog, const HallView& view) {
  const Run* run = catalog.triggering_at(view.hall_time());
  if (run == nullptr || run->tally.total() == 0 || run->settings.has_own_ids()) return std::nullopt;
  const Duration step = run->settings.beat.trigger_of(run->newest_decided) - view.hall_time();
  if (step < kClockTolerance) return std::nullopt;
  return fmt::format(
      "the hall's clocks have stepped back: they read about {0} before the newest train of run "
      "{1}, "
      "and no train ID is used twice; set the clocks right, or if they are right now, wait {0} or "
      "delete run {1}",
      rough_time_text(to_seconds(step)), raw(run->id));
}

}  // namespace trainline
