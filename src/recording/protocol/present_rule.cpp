#include "protocol/present_rule.h"

#include <ranges>

#include "config/survival.h"

namespace trainline {

RunSettings present_rule(const Config& config, RunSettings run) {
  if (!run.redundancy) {
    run.machines.clear();
  } else {
    run.machines = run.machines.empty() ? machines_to_survive(config) : storage_machines(config);
  }
  return run;
}

RunSettings present_rule_for_constants(const Config& config, const Catalog& catalog,
                                       const Run& dark) {
  RunSettings strictest = dark.settings;
  strictest.redundancy = config.hall.redundancy || (strictest.redundancy && !dark.deleted);
  if (dark.deleted) strictest.machines.clear();
  for (const Run& user : catalog.runs() | std::views::values) {
    if (user.deleted || user.settings.dark_run != dark.id) continue;
    strictest.redundancy |= user.settings.redundancy;
    if (strictest.machines.empty()) strictest.machines = user.settings.machines;
  }
  return present_rule(config, std::move(strictest));
}

RunSettings present_rule(const Config& config, const Catalog& catalog, RangeKey range) {
  const Run& run = catalog.runs().at(range.run);
  return range.is_constants() ? present_rule_for_constants(config, catalog, run)
                              : present_rule(config, run.settings);
}

StorageSet nodes_without_a_disk(const Config& config, const RunSettings& run, StorageSet in_use) {
  const StorageSet added =
      StorageSet::first(config.hall.storage) - StorageSet::first(run.storage) - in_use;
  if (added.empty()) return {};
  const Survival survival = survival_of(config);
  return survival.disk && !survival.machine ? added : StorageSet{};
}

}  // namespace trainline
