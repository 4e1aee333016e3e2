#pragma once

#include <optional>

#include "catalog/catalog.h"
#include "control/hall_view.h"

namespace trainline {

// Control nodes whose log has entries that this node's lacks, as the other nodes report. Either
// this node is slow to read, or there are two logs: a sole survivor needs nobody's vote, and may be
// cut off from control nodes that have a log of their own.
struct RivalLog {
  NodeId reader;  // The lowest of them.
  Stamp end;
  bool is_served = false;
  bool prevails = false;  // More control nodes read it than this log, or as many and a lower one.
};

std::optional<RivalLog> rival_log(const HallView& view, const Catalog& catalog, NodeId self);

}  // namespace trainline
