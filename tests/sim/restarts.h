#pragma once

#include <memory>

#include "sim/faults.h"

// Nodes that are stopped or restarted on purpose.
namespace trainline::sim {

// Puts the node under the production LeaveTaking. One that is told to restart does so by itself.
std::unique_ptr<Node> with_leave_taking(Hall& hall, Process& process, std::unique_ptr<Node> node);

// As by SIGTERM. It returns when the node has handed over and ended, and heals by starting it.
Fault stop_on_purpose(Hall& hall, NodeId node);

}  // namespace trainline::sim
