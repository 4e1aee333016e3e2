#pragma once

#include <functional>
#include <vector>

#include "launch/startup.h"

namespace trainline {

struct UpOptions {
  std::vector<NodeId> nodes;
  bool detach = false;
  bool restart = true;
  // Their host's name does not resolve yet. Each is started if it turns out to be this machine's.
  std::vector<NodeId> unplaced;
};

// Call prepare_to_start first.
// Starts the nodes, passes `announce` the outcome, and supervises them until they have all ended or
// it is told to stop. With `detach`, a background process does all that, and this one returns after
// the announcement. False if a node failed to start. No other thread may be running.
[[nodiscard]] bool bring_up(const Config& config, const UpOptions& options,
                            const std::function<void(const StartReport&)>& announce);

}  // namespace trainline
