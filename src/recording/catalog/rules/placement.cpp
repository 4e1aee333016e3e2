// How ranges are given to storage nodes.

#include "catalog/catalog.h"
#include "catalog/homes.h"
#include "catalog/layout.h"

namespace trainline {

namespace {

constexpr std::size_t kMostTables = 32;

void forget_what_is_over(Placement& placement) {
  if (!placement.settled()) return;
  placement.degraded = false;
  placement.earlier_loss = {};
  if (placement.loss().unheard.empty()) placement.former.reset();
}

}  // namespace

bool Catalog::execute(const Place& command) {
  Placement* placement = find_placement(command.range);
  if (placement == nullptr || command.version != placement->version + 1) return false;
  const unsigned modules = find(command.range.run)->settings.shape.modules;
  if (command.nodes.empty() || !are_sound(command.homes, modules, command.nodes)) return false;
  // Files can be sealed anywhere. But only a loss can make a range that has met the floor leave it.
  if (const RunSettings rule = rule_for(command.range); placement->sealed && !command.degraded &&
                                                        meets_floor(rule, placement->nodes) &&
                                                        !meets_floor(rule, command.nodes)) {
    return false;
  }
  if (placement->sealed && placement->settled()) {
    placement->former = {placement->nodes, placement->homes, placement->takers,
                         placement->protection, placement->scattered};
  }
  placement->degraded = placement->degraded || command.degraded;
  placement->earlier_loss = placement->loss();
  placement->losses.clear();
  placement->version = command.version;
  placement->epoch = epoch();
  placement->nodes = command.nodes;
  placement->holding = {};
  placement->homes = command.homes;
  placement->takers = command.takers;
  placement->protection = command.protection;
  placement->scattered = command.scattered;
  if (command.version == 1) placement->ledger_copies = command.ledger_copies;
  return true;
}

bool Catalog::execute(const NoteLoss& command) {
  Placement* placement = find_placement(command.range);
  if (placement == nullptr || command.version != placement->version ||
      !placement->nodes.contains(command.node) ||
      command.note.revision != placement->note_of(command.node).revision + 1) {
    return false;
  }
  placement->losses[command.node] = command.note;
  forget_what_is_over(*placement);
  return true;
}

bool Catalog::execute(const SetTable& command) {
  Run* run = live_run(command.run);
  if (run == nullptr || run->all_decided() || !command.table.fits(run->settings.shape.modules)) {
    return false;
  }
  std::vector<StorageTable>& tables = run->tables;
  if (command.table.revision != (tables.empty() ? 0 : tables.back().revision) + 1) return false;
  std::erase_if(tables, [&](const StorageTable& it) { return it.from >= command.table.from; });
  tables.push_back(command.table);
  const TrainId oldest = run->range_first(run->range_of(run->undecided).index);
  while (tables.size() > kMostTables || (tables.size() > 1 && tables[1].from <= oldest)) {
    tables.erase(tables.begin());
  }
  return true;
}

bool Catalog::execute(const Hold& command) {
  Placement* placement = find_placement(command.range);
  if (placement == nullptr || command.version != placement->version ||
      !(placement->nodes - placement->holding).contains(command.node) ||
      command.epoch != placement->epoch) {
    return false;
  }
  placement->holding.insert(command.node);
  if (!placement->settled()) return true;
  forget_what_is_over(*placement);

  // On too few nodes, files are sealed, but the verdicts stay here and no run may use constants.
  Run& run = state_.runs.at(command.range.run);
  const bool redundant = meets_floor(rule_for(run.settings), placement->nodes);
  if (redundant || !command.range.is_constants()) placement->sealed = true;
  if (redundant && !command.range.is_constants()) run.archive(command.range.index);
  return true;
}

}  // namespace trainline
