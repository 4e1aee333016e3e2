#include "control/placement/absent_storage.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "catalog/margin.h"

namespace trainline {
namespace {

constexpr Duration kPassedOnWithin = 1s;

}  // namespace

// One that is unwell or draining is more likely stopped for good.
void AbsentStorage::on_farewell(NodeId node) {
  if (node.role != Role::storage || !config_.has(node)) return;
  const Report& last = view_.peer(node).report;
  if (view_.peer(node).reported && !last.stalled && !last.storage.wrong_folder &&
      last.duty == Duty::serving) {
    left_at_[node.index] = host_.now();
  }
  host_.send(node, Farewell{});
}

void AbsentStorage::on_report(NodeId node, const Report& report) {
  if (node.role == Role::storage) left_at_.erase(node.index);
  if (node.role != Role::control || !config_.has(node)) return;
  // It would have taken this node's word by now, unless it has heard from the absent one since.
  std::erase_if(left_at_, [&](const auto& it) {
    return !report.control.expected_back.contains(it.first) &&
           host_.now() - std::max(it.second, view_.peer(node).came_up) > kPassedOnWithin;
  });
  for (const auto& [index, away] : report.control.expected_back) {
    const NodeId absent = storage_node(index);
    if (config_.has(absent) && (!view_.peer(absent).reported || view_.silence(absent) > away)) {
      left_at_.try_emplace(index, host_.now() - away);
    }
  }
}

std::map<unsigned, Duration> AbsentStorage::expected_back() const {
  std::map<unsigned, Duration> all;
  for (const auto& [index, left_at] : left_at_) {
    const Duration away = host_.now() - left_at;
    if (away < config_.recovery.return_within) all[index] = away;
  }
  return all;
}

StorageSet AbsentStorage::nodes(const Roster& roster) const {
  StorageSet nodes;
  for (const unsigned index : expected_back() | std::views::keys) {
    if (roster.duty_of(storage_node(index)) == Duty::serving) nodes.insert(index);
  }
  return nodes;
}

void AbsentStorage::add_warnings(const Roster& roster, std::vector<std::string>& warnings) const {
  const StorageSet awaited = nodes(roster);
  for (const auto& [index, away] : expected_back()) {
    if (!awaited.contains(index) || away < HallView::kGrace) continue;
    warnings.push_back(fmt::format(
        "{} was stopped on purpose, so its share is not rebuilt for another {:.0f} s",
        node_name(storage_node(index)), to_seconds(config_.recovery.return_within - away)));
  }
}

// Constants are not waited for, since new trains depend on them.
bool awaits_return(const Run& run, RangeKey range, StorageSet away, StorageSet at_hand) {
  const Placement& placement = *run.placement(range.index);
  const StorageSet keepers = placement.keepers();
  if (!placement.sealed || range.is_constants() || (keepers & away).empty()) return false;
  const StorageSet faulty = keepers - at_hand - away;
  if (faulty.empty()) return true;
  const RunSettings then = rule_of(run, placement);
  return !then.redundancy ||
         !Margin::of_layouts(then.protection, then.protection, keepers, faulty | away).meets({});
}

}  // namespace trainline
