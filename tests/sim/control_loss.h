#pragma once

#include <optional>
#include <vector>

#include "sim/faults.h"

namespace trainline::sim {

// The control nodes' disks at one moment. An empty one stands for disks that are lost.
struct ControlBackup {
  Log::Image log;
  std::vector<std::vector<std::string>> copies;  // By node.
};
ControlBackup back_up_control(const Hall& hall);

struct ControlLoss {
  IndexSet nodes;              // These stop, and get their disks from the backup.
  bool log_goes_back = true;   // Otherwise etcd elects a member that has kept its disk.
  bool power_cut = false;      // All other nodes stop too.
  std::optional<NodeId> late;  // Stops too, and is left to the caller to start.
};

// Tells the checker how much of the catalog the other nodes still know.
Fault lose_control_disks(Hall& hall, const ControlLoss& loss, const ControlBackup& backup);

// Draws a loss of any number of disks, lets the hall suffer it, and starts every node again.
void suffer_control_loss(Hall& hall, const std::vector<ControlBackup>& backups);
// A user makes a change of which at most one storage node hears. Then all power fails, the control
// disks are lost, and that node is the last to come back.
void lose_control_behind_a_cut(Hall& hall, const Action& change);
Fault cut_from_control(Hall& hall, StorageSet nodes);
// A fault that stops no node, but splits trains or holds up their verdicts.
Fault draw_unsettling_fault(Hall& hall);

}  // namespace trainline::sim
