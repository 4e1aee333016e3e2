#pragma once

#include <vector>

#include "sim/hall.h"

namespace trainline::sim {

// Something that has gone wrong, and what it may cost if nothing else does.
struct Fault {
  Action heal = [] {};
  ModuleSet may_miss;       // Trains may lack these modules, and no others.
  bool may_lose = false;    // Only safety is promised.
  RunId may_lose_run{};     // Or only safety for this run.
  bool may_delay = true;    // Otherwise every train is decided within 2.5 s.
  Duration heals_within{};  // After the call of `heal`.
  StorageSet disables;      // These nodes keep running, but can store nothing.
};

// Each of these begins a fault at once.
Fault crash(Hall& hall, NodeId node);
Fault power_off(Hall& hall, NodeId node);
Fault pause(Hall& hall, NodeId node);
// What has queued at a slow port goes at its new speed after `heal`.
Action with_jam(Hall& hall, Machine& machine, const Action& heal);
Fault slow_down(Hall& hall, NodeId node);
enum class Way : std::uint8_t { out, in, both };
Fault cut(Hall& hall, NodeId node, const std::vector<NodeId>& peers, Way way);
Fault isolate(Hall& hall, NodeId node, Way way);
Fault skew_clock(Hall& hall, NodeId node, Duration error);
Fault glitch(Hall& hall, unsigned module, Glitch::Kind kind);
Fault spoil_disk(Hall& hall, unsigned node, Disk::Health health);
Fault slow_disk(Hall& hall, unsigned node, Duration delay);
// The node crashes, and comes back with this image.
Fault swap_disk(Hall& hall, unsigned node, Disk::Image image);
// Flips bits in some pieces and removes some files, under the running node.
Fault damage_disk(Hall& hall, unsigned node);
// One of the disks of a running node. It heals by being replaced with an empty one.
Fault lose_drive(Hall& hall, unsigned node, unsigned drive);
// Front-ends and builders lose their power for a moment, and so the constants that they could lend.
void forget_constants(Hall& hall);
// The same fault on every node of a role, or of the hall. They heal up to `spread` apart.
Fault on_all(Hall& hall, std::optional<Role> role, Fault (*fault)(Hall&, NodeId),
             Duration spread = 0s);

}  // namespace trainline::sim
