#include "console/trend.h"

#include <cmath>
#include <map>

namespace trainline::console {

void Trend::add(WallTime time, double value) {
  // Its server's clock may have stepped back.
  const WallTime earliest = bins_.empty() ? from_ : bins_.back().last.value_or(Point{}).time;
  const Point point{added_++, std::max(time, earliest), value};
  if (bins_.empty() || point.time >= bins_.back().start + width_) bins_.push_back({point.time});
  Bin& bin = bins_.back();
  bin.last = point;
  if (std::isnan(value)) {
    bin.gap = point;
    return;
  }
  if (!bin.low || value < bin.low->value) bin.low = point;
  if (!bin.high || value > bin.high->value) bin.high = point;
}

Json Trend::json() const {
  std::map<std::uint64_t, Point> kept;
  for (const Bin& bin : bins_) {
    for (const auto& point : {bin.low, bin.high, bin.gap, bin.last}) {
      if (point) kept.emplace(point->number, *point);
    }
  }
  Json times = Json::array();
  Json values = Json::array();
  for (const auto& [number, point] : kept) {
    times.push_back(to_seconds(point.time));
    values.push_back(point.value);
  }
  return {{"times", times}, {"values", values}};
}

}  // namespace trainline::console
