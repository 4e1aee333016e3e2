#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "client/nodes/status.h"

namespace trainline {

// The hall, as a rolling restart sees it. Production and the simulator each provide one.
struct RestartedHall {
  // As query_status does, with the order sent ahead. No nodes stands for all.
  std::function<std::vector<NodeStatus>(std::vector<NodeId>, std::optional<Message> order)> ask;
  std::function<void(Duration)> wait;
  std::function<Instant()> now;
  std::function<void(const std::string&)> tell;  // A sentence for the operator.
};

struct RestartReport {
  std::vector<NodeId> restarted;
  std::vector<NodeId> down;  // They did not answer at their turn.
  // Those that could not be restarted without a loss while a run was open, and all from the one at
  // which it stopped.
  std::vector<NodeId> left;
  std::string stopped_because;   // Empty if it went through all.
  bool has_lost_a_node = false;  // One that it restarted did not come back.
};

// Restarts the nodes one at a time, each when the hall can do without it. It stops if that takes a
// minute in which nothing is being repaired.
RestartReport restart_in_turn(const Config& config, const std::vector<NodeId>& nodes,
                              const RestartedHall& hall);

}  // namespace trainline
