#pragma once

#include <map>
#include <vector>

#include "v4/places.h"
#include "v4/run.h"

// Machines are as the given settings list them. See protocol/survey/present_rule.h for which to
// give.
namespace trainline::v4 {

// These nodes in groups, any one of which may be lost: by machine if the run counts machines and
// they are on several, and otherwise one by one.
std::vector<StorageSet> failure_groups(const RunSettings& run, StorageSet nodes);
// Whether the run counts them all as one machine.
bool is_one_machine(const RunSettings& run, StorageSet nodes);
// Whether the run counts machines, and these nodes are on several.
bool spans_machines(const RunSettings& run, StorageSet nodes);
// Whether `fewer` can keep a train through the same kind of loss as `all` can.
bool can_stand_for(const RunSettings& run, StorageSet fewer, StorageSet all);

// The settings by which this placement lays the run's pieces out. They are the same on every node.
RunSettings rule_of(const Run& run, const Placement& placement);
// Whether that layout allows for each of the failure groups that `rule` makes of its nodes.
bool is_laid_out_for(const RunSettings& rule, const Run& run, const Placement& placement);

// How many rows of parity a train needs at least on this many failure groups, or on these nodes.
unsigned parity_rows(const RunSettings& run, unsigned groups);
unsigned parity_rows(const RunSettings& run, StorageSet nodes);

// The layout of a run that has no table, in which module m goes to node `m % run.storage`. Taking a
// node out of `nodes` moves few pieces but its own. They may include nodes that were added after
// the run began. Stored: releases up to 0.2.0 placed every range this way.
Layout lay_out(const RunSettings& run, StorageSet nodes, TrainId train);

// The layout on `nodes` that moves the fewest pieces of `wanted`, with more parity if that is what
// it takes. Pieces that must move go to `takers` as far as those have places.
Layout fit_to(const RunSettings& run, Layout wanted, StorageSet nodes, StorageSet takers,
              TrainId train);

// Where the train's pieces were when it was saved. A guess if its verdict does not say.
Layout landed_layout(const RunSettings& run, const Verdict& verdict);

// Where the placement of its range keeps the pieces of a saved train.
Layout layout_in(const Run& run, const Placement& placement, const Verdict& verdict);

// The nodes that keep a module's constants: its usual one, and one of another group.
StorageSet constants_holders(const RunSettings& run, StorageSet nodes, unsigned module);

// The fewest nodes that can keep a train as the run demands.
unsigned fewest_nodes(const RunSettings& run);

// Where copies of a train's pieces are known to be.
using Copies = std::map<Part, StorageSet>;
bool can_rebuild(ModuleSet present, const Copies& copies, StorageSet without = {});
StorageSet holders_of(const Copies& copies);
bool survives_any_node(ModuleSet present, const Copies& copies);
// The same for the failure groups of the nodes that have them.
bool survives_any_group(const RunSettings& run, ModuleSet present, const Copies& copies);

}  // namespace trainline::v4
