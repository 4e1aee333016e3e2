#pragma once

#include <memory>

#include "sim/hall.h"

// Drains of storage nodes, ordered through the roster as `trainline drain` does it.
namespace trainline::sim {

// Puts the node under the production DutyKeeper.
std::unique_ptr<Node> with_duties(Process& process, std::unique_ptr<Node> node);

// Whether the other nodes that are up can give trains the same protection.
bool can_be_spared(const Hall& hall, unsigned node);
// Both return once the roster has the change.
void order_drain(Hall& hall, unsigned node);
void cancel_drain(Hall& hall, unsigned node);
// Fails the world unless the roster comes to call the node drained, with no saved piece left on it.
void await_drained(Hall& hall, unsigned node);
// Likewise, unless the roster and the node agree that it is in service.
void await_serving(Hall& hall, unsigned node);

}  // namespace trainline::sim
