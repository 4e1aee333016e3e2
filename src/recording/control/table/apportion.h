#pragma once

#include <map>
#include <optional>
#include <vector>

#include "catalog/run.h"

namespace trainline {

// What a storage node can take of a run's next trains.
struct Allowance {
  double weight = 1;  // Nodes get pieces in proportion to it, as far as whole modules allow.
  double most = 0;    // Pieces a train.
  double pace = 1e9;  // More than these it gets only if the others are as hard pressed.
};
using Allowances = std::map<unsigned, Allowance>;  // By node.

// The nodes that can take something, and their failure groups.
StorageSet takers_in(const Allowances& nodes);
std::vector<StorageSet> groups_in(const RunSettings& run, const Allowances& nodes);

// The most pieces of a train that one failure group may have, with this many rows of parity.
unsigned places_with(const RunSettings& run, const Allowances& nodes, unsigned rows);

// The fewest rows of parity with which a train fits, and a group may have `least` of its pieces.
// Nothing if it never fits.
std::optional<unsigned> rows_to_fit(const RunSettings& run, const Allowances& nodes,
                                    unsigned least);

// Where the modules have been going.
struct Incumbents {
  NodeList modules;
  // At the beginning of a range any module may move. Within one, each move begins a new file, so
  // only those move that must, and not to a node that has had them in this range.
  bool may_rotate = false;
  std::vector<StorageSet> former;  // By module.
};

// How much pieces count against a node's pace. An average module's count 1.
struct PieceSizes {
  std::vector<double> modules;
  double parity = 1;

  [[nodiscard]] double of(unsigned module) const { return modules.empty() ? 1 : modules[module]; }
};

// Shares out the modules and `rows` rows of parity, which must fit. Sets nothing else of the table.
StorageTable apportion(const RunSettings& run, const Allowances& nodes, unsigned rows,
                       const Incumbents& incumbents, const PieceSizes& sizes = {});

}  // namespace trainline
