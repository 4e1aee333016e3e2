#include "control/runs/constants_reach.h"

#include "catalog/damage.h"
#include "catalog/layout.h"
#include "catalog/margin.h"
#include "control/runs/stored_constants.h"

namespace trainline {
namespace {

std::vector<StorageSet> by_module(const RunSettings& rule, StorageSet nodes) {
  std::vector<StorageSet> holders(rule.shape.modules);
  for (unsigned module = 0; module < holders.size(); ++module) {
    holders[module] = constants_holders(rule, nodes, module);
  }
  return holders;
}

// What the storage nodes say of their copies of one dark run's constants.
struct Reports {
  Reports(const HallView& view, const Run& dark) : lacking(dark.settings.shape.modules) {
    for (const NodeId node : view.up(Role::storage)) {
      const StorageReport& report = view.peer(node).report.storage;
      if (report.wrong_folder || has_yet_to_check_constants(report)) continue;
      in_reach.insert(node.index);
      if (!was_there_for(report.folder, dark.id)) newcomers.insert(node.index);
      const auto found = report.lacking_constants.find(dark.id);
      if (found == report.lacking_constants.end()) continue;
      for (const unsigned module : (found->second & ModuleSet::first(lacking.size())).members()) {
        lacking[module].insert(node.index);
      }
    }
  }

  StorageSet in_reach;
  StorageSet newcomers;             // Their folders came empty or old.
  std::vector<StorageSet> lacking;  // By module.
};

}  // namespace

std::optional<ConstantsReach::Shortfall> ConstantsReach::shortfall(const Run& run,
                                                                   StorageSet outdated) {
  const Run* dark = catalog_.find(run.settings.dark_run);
  if (run.settings.processing == Processing::raw || dark == nullptr || !dark->has_constants()) {
    return std::nullopt;
  }
  const Placement& placement = *dark->placement(RangeKey::kConstants);
  const Holders& holders = holders_of(*dark);
  const Reports reports(view_, *dark);
  const ModuleSet destroyed = destroyed_constants(*dark);
  const Protection protection = catalog_.protection_of(run.settings);
  const Tolerance floor = run.settings.redundancy ? protection.floor : Tolerance{};

  std::optional<Shortfall> found;
  StorageSet enough;  // The last copies that met the floor.
  for (unsigned module = 0; module < holders.present.size(); ++module) {
    // Nothing is deleted until a move has settled. Reports are of the new shares meanwhile.
    const StorageSet former = placement.settled() ? StorageSet{} : holders.former[module];
    StorageSet copies =
        (holders.present[module] & placement.holding) | (former - reports.newcomers);
    copies = (copies & reports.in_reach) - outdated - reports.lacking[module];
    if (destroyed.contains(module)) copies = {};
    if (!copies.empty() &&
        (copies == enough || protection.losses_survived(floor.of, {&copies, 1}, 1) >= floor.any)) {
      enough = copies;
      continue;
    }
    if (!found) found.emplace();
    // Nodes that were given constants which nobody could send them never had any.
    const StorageSet earlier = holders.former[module];
    StorageSet awaited = (earlier.empty() ? holders.present[module] : earlier) - copies;
    if (const StorageSet unheard = placement.loss().unheard; earlier.empty() && !unheard.empty()) {
      awaited = unheard;
    }
    found->awaited = found->awaited | awaited;
    found->is_unreadable |= copies.empty();
  }
  return found;
}

const ConstantsReach::Holders& ConstantsReach::holders_of(const Run& dark) {
  const Placement& placement = *dark.placement(RangeKey::kConstants);
  if (const auto kept = holders_.find(dark.id);
      kept != holders_.end() && kept->second.run == dark.uid &&
      kept->second.epoch == placement.epoch && kept->second.version == placement.version) {
    return kept->second;
  }
  // Open runs seldom use more than two.
  if (holders_.size() > catalog_.open_runs_of_all_detectors().size()) holders_.clear();
  RunSettings rule = rule_of(dark, placement);
  Holders holders{dark.uid, placement.epoch, placement.version, by_module(rule, placement.nodes),
                  std::vector<StorageSet>(rule.shape.modules)};
  if (placement.former) {
    rule.protection = placement.former->protection.value_or(dark.settings.protection);
    holders.former = by_module(rule, placement.former->nodes);
  }
  return holders_[dark.id] = std::move(holders);
}

}  // namespace trainline
