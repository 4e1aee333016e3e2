#pragma once

#include <string>
#include <vector>

#include "config/config.h"
#include "launch/supervisor.h"

namespace trainline {

struct StartReport {
  std::vector<NodeId> started;
  std::vector<NodeId> ready;          // Started or found running.
  std::vector<std::string> waiting;   // Why the others are not ready, where that is no failure.
  std::vector<std::string> failures;  // Sentences.
};

// Starts those of `nodes` that are not running, and waits until all are ready, one fails, or the
// rest seem to be waiting for nodes that are down.
StartReport start_nodes(const Config& config, const std::vector<NodeId>& nodes,
                        Supervisor& supervisor);

}  // namespace trainline
