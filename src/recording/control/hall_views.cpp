#include "control/hall_views.h"

#include <algorithm>

namespace trainline {

HallViews::HallViews(Host& host, const Config& config) : config_(config) {
  for (unsigned number = 0; number < config.detectors(); ++number) {
    const Config& own = number == 0 ? config : further_.emplace_back(config.view_of(number));
    detectors_.push_back({own, views_.emplace_back(host, own)});
  }
  if (!further_.empty()) views_.emplace_back(host, config, HallView::Scope::whole_hall);
}

void HallViews::note(NodeId node, const Report& report) {
  for (HallView& view : views_) view.note(node, report);
}

void HallViews::follow_roster(Instant expected_since) {
  for (Config& config : further_) config.follow(config_);
  for (HallView& view : views_) view.follow_roster(expected_since);
}

void HallViews::watch_clock() {
  for (HallView& view : views_) view.watch_clock();
}

const DetectorView* HallViews::find(DetectorId detector) const {
  const auto found = std::ranges::find(detectors_, detector, &DetectorView::id);
  return found == detectors_.end() ? nullptr : &*found;
}

}  // namespace trainline
