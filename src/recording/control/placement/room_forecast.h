#pragma once

#include <map>
#include <optional>
#include <span>

#include "catalog/catalog.h"
#include "control/hall_view.h"

namespace trainline {

// How much more the storage nodes can record, if their disks fill together. The last trains
// would fit even if they were as large as trains can be.
struct RoomForecast {
  double trains = 0;
  // The fullest node that the run needs, with its room and what each train takes of that.
  NodeId node;
  double room_bytes = 0;
  double bytes_per_train = 0;
};

// A piece's size: as measured in `run` if that is given and has saved trains, and otherwise a
// cautious guess.
double expected_piece_size(const Catalog& catalog, const RunSettings& settings, const Run* run);
// What it takes on disk.
double expected_piece_footprint(const Catalog& catalog, const RunSettings& settings,
                                const Run* run);

// The bytes that each of `nodes` has for new trains. Those on one disk have equal parts of it,
// and of the bytes that it is to have `more`.
std::map<unsigned, double> rooms_of(const Config& config, const HallView& view, StorageSet nodes,
                                    double more = 0);

// How many more trains storage gets before a decision of the coordinator takes effect.
double trains_until_heeded(const HallView& view, const RunSettings& settings);

// For `run`, or for a new run with these settings. Nothing if too few storage nodes have told their
// room.
std::optional<RoomForecast> forecast_room(const Config& config, const Catalog& catalog,
                                          const HallView& view, const RunSettings& settings,
                                          const Run* run = nullptr,
                                          const std::vector<SourceSpec>& new_sources = {},
                                          std::span<const RunSettings> new_detectors = {});

// Whether so many storage nodes are full that trains with these settings cannot be stored.
bool is_storage_full(const HallView& view, const RunSettings& settings);

// What the sources of `run`, or of a new one, add to each of its trains on these nodes together.
double sources_footprint(const Catalog& catalog, const RunSettings& rule, StorageSet nodes,
                         const Run* run, const std::vector<SourceSpec>& new_sources);

}  // namespace trainline
