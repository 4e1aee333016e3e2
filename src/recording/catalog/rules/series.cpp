// Which series of images an armed run records.

#include "catalog/catalog.h"

namespace trainline {

bool Catalog::execute(const TakeSeries& command) {
  Run* run = live_run(command.run);
  if (run == nullptr || command.series.id.empty()) return false;
  RunSettings& settings = run->settings;
  if (!settings.is_armed() || settings.series || run->end_cause != EndCause::none ||
      (command.geometry && command.geometry->modules.size() != settings.shape.modules)) {
    return false;
  }
  settings.series = command.series;
  if (!settings.geometry) settings.geometry = command.geometry;
  return true;
}

}  // namespace trainline
