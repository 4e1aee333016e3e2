#include "client/status.h"

#include <algorithm>

#include "client/status_probe.h"
#include "net/socket_host.h"

namespace trainline {

bool NodeStatus::is_stranger() const {
  return fields.value("cause", "").starts_with(SocketHost::kSecretsDiffer);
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
