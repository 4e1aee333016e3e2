#pragma once

#include <map>
#include <vector>

#include "catalog/run.h"

namespace trainline {

// Which storage node keeps each piece of one train. No node has more pieces than there are parity
// rows, so any one node can be lost.
struct Layout {
  std::vector<unsigned> modules;  // The same for every train.
  std::vector<unsigned> parity;   // By row. Empty on a single node, or without redundancy.

  // The parts, of a train with these modules, and their nodes.
  [[nodiscard]] std::map<Part, unsigned> parts(ModuleSet present) const;
  bool operator==(const Layout&) const = default;
};

// How many rows of parity a train has on this many nodes.
unsigned parity_rows(const RunSettings& run, unsigned nodes);

// Taking a node out of `nodes` moves few pieces but its own. They may include nodes that were added
// after the run began.
Layout lay_out(const RunSettings& run, StorageSet nodes, TrainId train);

// The nodes that keep a module's constants: the one that has its files, and one more.
StorageSet constants_holders(const RunSettings& run, StorageSet nodes, unsigned module);

// The fewest nodes that can keep a train as the run demands.
unsigned fewest_nodes(const RunSettings& run);

// Where copies of a train's pieces are known to be.
using Copies = std::map<Part, StorageSet>;
bool can_rebuild(ModuleSet present, const Copies& copies, StorageSet without = {});
bool survives_any_node(ModuleSet present, const Copies& copies);

}  // namespace trainline
