#include "client/membership.h"

#include <fmt/format.h>

#include <ranges>
#include <set>
#include <thread>
#include <utility>

#include "catalog/layout.h"
#include "client/client.h"
#include "client/error.h"
#include "client/run_facts.h"
#include "client/status.h"
#include "config/roster.h"
#include "config/survival.h"
#include "protocol/present_rule.h"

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

void refuse_if_stranger(const NodeStatus& status) {
  if (!status.is_stranger()) return;
  require_own_hall(status);
  throw ClientError(Kind::refused, fmt::format("{}: {}", node_name(status.node),
                                               status.fields["cause"].get<std::string>()));
}

NodeStatus order(const Config& config, NodeId node, std::optional<Message> message) {
  return query_status(config, {.nodes = {node}, .patience = kPatience, .order = std::move(message)})
      .front();
}

// As the control nodes last heard.
std::set<std::string> in_service(const Config& config, Duration patience = kPatience) {
  std::set<std::string> names;
  for (const NodeStatus& control : ask_role(config, Role::control, patience)) {
    names.merge(control.fields.value("in_service", std::set<std::string>()));
  }
  return names;
}

// A reload goes by the control nodes, who hear of a drain's end with the node's next report.
void await_out_of_service(const Config& config, NodeId node) {
  const Instant deadline = std::chrono::steady_clock::now() + kPatience;
  while (in_service(config, 1s).contains(node_name(node)) &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kAskEvery / 5);
  }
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

double bytes_not_freed(const Run& run) {
  const auto freed =
      std::ranges::count_if(run.placements | std::views::values, &Placement::is_freed);
  const double trains = std::max(1.0, static_cast<double>(run.tally.total()));
  return static_cast<double>(run.stored_bytes) *
         std::max(0.0, 1 - static_cast<double>(freed) * run.settings.trains_per_file / trains);
}

void refuse_if_a_run_needs_more(const std::vector<Run>& runs, std::size_t heirs) {
  for (const Run& run : runs) {
    if (heirs >= fewest_nodes(run.settings)) continue;
    throw ClientError(Kind::refused,
                      fmt::format("run {} was recorded with redundancy, and needs 2 storage nodes; "
                                  "add one, or fetch and delete such runs first",
                                  raw(run.id)));
  }
}

RunSettings strictest_rule(const Config& config, const std::vector<Run>& runs) {
  const auto strictest =
      std::ranges::find_if(runs, [](const Run& run) { return !run.settings.machines.empty(); });
  return present_rule(config, strictest == runs.end()
                                  ? RunSettings{.redundancy = config.hall.redundancy}
                                  : strictest->settings);
}

StorageSet nodes_of(const std::vector<NodeStatus>& statuses) {
  StorageSet nodes;
  for (const NodeStatus& status : statuses) nodes.insert(status.node.index);
  return nodes;
}

void refuse_to_leave_one_machine(const Config& config, const std::vector<Run>& runs, NodeId node,
                                 const std::vector<NodeStatus>& heirs) {
  const RunSettings rule = strictest_rule(config, runs);
  const StorageSet left = nodes_of(heirs);
  StorageSet all = left;
  all.insert(node.index);
  if (spans_machines(rule, left) || !spans_machines(rule, all)) return;
  throw ClientError(
      Kind::refused,
      fmt::format("without {} all working storage nodes would be on one machine, whose "
                  "loss runs are to survive; add one on another first",
                  node_name(node)));
}

// With parity, each of n nodes holds what one of n - 1 would hold without it.
void refuse_if_short_of_room(const Config& config, const std::vector<Run>& runs,
                             const std::vector<NodeStatus>& heirs) {
  double stored = 0;
  for (const Run& run : runs) stored += bytes_not_freed(run);
  const auto sharers = static_cast<double>(heirs.size() - (config.hall.redundancy ? 1 : 0));
  const double more = stored / sharers - stored / (sharers + 1);
  for (const NodeStatus& heir : heirs) {
    const double free = heir.fields.value("free_bytes", 0.0);
    if (free >= more) continue;
    throw ClientError(Kind::refused,
                      fmt::format("not enough room on disk: {} has {:.3g} GB free, and would get "
                                  "at least {:.3g} GB; delete runs, or add a node",
                                  node_name(heir.node), free / 1e9, more / 1e9));
  }
}

// Of a run whose length is known.
double bytes_to_come(const Run& run) {
  const auto decided = static_cast<double>(run.tally.total());
  const double trains = static_cast<double>(train_count(run).value_or(0)) - decided;
  return std::max(0.0, trains) * static_cast<double>(run.stored_bytes) / std::max(1.0, decided);
}

// If two machines remain, each needs a whole copy, and neither can take any of the other's.
void refuse_if_its_machine_lacks_room(const Config& config, const std::vector<Run>& runs,
                                      NodeId node, const std::vector<NodeStatus>& heirs) {
  const RunSettings rule = strictest_rule(config, runs);
  const StorageSet left = nodes_of(heirs);
  const StorageSet beside = storage_beside(config, node.index) & left;
  if (beside.empty() || !spans_machines(rule, left) || failure_groups(rule, left).size() != 2) {
    return;
  }
  double more = 0;
  for (const Run& run : runs) {
    if (!run.settings.redundancy) continue;
    more += bytes_not_freed(run) / (beside.size() + 1);
    if (!config.archive.exists()) more += bytes_to_come(run);
  }
  double free = 0;
  for (const NodeStatus& heir : heirs) {
    if (beside.contains(heir.node.index)) free += heir.fields.value("free_bytes", 0.0);
  }
  if (free >= more) return;
  throw ClientError(Kind::refused,
                    fmt::format("not enough room on disk: the rest of its machine ({}) has {:.3g} "
                                "GB free, and would get {:.3g} GB; delete runs, or add a node",
                                storage_names(beside), free / 1e9, more / 1e9));
}

// What the drain of a storage node was admitted on.
struct Admission {
  std::vector<Run> runs;
  std::vector<NodeStatus> heirs;
};

std::size_t fewest_in_service(const Config& config, Role role) {
  return config.hall.redundancy && role != Role::builder ? 2 : 1;
}

std::optional<Admission> refuse_if_indispensable(const Config& config, NodeId node) {
  std::size_t others = 0;
  std::vector<NodeStatus> heirs;
  for (const NodeStatus& status : ask_role(config, node.role)) {
    if (status.node == node) refuse_if_stranger(status);
    if (status.node == node || status.says("drained")) continue;
    ++others;
    if (status.state == NodeState::up && !status.says("draining")) heirs.push_back(status);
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
  if (node.role != Role::storage) return std::nullopt;
  const std::vector<Run> runs = Client(config).runs();
  refuse_if_a_run_needs_more(runs, heirs.size());
  refuse_to_leave_one_machine(config, runs, node, heirs);
  refuse_if_short_of_room(config, runs, heirs);
  refuse_if_its_machine_lacks_room(config, runs, node, heirs);
  return Admission{runs, heirs};
}

void set_draining(const Config& config, NodeId node, bool draining) {
  const NodeStatus status = order(config, node, Drain{draining});
  if (status.answered()) return;
  refuse_if_stranger(status);
  throw ClientError(status.state == NodeState::down ? Kind::failed : Kind::unknown,
                    fmt::format("{} is {}", node_name(node), state_name(status.state)));
}

// Another drain may have passed its check at the same time. The later order sees the earlier one.
void withdraw_if_too_many_drain(const Config& config, NodeId node,
                                std::optional<Admission> admission) {
  const std::vector<NodeStatus> all = ask_role(config, node.role);
  const std::size_t staying = std::ranges::count_if(all, [node](const NodeStatus& it) {
    return it.node != node && it.answered() && !it.says("draining");
  });
  try {
    if (staying < fewest_in_service(config, node.role)) {
      throw ClientError(
          Kind::refused,
          fmt::format("another drain has just begun, and the hall cannot do without {} too",
                      node_name(node)));
    }
    if (!admission) return;
    std::erase_if(admission->heirs, [&](const NodeStatus& heir) {
      return std::ranges::find(all, heir.node, &NodeStatus::node)->says("draining");
    });
    refuse_if_a_run_needs_more(admission->runs, admission->heirs.size());
    refuse_to_leave_one_machine(config, admission->runs, node, admission->heirs);
  } catch (const ClientError&) {
    set_draining(config, node, false);
    throw;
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

// A device server must claim its new devices, and start their drivers.
void await_devices(const Config& config, std::vector<NodeStatus>& statuses) {
  const Instant deadline = std::chrono::steady_clock::now() + kPatience;
  for (NodeStatus& status : statuses) {
    const auto is_adding = [&] {
      const bool starting = status.node.role == Role::device_server && !status.says("ready");
      return status.answered() && !status.fields.contains("reload_refusal") &&
             (has_other_devices(config, status) || starting);
    };
    while (is_adding() && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(20ms);
      status = order(config, status.node, std::nullopt);
    }
  }
}

}  // namespace

ReloadReport reload_hall(const Config& config) {
  require_operator(config);
  require_own_hall(config);
  refuse_to_drop_working_nodes(config);
  const std::string roster = roster_of(config).fingerprint();
  ReloadReport report;
  auto statuses = query_status(config, {.patience = kPatience, .order = ReloadRequest{}});
  await_devices(config, statuses);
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
      fail("its file has other nodes or hosts; copy this one to its machine");
    } else if (has_other_devices(config, status)) {
      fail(
          "it has other [[devices]] or device_servers; copy this file to its machine, and restart "
          "it if device_servers has changed");
    } else if (status.fields.contains("device_shortfall")) {
      fail(status.fields["device_shortfall"].get<std::string>());
    } else {
      report.reloaded.push_back(status.node);
    }
  }
  return report;
}

bool needs_reload(const Config& config) {
  const std::string roster = roster_of(config).fingerprint();
  return std::ranges::any_of(ask_role(config, Role::control, 300ms), [&](const NodeStatus& status) {
    return status.fields.value("roster", roster) != roster || has_other_devices(config, status);
  });
}

void drain_node(const Config& config, NodeId node, const Watcher& watcher) {
  if (node.role != Role::builder && node.role != Role::storage && node.role != Role::control) {
    throw ClientError(Kind::bad_request,
                      "only builders, storage nodes and control nodes can be "
                      "drained: no other node has a stand-in");
  }
  require_operator(config);
  if (!order(config, node, std::nullopt).says("draining")) {
    std::optional<Admission> admission = refuse_if_indispensable(config, node);
    set_draining(config, node, true);
    withdraw_if_too_many_drain(config, node, std::move(admission));
  }

  Instant heard = std::chrono::steady_clock::now();
  Instant got_on = heard;
  std::uint64_t left_before = 0;
  HeirWatch heirs;
  for (std::uint64_t most = 0;; std::this_thread::sleep_for(kAskEvery)) {
    const NodeStatus status = order(config, node, std::nullopt);
    const Instant now = std::chrono::steady_clock::now();
    if (status.says("drained")) return await_out_of_service(config, node);
    if (status.fields.contains("drain_leftover")) {
      throw ClientError(
          Kind::failed,
          fmt::format(
              "{} has handed over the runs that the catalog lists, but has more: {}. No other "
              "node takes such folders over, so move them to a safe place",
              node_name(node), status.fields["drain_leftover"].get<std::string>()));
    }
    if (status.answered()) {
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
  set_draining(config, node, false);
}

}  // namespace trainline
