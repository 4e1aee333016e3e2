#pragma once

#include <map>
#include <optional>

#include "catalog/catalog.h"
#include "control/hall_view.h"

namespace trainline {

// How much more the storage nodes can record.
struct RoomForecast {
  double trains = 0;
  // The node that limits it, with its room and what each train takes of that.
  NodeId node;
  double room_bytes = 0;
  double bytes_per_train = 0;
};

// What one train of a run costs a storage node, in bytes.
struct NodeCost {
  double stored = 0;  // If the run is laid out on the given nodes.
  double taken_over =
      0;  // The part of that which the node would not hold if all nodes were in use.
};

// For each of `nodes`. A train's size is as measured in `run` if that is given and has saved
// trains, and otherwise a cautious guess.
std::map<unsigned, NodeCost> train_costs(const Catalog& catalog, const RunSettings& settings,
                                         const Run* run, StorageSet nodes);

// For `run`, or for a new run with these settings. A run goes on without its fullest nodes if it
// gets further that way. Nothing if too few storage nodes have told their room.
std::optional<RoomForecast> forecast_room(const Config& config, const Catalog& catalog,
                                          const HallView& view, const RunSettings& settings,
                                          const Run* run = nullptr);

// As many of `nodes` as can seal the run's open files even if every piece has to move, or none. It
// leaves nodes out in the forecast's order, so it finds the room that the forecast has kept.
StorageSet nodes_with_room(const Config& config, const Catalog& catalog, const HallView& view,
                           const Run& run, StorageSet nodes);

// Whether so many storage nodes are full that trains with these settings cannot be stored.
bool is_storage_full(const HallView& view, const RunSettings& settings);

}  // namespace trainline
