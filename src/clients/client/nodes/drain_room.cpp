#include "client/nodes/drain_room.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "catalog/layout.h"
#include "client/error.h"
#include "client/runs/run_facts.h"

namespace trainline {
namespace {

using ByNode = std::map<unsigned, double>;

double bytes_not_freed(const Run& run) {
  const auto freed =
      std::ranges::count_if(run.placements | std::views::values, &Placement::is_freed);
  const double trains = std::max(1.0, static_cast<double>(run.tally.total()));
  return static_cast<double>(run.stored_bytes) *
         std::max(0.0, 1 - static_cast<double>(freed) * run.settings.trains_per_file / trains);
}

// Of a run whose length is known.
double bytes_to_come(const Run& run) {
  const auto decided = static_cast<double>(run.tally.total());
  const double trains = static_cast<double>(train_count(run).value_or(0)) - decided;
  return std::max(0.0, trains) * static_cast<double>(run.stored_bytes) / std::max(1.0, decided);
}

// Adds what each of `nodes` holds of so many bytes of frames, with their parity.
void spread(ByNode& held, const RunSettings& rule, StorageSet nodes, double bytes) {
  const std::vector<StorageSet> groups = failure_groups(rule, nodes);
  const double stored = bytes * (1 + 1.0 * parity_rows(rule, nodes) / rule.shape.modules);
  for (const StorageSet group : groups) {
    for (const unsigned node : group.members()) {
      held[node] += stored / static_cast<double>(groups.size() * group.size());
    }
  }
}

// Adds what the heirs get, if the frames lie evenly on all nodes before and after.
void spread_anew(ByNode& moved, const RunSettings& rule, unsigned node, StorageSet left,
                 double bytes) {
  spread(moved, rule, left, bytes);
  spread(moved, rule, left | StorageSet::only(node), -bytes);
}

double sum_over(StorageSet nodes, const ByNode& figures) {
  double sum = 0;
  for (const auto& [node, figure] : figures) sum += nodes.contains(node) ? figure : 0;
  return sum;
}

// Adds what the heirs get of a run's frames, if those that have no part in a range take the node's
// whole share of it.
void hand_to_newcomers(ByNode& moved, const RunSettings& rule, const Run& run, unsigned node,
                       const ByNode& room, StorageSet left) {
  const double ranges = std::ceil(1.0 * run.tally.total() / run.settings.trains_per_file);
  const double range_bytes = static_cast<double>(run.stored_bytes) / std::max(1.0, ranges);
  double rest = bytes_not_freed(run);
  for (const auto& [index, placement] : run.placements) {
    if (index == RangeKey::kConstants || !placement.settled() || placement.is_freed()) continue;
    StorageSet newcomers;
    for (const StorageSet group : failure_groups(rule, left)) {
      if ((group & placement.nodes).empty()) newcomers = newcomers | group;
    }
    const double all = sum_over(newcomers, room);
    if (all == 0) continue;
    ByNode held;
    spread(held, rule, placement.nodes, range_bytes);
    for (const unsigned heir : newcomers.members()) moved[heir] += held[node] * room.at(heir) / all;
    rest -= range_bytes;
  }
  spread_anew(moved, rule, node, left, rest < 1 ? 0 : rest);
}

}  // namespace

void refuse_if_short_of_room(const Config& config, const Catalog& catalog, NodeId node,
                             const std::vector<NodeStatus>& heirs) {
  StorageSet left;
  ByNode room;
  for (const NodeStatus& heir : heirs) {
    left.insert(heir.node.index);
    room[heir.node.index] = heir.fields.value("room_bytes", 0.0);
  }
  ByNode moved;
  ByNode moved_to_newcomers;
  ByNode to_come;
  bool is_endless = false;
  for (const Run& run : catalog.runs() | std::views::values) {
    if (run.deleted) continue;
    const RunSettings rule = catalog.rule_for(run.settings);
    spread_anew(moved, rule, node.index, left, bytes_not_freed(run));
    hand_to_newcomers(moved_to_newcomers, rule, run, node.index, room, left);
    if (config.archive.exists()) continue;  // It makes room as the run goes.
    spread(to_come, rule, left, bytes_to_come(run));
    is_endless = is_endless || !run.last;
  }

  // The nodes of a failure domain can stand in for each other.
  const RunSettings rule{.redundancy = catalog.roster().redundancy,
                         .protection = catalog.roster().protection};
  const auto spare_of = [&](StorageSet group) {
    const double all = sum_over(group, room);
    return is_endless ? all / 2 : std::max(0.0, all - sum_over(group, to_come));
  };
  const std::vector<StorageSet> groups = failure_groups(rule, left);
  if (std::ranges::all_of(groups, [&](StorageSet group) {
        return sum_over(group, moved_to_newcomers) <= spare_of(group);
      })) {
    return;
  }
  for (const StorageSet group : groups) {
    const double more = sum_over(group, moved);
    const double all = sum_over(group, room);
    const double spare = spare_of(group);
    if (more <= spare) continue;
    throw ClientError(ClientError::Kind::refused,
                      fmt::format("not enough room on disk: {} would get {:.3g} GB, and can spare "
                                  "{:.3g} GB{}; delete runs, or add a node",
                                  storage_names(group), more / 1e9, spare / 1e9,
                                  spare < all ? " beside the run that is recording" : ""));
  }
}

}  // namespace trainline
