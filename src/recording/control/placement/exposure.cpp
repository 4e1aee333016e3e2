#include "control/placement/exposure.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include <set>
#include <string_view>
#include <utility>

#include "catalog/margin.h"

namespace trainline {

StorageSet absent_storage(const HallView& view) {
  StorageSet absent = StorageSet::first(StorageSet::kCapacity);
  for (const NodeId node : view.up(Role::storage)) {
    const StorageReport& report = view.peer(node).report.storage;
    if (!report.wrong_folder && !report.failing) absent.erase(node.index);
  }
  return absent;
}

void describe_exposure(const Catalog& catalog, const HallView& view, nlohmann::json& status,
                       std::vector<std::string>& warnings) {
  const Roster& roster = catalog.roster();
  if (roster.revision == 0) return;
  const StorageSet absent = absent_storage(view);
  const StorageSet members = StorageSet::first(roster.count(Role::storage));
  // The next run counts too.
  Margin least =
      Margin::of_layouts(roster.protection, roster.protection, roster.storage() - absent, {});
  std::vector<std::pair<RunId, Tolerance>> exposed;
  std::set<RunId> bare;
  for (const auto& [id, run] : catalog.runs()) {
    if (run.deleted || !(run.settings.redundancy || roster.redundancy)) continue;
    const Margin margin = margin_of(catalog, run, absent);
    least.include(margin);
    if (!run.settings.redundancy) {
      if (!margin.meets({1, Domain::node})) bare.insert(main_of(id));
      continue;
    }
    for (const Tolerance due : catalog.rule_for(RangeKey{id, 0}).protection.goals_on(members)) {
      if (!margin.meets(due) && (exposed.empty() || exposed.back().first != main_of(id))) {
        exposed.emplace_back(main_of(id), due);
      }
    }
  }
  status["losses_survived"] = least.losses;
  status["counted_storage"] = (roster.storage() - absent).members();
  status["exposed_runs"] = exposed.size();
  if (!bare.empty()) {
    warnings.push_back(
        fmt::format("run {}{} was recorded with no redundancy, and gets none; fetch or archive it",
                    raw(*bare.rbegin()),
                    bare.size() == 1 ? "" : fmt::format(", like {} more,", bare.size() - 1)));
  }
  // That a node is missing is plain without a warning.
  if (exposed.empty() || exposed.back().second == Tolerance{1, Domain::node}) return;
  warnings.push_back(
      fmt::format("the loss of {} could destroy part of run {}{}. That is mended once its files "
                  "are sealed, and "
                  "enough storage nodes work and have room",
                  exposed.back().second.text().substr(std::string_view("any ").size()),
                  raw(exposed.back().first),
                  exposed.size() == 1 ? "" : fmt::format(" and {} more", exposed.size() - 1)));
}

}  // namespace trainline
