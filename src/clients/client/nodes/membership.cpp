#include "client/nodes/membership.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <ranges>
#include <set>
#include <thread>
#include <utility>

#include "catalog/layout.h"
#include "client/error.h"
#include "client/nodes/drain_room.h"
#include "client/nodes/duty_control.h"
#include "client/nodes/status.h"
#include "client/operator_rank.h"
#include "client/runs/run_facts.h"
#include "config/common_keys.h"
#include "config/processing_section.h"
#include "config/roster.h"
#include "config/survival.h"

namespace trainline {
namespace {

using Kind = ClientError::Kind;

constexpr Duration kPatience = 3s;
constexpr Duration kAskEvery = 250ms;
constexpr Duration kLongestAbsence = 10s;  // Of a node that is being drained.
constexpr Duration kLongestFailure = 15s;  // Of its disk, while it hands nothing over.

std::vector<NodeStatus> ask_role(const Config& config, Role role, Duration patience = kPatience) {
  std::vector<NodeId> nodes = config.nodes();
  std::erase_if(nodes, [&](NodeId node) { return node.role != role; });
  return query_status(config, {.nodes = std::move(nodes), .patience = patience});
}

void require_answer(const NodeStatus& status) {
  if (status.answered()) return;
  require_own_hall(status);
  if (status.is_stranger()) {
    throw ClientError(Kind::refused, fmt::format("{}: {}", node_name(status.node),
                                                 status.fields["cause"].get<std::string>()));
  }
  throw ClientError(Kind::failed,
                    fmt::format("{} is {}", node_name(status.node), state_name(status.state)));
}

NodeStatus ask(const Config& config, NodeId node) {
  return query_status(config, {.nodes = {node}, .patience = kPatience}).front();
}

bool has_heard_of(const NodeStatus& status, const SetDuty& order) {
  return status.fields.value("roster_revision", std::uint64_t{0}) >= order.revision;
}

// As the control nodes last heard.
std::set<std::string> in_service(const Config& config, Duration patience = kPatience) {
  std::set<std::string> names;
  for (const NodeStatus& control : ask_role(config, Role::control, patience)) {
    names.merge(control.fields.value("in_service", std::set<std::string>()));
  }
  return names;
}

void refuse_to_drop_working_nodes(const Config& config) {
  std::set<std::string> dropped = in_service(config);
  std::erase_if(dropped, [&](const std::string& name) {
    const auto node = parse_node_name(name);
    return !node || config.has(*node);
  });
  if (dropped.empty()) return;
  throw ClientError(Kind::refused,
                    fmt::format("{} lacks {}, which the hall is still using; put the count back, "
                                "and run `trainline drain` first",
                                config.file.string(), fmt::join(dropped, ", ")));
}

// That of new runs, or of a stored run that aims higher.
RunSettings strictest_rule(const Catalog& catalog, const std::vector<Run>& runs) {
  RunSettings strictest{.redundancy = catalog.roster().redundancy,
                        .protection = catalog.roster().protection};
  for (const Run& run : runs) {
    if (strictest.protection.aim.is_below(catalog.protection_of(run.settings).aim)) {
      strictest = catalog.rule_for(run.settings);
    }
  }
  return strictest;
}

StorageSet nodes_of(const std::vector<NodeStatus>& statuses) {
  StorageSet nodes;
  for (const NodeStatus& status : statuses) nodes.insert(status.node.index);
  return nodes;
}

void refuse_to_lower_protection(const Catalog& catalog, const std::vector<Run>& runs, NodeId node,
                                StorageSet left) {
  const RunSettings rule = strictest_rule(catalog, runs);
  const Tolerance now = tolerance_on(rule, left | StorageSet::only(node.index));
  const std::size_t domains = rule.protection.domains(now.of, left).size();
  if (now.of != Domain::node && domains <= now.any) {
    throw ClientError(
        Kind::refused,
        fmt::format("without {} all working storage nodes would be on {} {}{}, and runs are to "
                    "survive {}; add one on another first",
                    node_name(node), domains == 1 ? "one" : std::to_string(domains),
                    domain_name(now.of), domains == 1 ? "" : "s", now.text()));
  }
  for (const Run& run : runs) {
    const Protection protection = catalog.protection_of(run.settings);
    if (protection.can_meet(protection.floor, left)) continue;
    throw ClientError(Kind::refused,
                      fmt::format("run {} was recorded with redundancy, and must survive {}; "
                                  "add a node, or fetch and delete such runs first",
                                  run_number(run.id), protection.floor.text()));
  }
  // Aims of different kinds do not rank, so each counts.
  std::vector<RunSettings> rules{strictest_rule(catalog, {})};
  for (const Run& run : runs) rules.push_back(catalog.rule_for(RangeKey{run.id, 0}));
  for (const RunSettings& each : rules) {
    for (const Tolerance met : each.protection.goals_on(left | StorageSet::only(node.index))) {
      if (each.protection.can_meet(met, left)) continue;
      throw ClientError(Kind::refused,
                        fmt::format("without {} too few storage nodes would be left for runs to "
                                    "survive {}; add one first",
                                    node_name(node), met.text()));
    }
  }
  const std::optional<Tolerance> floor = catalog.roster().at_least;
  if (!floor || rule.protection.can_meet(*floor, left)) return;
  throw ClientError(
      Kind::refused,
      fmt::format("without {} no run could meet hall.at_least; add a node first", node_name(node)));
}

std::size_t fewest_in_service(const Config& config, Role role) {
  return config.hall.redundancy && role != Role::builder ? 2 : 1;
}

void refuse_if_indispensable(const Config& config, const Catalog& catalog, NodeId node) {
  std::size_t others = 0;
  std::vector<NodeStatus> heirs;
  for (const NodeStatus& status : ask_role(config, node.role)) {
    if (status.node == node) require_answer(status);
    const Duty duty = catalog.roster().duty_of(status.node);
    if (status.node == node || duty >= Duty::drained ||
        detector_of(status.node) != detector_of(node))
      continue;
    ++others;
    if (status.state == NodeState::up && duty == Duty::serving) heirs.push_back(status);
  }
  std::size_t needed = fewest_in_service(config, node.role);
  if (node.role == Role::control) needed = std::max(needed, others / 2 + 1);
  if (heirs.size() < needed) {
    throw ClientError(
        Kind::refused,
        fmt::format(
            "without {} the hall would have {} working {} nodes, and it needs {}; add one first",
            node_name(node), heirs.size(), role_name(node.role), needed));
  }
  if (node.role != Role::storage) return;
  std::vector<Run> runs;
  for (const Run& run : catalog.runs() | std::views::values) {
    if (!run.deleted) runs.push_back(run);
  }
  refuse_to_lower_protection(catalog, runs, node, nodes_of(heirs));
  refuse_if_short_of_room(config, catalog, node, heirs);
}

// An order holds only for the roster on which it was admitted, so two drains at once never count on
// each other's node. Returns it with a revision at which it was in force.
SetDuty give_order(const Config& config, NodeId node, Duty duty) {
  while (true) {
    const Catalog catalog = read_catalog(config);
    const Roster& roster = catalog.roster();
    const Duty present = roster.duty_of(node);
    if (present == Duty::gone) {
      throw ClientError(
          Kind::refused,
          fmt::format("the hall does not count {} among its nodes; see `trainline status`",
                      node_name(node)));
    }
    if ((present == Duty::serving) == (duty == Duty::serving)) return {roster.revision, node, duty};
    if (duty == Duty::draining) refuse_if_indispensable(config, catalog, node);
    propose_duty(config, {roster.revision + 1, node, duty});
  }
}

// Notices that the other storage nodes have stopped copying, and that one of them says why.
class HeirWatch {
 public:
  void fail_if_stuck(const Config& config, NodeId node, std::uint64_t ranges_left) {
    if (std::chrono::steady_clock::now() < look_at_) return;
    Sight sight{.ranges_left = ranges_left};
    for (const NodeStatus& heir : ask_role(config, Role::storage)) {
      if (heir.node == node) continue;
      sight.written_bytes += heir.fields.value("written_bytes", std::uint64_t{0});
      for (const auto& warning : heir.fields.value("warnings", std::vector<std::string>())) {
        if (!warning.starts_with("cannot complete its share")) continue;
        sight.obstacle = fmt::format("{} {}", node_name(heir.node), warning);
      }
    }
    look_at_ = std::chrono::steady_clock::now() + kLongestFailure;
    const Sight last = std::exchange(last_, sight);
    if (sight.obstacle.empty() || last.obstacle.empty() || sight.ranges_left != last.ranges_left ||
        sight.written_bytes != last.written_bytes) {
      return;
    }
    throw ClientError(Kind::failed,
                      fmt::format("{} cannot finish draining, because {}. Keep it running: the "
                                  "drain goes on once that is mended, or the run is deleted",
                                  node_name(node), sight.obstacle));
  }

 private:
  struct Sight {
    std::uint64_t ranges_left = 0;
    std::uint64_t written_bytes = 0;
    std::string obstacle;
  };

  Sight last_;
  Instant look_at_ = std::chrono::steady_clock::now() + 2 * kPatience;
};

bool has_other_devices(const Config& config, const NodeStatus& status) {
  const std::string tables = devices_fingerprint(config);
  return status.fields.value("device_tables", tables) != tables;
}

using Keys = std::map<std::string, std::string>;

// None if the node has not said.
std::set<std::string> differing_keys(const Keys& own, const NodeStatus& status, const char* field) {
  Keys differing;
  std::ranges::set_symmetric_difference(own, status.fields.value(field, own),
                                        std::inserter(differing, differing.end()));
  const auto names = differing | std::views::keys;
  return {names.begin(), names.end()};
}

// Empty if the node runs with this file's [processing].
std::string misfit_of_processing(const Config& config, const NodeStatus& status) {
  const auto keys =
      differing_keys(processing_keys(config.processing, status.node.role), status, "processing");
  if (keys.empty()) return {};
  return fmt::format(
      "it differs from this file in processing.{}; copy this file to each machine, and restart the "
      "hall",
      fmt::join(keys, ", processing."));
}

// The roster goes by way of the catalog. A device server must claim its new devices, and start
// their drivers.
void await_changes(const Config& config, std::vector<NodeStatus>& statuses) {
  const std::string roster = std::to_string(roster_of(config).fingerprint());
  const Instant deadline = std::chrono::steady_clock::now() + kPatience;
  for (NodeStatus& status : statuses) {
    const auto is_adding = [&] {
      const bool starting = status.node.role == Role::device_server && !status.says("ready");
      return status.answered() && !status.fields.contains("reload_refusal") &&
             (has_other_devices(config, status) || starting ||
              status.fields.value("roster", "") != roster);
    };
    while (is_adding() && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(20ms);
      status = ask(config, status.node);
    }
  }
}

}  // namespace

ReloadReport reload_hall(const Config& config) {
  require_operator(config);
  require_own_hall(config);
  refuse_to_drop_working_nodes(config);
  const std::string roster = std::to_string(roster_of(config).fingerprint());
  const Keys own_keys = common_keys(config);
  ReloadReport report;
  auto statuses = query_status(config, {.patience = kPatience, .order = ReloadRequest{}});
  await_changes(config, statuses);
  for (const NodeStatus& status : statuses) {
    const auto fail = [&](std::string_view cause) {
      report.failures.push_back(fmt::format("{}: {}", node_name(status.node), cause));
    };
    if (status.is_stranger()) {
      fail(status.fields["cause"].get<std::string>());
    } else if (status.state == NodeState::down) {
      report.down.push_back(status.node);
    } else if (!status.answered()) {
      fail("it does not answer");
    } else if (status.fields.contains("reload_refusal")) {
      fail(status.fields["reload_refusal"].get<std::string>());
    } else if (status.fields.value("roster", "") != roster) {
      fail(
          "it has other nodes, hosts or racks than this file; copy this one to the control nodes' "
          "machines, most of which must be up");
    } else if (has_other_devices(config, status)) {
      fail(
          "it has other [[devices]] or device_servers; copy this file to its machine, and restart "
          "it if device_servers has changed");
    } else if (status.fields.contains("device_shortfall")) {
      fail(status.fields["device_shortfall"].get<std::string>());
    } else if (const std::string misfit = misfit_of_processing(config, status); !misfit.empty()) {
      fail(misfit);
    } else if (const auto keys = differing_keys(own_keys, status, "file_keys"); !keys.empty()) {
      fail(fmt::format("its file differs from this one in {}; copy this one to its machine",
                       fmt::join(keys, ", ")));
    } else {
      report.reloaded.push_back(status.node);
    }
  }
  return report;
}

bool needs_reload(const Config& config) {
  const std::string roster = std::to_string(roster_of(config).fingerprint());
  return std::ranges::any_of(ask_role(config, Role::control, 300ms), [&](const NodeStatus& status) {
    return status.fields.value("roster", roster) != roster || has_other_devices(config, status);
  });
}

void require_same_processing(const Config& config) {
  // One silent node must not hold up a start for long.
  std::vector<NodeStatus> controls = ask_role(config, Role::control, 300ms);
  if (2 * std::ranges::count_if(controls, &NodeStatus::answered) <= std::ssize(controls)) {
    controls = ask_role(config, Role::control);
  }
  for (const NodeStatus& status : controls) {
    const std::string misfit = misfit_of_processing(config, status);
    if (misfit.empty()) continue;
    throw ClientError(Kind::refused,
                      fmt::format("this run cannot be undone, and {} has older or other keys: {}",
                                  node_name(status.node), misfit));
  }
}

void drain_node(const Config& config, NodeId node, const Watcher& watcher) {
  if (node.role != Role::builder && node.role != Role::storage && node.role != Role::control) {
    throw ClientError(Kind::bad_request,
                      "only builders, storage nodes and control nodes can be "
                      "drained: no other node has a stand-in");
  }
  require_operator(config);
  const SetDuty order = give_order(config, node, Duty::draining);

  Instant heard = std::chrono::steady_clock::now();
  Instant got_on = heard;
  std::uint64_t left_before = 0;
  HeirWatch heirs;
  for (std::uint64_t most = 0;; std::this_thread::sleep_for(kAskEvery)) {
    const NodeStatus status = ask(config, node);
    const Instant now = std::chrono::steady_clock::now();
    if (has_heard_of(status, order) && status.says("drained")) {
      return await_copies(config);
    }
    if (status.fields.contains("drain_leftover")) {
      throw ClientError(
          Kind::failed,
          fmt::format(
              "{} has handed over the runs that the catalog lists, but has more: {}. No other "
              "node takes such folders over, so move them to a safe place",
              node_name(node), status.fields["drain_leftover"].get<std::string>()));
    }
    if (has_heard_of(status, order)) {
      if (!status.says("draining")) throw ClientError(Kind::failed, "the drain was cancelled");
      heard = now;
    } else if (now - heard > kLongestAbsence) {
      throw ClientError(Kind::unknown, fmt::format("{} is {}, and had not finished draining",
                                                   node_name(node), state_name(status.state)));
    }
    const auto left = status.fields.value("ranges_to_hand_over", most);
    most = std::max(most, left);
    const std::string failure = status.fields.value("drain_failure", "");
    if (left < std::exchange(left_before, left) || failure.empty()) got_on = now;
    if (now - got_on > kLongestFailure) {
      throw ClientError(
          Kind::failed,
          fmt::format(
              "{} cannot finish draining, because its disk fails: {}. Stop it, and keep its "
              "disk until `trainline verify` passes for each run",
              node_name(node), failure));
    }
    if (node.role == Role::storage) heirs.fail_if_stuck(config, node, left);
    if (most != 0 && watcher.on_progress) {
      const std::uint64_t each = config.hall.trains_per_file;
      watcher.on_progress({Progress::Stage::draining, (most - left) * each, most * each});
    }
  }
}

void cancel_drain(const Config& config, NodeId node) {
  require_operator(config);
  const SetDuty order = give_order(config, node, Duty::serving);
  await_copies(config);
  const Instant deadline = std::chrono::steady_clock::now() + kPatience;
  for (; std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(20ms)) {
    const NodeStatus status = ask(config, node);
    if (!status.answered() || has_heard_of(status, order)) return;
  }
}

}  // namespace trainline
