#pragma once

#include <optional>
#include <span>
#include <vector>

#include "control/delays/observations.h"
#include "control/hall_view.h"

namespace trainline {

// These give a Delay its phase, node and cause. See journal/phases-and-delays.md.

// For observations that have late trains. `pausing` has the node that paused most first.
Delay why_late(const Observations& seen, std::span<const NodeId> pausing, const HallView& view);

// For the first of these nodes, whose pauses or wait for a core have not made trains late so far.
Delay held_up_by(std::span<const NodeId> nodes, DelayCause cause,
                 const Observations::ByPhase& longest);

// Those with a thread that has mostly waited for a core, the worst first.
std::vector<NodeId> starved_nodes(const HallView& view);

// Whether the node or the builders lack CPU. Its link and its disk then seem slow, but are not.
bool waits_for_cpu(unsigned storage_node, const HallView& view);

}  // namespace trainline
