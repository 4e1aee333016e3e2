#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/time_text.h"
#include "cli/client_command.h"
#include "cli/other_hall.h"
#include "cli/terminal.h"
#include "client/nodes/status.h"
#include "client/nodes/survival.h"
#include "config/roster.h"
#include "launch/lock.h"
#include "launch/secrets.h"

namespace trainline::cli {
namespace {

std::string role_lines(const std::vector<NodeStatus>& statuses) {
  struct Group {
    std::size_t size = 0;
    std::map<NodeState, std::vector<std::string>> names;
    std::string leader;
    std::string drains;
  };
  std::map<Role, Group> groups;
  for (const NodeStatus& status : statuses) {
    Group& group = groups[status.node.role];
    ++group.size;
    group.names[status.state].push_back(node_name(status.node));
    if (status.says("leader")) group.leader = node_name(status.node);
    if (status.says("draining")) {
      group.drains += fmt::format("; {} is {}", node_name(status.node),
                                  status.says("drained") ? "drained" : "draining");
    }
  }
  std::string text;
  for (auto& [role, group] : groups) {
    text += fmt::format("{:<14}{:>3} of {} up", role_name(role), group.names[NodeState::up].size(),
                        group.size);
    if (!group.leader.empty()) text += fmt::format("; {} leads", group.leader);
    for (const auto& [state, names] : group.names) {
      if (state == NodeState::up) continue;
      text += fmt::format("; {}: {}", state_name(state),
                          names.size() == group.size && group.size > 1
                              ? "all"
                              : fmt::to_string(fmt::join(names, ", ")));
    }
    text += group.drains + '\n';
  }
  return text;
}

std::string room_line(std::optional<double> left_s) {
  if (!left_s) return {};
  return fmt::format("The disks have room for about {} of recording.\n", rough_time_text(*left_s));
}

// On one machine with one disk it goes without saying.
std::string survival_line(const Config& config, const HallSurvival& survival) {
  const bool is_plain = !Tolerance{1, Domain::node}.is_below(roster_of(config).protection.aim);
  if (is_plain && config.hosts.empty() && config.hall.disks.empty()) return {};
  return survival.text + '\n';
}

std::string disk_table(const std::vector<NodeStatus>& statuses) {
  constexpr std::string_view kRow = "{:<18}{:<14}{:>10}  {}\n";
  std::string text;
  for (const NodeStatus& status : statuses) {
    for (const nlohmann::json& disk : status.fields.value("disks", nlohmann::json::array())) {
      if (disk.value("owner", node_name(status.node)) != node_name(status.node)) continue;
      text +=
          fmt::format(kRow, node_name(status.node), disk.value("state", ""),
                      disk.value("in_use", false) ? bytes_text(disk.value("free_bytes", 0.0)) : "-",
                      disk.value("path", ""));
    }
  }
  return text.empty() ? text : fmt::format(kRow, "NODE", "STATE", "FREE", "DISK") + text + '\n';
}

// When one node fails, many others say so in the same words.
std::string warning_lines(const std::vector<NodeStatus>& statuses) {
  std::map<std::string, std::vector<NodeId>> sayers;
  for (const NodeStatus& status : statuses) {
    for (const nlohmann::json& warning : status.fields["warnings"]) {
      if (warning.is_string()) sayers[warning.get<std::string>()].push_back(status.node);
    }
  }
  std::string text;
  for (const auto& [warning, nodes] : sayers) {
    const std::string others =
        nodes.size() == 1 ? "" : " and " + count_text(nodes.size() - 1, "other");
    text += fmt::format("Warning from {}{}: {}\n", node_name(nodes.front()), others, warning);
  }
  return text;
}

std::string node_table(const std::vector<NodeStatus>& statuses) {
  constexpr std::string_view kRow = "{:<18}{:<14}{:<9}{:>8}  {:>12}  {}\n";
  std::string text = fmt::format(kRow, "NODE", "STATE", "VERSION", "PID", "UPTIME", "PORTS");
  for (const NodeStatus& status : statuses) {
    const nlohmann::json& fields = status.fields;
    const nlohmann::json uptime = fields.value("uptime_s", nlohmann::json());
    const nlohmann::json version = fields.value("version", nlohmann::json());
    const nlohmann::json pid = fields.value("pid", nlohmann::json());
    text += fmt::format(
        kRow, node_name(status.node), state_name(status.state),
        version.is_string() ? version.get<std::string>() : "-", pid.is_null() ? "-" : pid.dump(),
        uptime.is_number() ? duration_text(from_seconds(uptime.get<double>())) : "-",
        fmt::join(fields["ports"].get<std::vector<unsigned>>(), " "));
  }
  return text + '\n';
}

Exit status(const Invocation& invocation, bool each_node) {
  const Config& config = invocation.config();
  const std::vector<NodeStatus> statuses =
      query_status(config, {.none_listens = is_yet_to_start(config),
                            .local_pid = [&](NodeId node) { return running_pid(config, node); }});
  const std::optional<double> left_s = recording_left_s(statuses);
  const HallSurvival survival = survival_in(config, statuses);
  if (invocation.json) {
    nlohmann::json nodes = nlohmann::json::array();
    for (const NodeStatus& status : statuses) nodes.push_back(status.fields);
    print_json_line(
        {{"nodes", nodes},
         {"survives",
          {{"node", survival.survives_one(Domain::node)},
           {"disk", survival.disk},
           {"machine", survival.survives_one(Domain::machine)}}},
         {"losses_survived", survival.margin ? margin_json(*survival.margin) : nlohmann::json()},
         {"recording_left_s", left_s ? nlohmann::json(*left_s) : nlohmann::json()}});
  } else {
    print_now((each_node ? node_table(statuses) + disk_table(statuses) : "") +
              role_lines(statuses) + room_line(left_s) + survival_line(config, survival) +
              warning_lines(statuses));
  }
  warn_of_other_hall(config, statuses);
  return Exit::done;
}

const Registration kStatus([](Commands& commands) {
  const auto each_node = std::make_shared<bool>(false);
  add_client_command(
      commands, "status", "Show which nodes are up, and what they warn of",
      [each_node](const Invocation& invocation) { return status(invocation, *each_node); })
      .add_flag("--nodes", *each_node, "List every node and disk");
});

}  // namespace
}  // namespace trainline::cli
