#include "control/repeats.h"

#include <map>
#include <string_view>

namespace trainline {

void drop_repeats(Readings& readings, const Run& run) {
  std::map<std::pair<std::string_view, std::string_view>, Series*> unsettled;
  for (Series& series : readings.series) unsettled[{series.device, series.property}] = &series;

  const TrainId range_first = run.range_first(run.range_of(readings.first).index);
  TrainId covered_from = readings.first;
  for (auto part = run.readings.rbegin(); part != run.readings.rend(); ++part) {
    const Readings& earlier = part->second;
    if (earlier.last + 1 != covered_from || earlier.first < range_first) return;
    covered_from = earlier.first;
    for (const Series& before : earlier.series) {
      if (before.steps.empty()) continue;
      const auto found = unsettled.extract({before.device, before.property});
      if (!found) continue;
      std::vector<Series::Step>& steps = found.mapped()->steps;
      const devices::Reading& last = before.steps.back().reading;
      if (steps.front().reading.time == last.time && steps.front().reading.value == last.value) {
        steps.erase(steps.begin());
      }
    }
    if (unsettled.empty()) return;
  }
}

}  // namespace trainline
