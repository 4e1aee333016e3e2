// How constants are recorded, imported and put in use.

#include <algorithm>

#include "catalog/catalog.h"
#include "catalog/dark_runs.h"

namespace trainline {

bool Catalog::execute(const BeginImport& command) {
  const RunSettings& settings = command.settings;
  if (!is_usable(settings) || !settings.dark || !settings.imported || raw(command.now) < 2 ||
      next_run() <= newest_run() || command.constants.size() != settings.shape.modules ||
      is_spent(command.request) || std::ranges::count(command.constants, 0U, &Digest::size) != 0 ||
      (!command.records.empty() && command.records.size() != settings.shape.modules)) {
    return false;
  }
  Run& run = add_run(command.request, settings, command.now, command.now - 1);
  run.constants = command.records;
  // Without records, they count as those of a dark run that is long enough.
  run.constants.resize(settings.shape.modules, {.dark_trains = kLeastDarkTrains});
  for (unsigned module = 0; module < settings.shape.modules; ++module) {
    run.constants[module].digest = command.constants[module];
  }
  return true;
}

bool Catalog::execute(const FinishImport& command) {
  Run* run = live_run(command.run);
  return run != nullptr && run->settings.imported &&
         (!command.renewed || can_be_renewed(*this, run->settings.shape, *command.renewed)) &&
         run->placements.try_emplace(RangeKey::kConstants).second;
}

bool Catalog::execute(const UseConstants& command) {
  Run* run = live_run(command.run);
  if (run == nullptr || command.choice != next_choice(*this) || !why_unusable(*run).empty()) {
    return false;
  }
  run->choice = {command.choice, state_.newest_run};
  return true;
}

bool Catalog::execute(const RecordConstants& command) {
  Run* run = live_run(command.run);
  if (run == nullptr || command.module >= run->constants.size() ||
      run->constants[command.module].digest.size != 0) {
    return false;
  }
  run->constants[command.module] = command.constants;
  return true;
}

}  // namespace trainline
