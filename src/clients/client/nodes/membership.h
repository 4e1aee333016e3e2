#pragma once

#include <string>
#include <vector>

#include "client/watcher.h"
#include "config/config.h"

// Changes to the nodes of a running hall. All throw ClientError, and need an operator's rank.
namespace trainline {

struct ReloadReport {
  std::vector<NodeId> reloaded;
  std::vector<NodeId> down;           // They will read the file as they start.
  std::vector<std::string> failures;  // A sentence for each node that runs with other nodes.
};

// Has each running node read its own copy of the file again, and compares what they then have with
// `config`. Refused if that would drop a node that is running and has not been drained.
ReloadReport reload_hall(const Config& config);
// Whether a control node runs with other nodes or hosts than `config` has.
bool needs_reload(const Config& config);
// Refused if a control node, which would give a run its settings, would count photons otherwise.
void require_same_processing(const Config& config);

// Returns once the node may be switched off. The drain goes on if this call is cut short.
// Refused if the others of its role could not do without it.
void drain_node(const Config& config, NodeId node, const Watcher& watcher);
void cancel_drain(const Config& config, NodeId node);

}  // namespace trainline
