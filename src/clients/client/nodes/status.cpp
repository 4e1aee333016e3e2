#include "client/nodes/status.h"

#include <algorithm>
#include <functional>
#include <iterator>

#include "client/nodes/hall_clock.h"
#include "client/nodes/status_probe.h"
#include "config/addresses.h"
#include "config/fingerprint.h"
#include "config/load.h"
#include "net/another_release.h"
#include "net/socket_host.h"

namespace trainline {

bool NodeStatus::is_stranger() const {
  const std::string cause = fields.value("cause", "");
  return cause.starts_with(SocketHost::kSecretsDiffer) || cause.starts_with(kAnotherHall) ||
         cause.starts_with(net::kAnotherRelease);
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

namespace {

// Only the control nodes know which front-ends run on spares.
Config with_stand_ins(Config config, const StatusOptions& options) {
  const bool asks_frontend = options.nodes.empty() ||
                             std::ranges::count(options.nodes, Role::frontend, &NodeId::role) != 0;
  if (config.spares.hosts.empty() || options.none_listens || !asks_frontend) return config;
  std::vector<NodeId> controls = config.nodes();
  std::erase_if(controls, [](NodeId node) { return node.role != Role::control; });
  const std::vector<NodeStatus> statuses =
      query_status(config, {.nodes = std::move(controls), .patience = options.patience / 2});
  const NodeStatus furthest = std::ranges::max(statuses, {}, [](const NodeStatus& it) {
    return it.fields.value("log_index", std::uint64_t{0});
  });
  using Hosts = std::map<std::string, std::string>;
  config.stand_ins.clear();
  for (const auto& [name, spare] : furthest.fields.value("stand_ins", Hosts{})) {
    if (const auto node = parse_node_name(name)) config.stand_ins[*node] = spare;
  }
  return config;
}

// Asks the nodes, and gives what `read` makes of the probe.
auto ask_nodes(const Config& in_file, const StatusOptions& options, auto read) {
  const Config config = with_stand_ins(in_file, options);
  StatusProbe* listener = nullptr;
  SocketHost host(
      config, SocketHost::new_client(),
      {.dial =
           [&](NodeId peer) {
             if (options.none_listens) return false;
             return options.nodes.empty() || std::ranges::count(options.nodes, peer) != 0;
           },
       .on_dial_failed = [&](NodeId peer,
                             const std::string& cause) { listener->on_dial_failed(peer, cause); },
       .on_dial_progress = [&](NodeId peer) { listener->on_progress(peer); },
       .follows_roster = false});
  StatusProbe probe(host, config, options, [&] { host.stop(); });
  listener = &probe;
  if (options.none_listens) {
    for (const NodeId node : config.nodes()) probe.on_dial_failed(node, "it does not listen");
  } else {
    host.run(probe);
  }
  return std::invoke(read, probe);
}

}  // namespace

std::vector<NodeStatus> query_status(const Config& config, const StatusOptions& options) {
  return ask_nodes(config, options, &StatusProbe::statuses);
}

std::optional<StatusProbe::Skew> hall_clock_ahead(const Config& config) {
  StatusOptions options;
  std::ranges::copy_if(config.nodes(), std::back_inserter(options.nodes),
                       [](NodeId node) { return node.role == Role::frontend; });
  std::vector<double> least, most;
  for (const auto& [node, skew] : ask_nodes(config, options, &StatusProbe::skews)) {
    least.push_back(skew.least);
    most.push_back(skew.most);
  }
  if (least.empty()) return std::nullopt;
  std::ranges::sort(least);
  std::ranges::sort(most);
  return StatusProbe::Skew{least[least.size() / 2], most[most.size() / 2]};
}

}  // namespace trainline
