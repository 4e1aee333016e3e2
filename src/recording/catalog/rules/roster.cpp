// How the roster changes, and what it makes of each run's protection.

#include <algorithm>
#include <ranges>
#include <utility>

#include "catalog/catalog.h"

namespace trainline {
namespace {

void raise_aim(Protection& protection, Tolerance aim) {
  if (protection.aim.is_below(aim) && aim.covers(protection.floor)) protection.aim = aim;
}

// Any layout with redundancy survives one node.
void add_aims(RunSettings& rule, const std::vector<Tolerance>& aims) {
  std::vector<Tolerance>& further = rule.protection.further_aims;
  for (const Tolerance aim : aims) {
    if (rule.redundancy && aim != rule.protection.aim && !Tolerance{1, Domain::node}.covers(aim) &&
        std::ranges::count(further, aim) == 0) {
      further.push_back(aim);
    }
  }
  // The hardest first, since its parity may do for the others.
  std::ranges::sort(further, [](Tolerance a, Tolerance b) { return b.is_below(a); });
}

}  // namespace

bool Catalog::execute(const SetRoster& command) {
  if (command.roster.revision != state_.roster.revision + 1) return false;
  const Roster before = std::exchange(state_.roster, command.roster);
  for (auto& [node, member] : state_.roster.members) {
    if (const auto known = before.members.find(node); known != before.members.end()) {
      member.duty = known->second.duty;
      member.drain_mark = known->second.drain_mark;
      member.has_never_run = known->second.has_never_run;
      if (member.host == known->second.host) member.spare = known->second.spare;
    } else {
      member.has_never_run = node.role == Role::storage && before.revision != 0;
    }
  }
  state_.roster.settle();
  return true;
}

bool Catalog::execute(const SetDuty& command) {
  Roster& roster = state_.roster;
  const auto found = roster.members.find(command.node);
  if (command.revision != roster.revision + 1 || found == roster.members.end()) return false;
  if (!command.spare.empty() &&
      (command.node.role != Role::frontend || roster.frontend_on(command.spare))) {
    return false;
  }
  found->second.spare = command.spare;
  found->second.duty = command.duty;
  found->second.has_never_run = false;
  found->second.drain_mark = command.drain_mark;
  roster.revision = command.revision;
  roster.settle();
  return true;
}

Protection Catalog::protection_of(const RunSettings& run) const {
  Protection now = run.protection;
  if (!run.redundancy) now.aim = now.floor = {};
  if (state_.roster.revision == 0) return now;
  const Protection& hall = state_.roster.protection;
  now.machines = hall.machines;
  now.racks = hall.racks;
  if (!run.redundancy) return now;
  // An operator has rebuilt the hall with too few domains. The run must still be repaired there.
  const StorageSet nodes = state_.roster.storage();
  if (nodes.size() >= 2 && !now.can_meet(now.floor, nodes)) now.floor = now.best_on(nodes);
  raise_aim(now, hall.aim);
  return now;
}

RunSettings Catalog::rule_for(RunSettings run) const {
  run.protection = protection_of(run);
  return run;
}

RunSettings Catalog::rule_for(RangeKey range) const {
  const Run& run = state_.runs.at(range.run);
  std::vector<Tolerance> aims;
  if (!run.deleted && run.settings.redundancy) aims.push_back(run.settings.protection.aim);
  if (state_.roster.revision != 0) aims.push_back(state_.roster.protection.aim);
  if (!range.is_constants()) {
    RunSettings rule = rule_for(run.settings);
    add_aims(rule, aims);
    return rule;
  }
  RunSettings rule = run.settings;
  Protection& strictest = rule.protection;
  if (run.deleted || !rule.redundancy) strictest.aim = strictest.floor = {};
  const auto serve = [&strictest](const Protection& user) {
    // The number decides first, so that a floor of a larger kind takes no copy away.
    const auto rank = [](Tolerance it) { return std::pair(it.any, it.of); };
    strictest.floor = std::ranges::max(strictest.floor, user.floor, {}, rank);
    strictest.aim = {std::max(strictest.aim.any, user.aim.any),
                     std::max(strictest.aim.of, user.aim.of)};
  };
  if (state_.roster.revision != 0 && state_.roster.redundancy) {
    serve({.aim = state_.roster.protection.aim});
  }
  for (const Run& user : state_.runs | std::views::values) {
    if (user.deleted || user.settings.dark_run != run.id || !user.settings.redundancy) continue;
    serve(user.settings.protection);
    aims.insert(aims.end(), {user.settings.protection.aim, user.settings.protection.floor});
  }
  rule.redundancy = strictest.floor.any != 0;
  rule = rule_for(std::move(rule));
  add_aims(rule, aims);
  return rule;
}

}  // namespace trainline
