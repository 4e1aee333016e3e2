#include "protocol/survey/present_rule.h"

#include "config/survival.h"

namespace trainline {

StorageSet nodes_without_a_disk(const Config& config, const RunSettings& run, StorageSet in_use) {
  const StorageSet added =
      StorageSet::first(config.hall.storage) - StorageSet::first(run.storage) - in_use;
  if (added.empty()) return {};
  return config.hall.redundancy && has_disk_for_each_node(config) &&
                 run.protection.aim.of == Domain::node
             ? added
             : StorageSet{};
}

}  // namespace trainline
