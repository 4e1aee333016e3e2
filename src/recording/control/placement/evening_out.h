#pragma once

#include <map>
#include <optional>

#include "catalog/commands.h"

namespace trainline {

// Nodes that have rebuilt another's share are fuller for it, and that one is emptier when it
// returns. A run needs room on several nodes, so the share is handed back.
struct Imbalance {
  // Of the nodes that have these bytes of room.
  static Imbalance among(const std::map<unsigned, double>& rooms);

  unsigned roomiest = 0;
  StorageSet crowded;      // They have less than half of its room.
  double spare_bytes = 0;  // What it can take before it has only twice the room of the fullest.
  std::map<unsigned, double> rooms;
};

// The next step, if any, by which the roomiest node takes back its share of a settled range. It
// first joins, which gives it its parity and asks no room of the others. Then it takes modules.
// A node that gives one up gets its own parity back first, so it must have room for `share_bytes`.
std::optional<Place> even_out(RangeKey range, const RunSettings& rule, const Placement& placement,
                              const Imbalance& imbalance, double share_bytes = 0);

}  // namespace trainline
