#pragma once

#include <map>
#include <vector>

#include "catalog/places.h"
#include "catalog/run.h"

// Failure domains are as the given settings list them. Catalog::rule_for gives the present ones.
namespace trainline {

// What a train that is laid out on these nodes is to survive.
Tolerance tolerance_on(const RunSettings& run, StorageSet nodes);
// The domains of that kind.
std::vector<StorageSet> failure_groups(const RunSettings& run, StorageSet nodes);
// Whether these nodes can keep a train as the run's floor demands.
bool meets_floor(const RunSettings& run, StorageSet nodes);
// Whether `fewer` can, and through the same losses as `all`.
bool can_stand_for(const RunSettings& run, StorageSet fewer, StorageSet all);

// The settings by which this placement lays the run's pieces out. They are the same on every node.
RunSettings rule_of(const Run& run, const Placement& placement);
// Whether that layout survives all that `rule` asks of its nodes.
bool is_laid_out_for(const RunSettings& rule, const Run& run, const Placement& placement);

// How many rows of parity a train needs at least on this many failure groups, or on these nodes.
unsigned parity_rows(const RunSettings& run, unsigned groups);
unsigned parity_rows(const RunSettings& run, StorageSet nodes);

// Blocks take turns at the nodes by this number. It counts the cells, and the trains within one, or
// the blocks of slow triggers would all get the same.
std::uint64_t turn_number(const Run& run, TrainId train);
// The same, for those of the functions below that take an ID.
TrainId turn_id(const Run& run, TrainId train);

// The layout of a run that has no table, in which module m goes to node `m % run.storage`. Taking a
// node out of `nodes` moves few pieces but its own. They may include nodes that were added after
// the run began. Stored: releases up to 0.2.0 placed every range this way.
Layout lay_out(const RunSettings& run, StorageSet nodes, TrainId train);

// The layout on `nodes` that moves the fewest pieces of `wanted`, with more parity if that is what
// it takes. Pieces that must move go to `takers` as far as those have places.
Layout fit_to(const RunSettings& run, Layout wanted, StorageSet nodes, StorageSet takers,
              TrainId train);

// The nodes that the table gives any piece.
StorageSet nodes_of(const StorageTable& table);

// Where the train's pieces were when it was saved. A guess if its verdict does not say.
Layout landed_layout(const RunSettings& run, const Verdict& verdict);

// The node of the one of a module's segments that has this train.
unsigned home_of(const Run& run, const std::vector<Segment>& segments, TrainId train);

// Where the placement of its range keeps the pieces of a saved train.
Layout layout_in(const Run& run, const Placement& placement, const Verdict& verdict);

// The nodes that keep a module's constants: its usual one, and one of another group for each
// loss that is to be survived, and any more that further aims and spare copies take.
StorageSet constants_holders(const RunSettings& run, StorageSet nodes, unsigned module);
// Trains go on being saved after the loss that is aimed for, and cannot wait for the repair of
// their constants. With spare copies, what is left of those after that loss still meets the floor.
RunSettings with_spare_constants(RunSettings rule);
bool has_spare_constants(const Protection& protection);

// Where copies of a train's pieces are known to be.
using Copies = std::map<Part, StorageSet>;
bool can_rebuild(ModuleSet present, const Copies& copies, StorageSet without = {});
StorageSet holders_of(const Copies& copies);
// How many failure domains of this kind the train can lose. -1 if it cannot be read as it is.
int losses_survived(const Protection& protection, Domain kind, ModuleSet present,
                    const Copies& copies);
int losses_survived(const Protection& protection, Domain kind, ModuleSet present,
                    const Layout& layout, StorageSet without = {});

}  // namespace trainline
