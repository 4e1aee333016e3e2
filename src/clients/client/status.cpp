#include "client/status.h"

#include <algorithm>
#include <set>

#include "client/status_probe.h"
#include "config/addresses.h"
#include "config/fingerprint.h"
#include "config/load.h"
#include "net/socket_host.h"

namespace trainline {

bool NodeStatus::is_stranger() const {
  const std::string cause = fields.value("cause", "");
  return cause.starts_with(SocketHost::kSecretsDiffer) || cause.starts_with(kAnotherHall);
}

std::optional<double> recording_left_s(const std::vector<NodeStatus>& statuses) {
  std::optional<double> seconds;
  for (const NodeStatus& status : statuses) {
    const auto said = status.fields.find("recording_left_s");
    if (said == status.fields.end() || !said->is_number()) continue;
    if (!seconds || status.says("coordinator")) seconds = said->get<double>();
  }
  return seconds;
}

Exposure exposure_in(const std::vector<NodeStatus>& statuses) {
  const auto any_counts = [&](Role role, const char* key) {
    return std::ranges::any_of(statuses, [role, key](const NodeStatus& status) {
      return status.node.role == role && status.fields.value(key, nlohmann::json(0)) != 0;
    });
  };
  std::set<std::string> in_service;
  for (const NodeStatus& status : statuses) {
    if (status.fields.value("runs", nlohmann::json(0)) == 0) continue;
    in_service.merge(status.fields.value("in_service", std::set<std::string>()));
  }
  const auto is_missed = [&](const NodeStatus& it) {
    return it.node.role == Role::storage && !it.says("ready") &&
           in_service.contains(node_name(it.node));
  };
  const auto knows = [](const NodeStatus& it) {
    return it.node.role == Role::control && it.fields.contains("exposed_runs");
  };
  return {
      .node = any_counts(Role::storage, "exposed_runs") || std::ranges::any_of(statuses, is_missed),
      .machine = any_counts(Role::control, "exposed_runs"),
      .disk = any_counts(Role::storage, "ranges_on_shared_disks"),
      .is_unknown = std::ranges::any_of(statuses, &NodeStatus::answered) &&
                    std::ranges::none_of(statuses, knows)};
}

void require_own_hall(const NodeStatus& status) {
  const std::string cause = status.fields.value("cause", "");
  if (cause.starts_with(kAnotherHall)) throw ConfigError(cause);
}

void require_own_hall(const Config& config) {
  if (spans_hosts(config)) return;
  std::vector<NodeId> nodes = config.nodes();
  std::erase_if(nodes, [](NodeId node) { return node.role != Role::control; });
  for (const NodeStatus& status : query_status(config, {.nodes = std::move(nodes)})) {
    require_own_hall(status);
  }
}

std::vector<NodeStatus> query_status(const Config& config, const StatusOptions& options) {
  StatusProbe* listener = nullptr;
  SocketHost host(
      config, SocketHost::new_client(),
      {.dial =
           [&](NodeId peer) {
             if (options.none_listens) return false;
             return options.nodes.empty() || std::ranges::count(options.nodes, peer) != 0;
           },
       .on_dial_failed = [&](NodeId peer,
                             const std::string& cause) { listener->on_dial_failed(peer, cause); }});
  StatusProbe probe(host, config, options, [&] { host.stop(); });
  listener = &probe;
  if (options.none_listens) {
    for (const NodeId node : config.nodes()) probe.on_dial_failed(node, "it does not listen");
  } else {
    host.run(probe);
  }
  return probe.statuses();
}

}  // namespace trainline
