#pragma once

#include <hdf5.h>

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "catalog/keys.h"
#include "catalog/run_labels.h"
#include "catalog/run_settings.h"
#include "files/layout/slab.h"

namespace trainline {

inline constexpr const char* kMetadataName = "userMetadata";  // A run's free keys, as JSON.

// The section for records of what was left out, which EXtra-data shows as `run.auxiliary`.
inline constexpr const char* kReduction = "REDUCTION";

// A source of an EXDF file, and where each train's entries lie in its datasets.
struct ExdfSource {
  std::string root;  // INSTRUMENT, CONTROL or REDUCTION.
  std::string name;
  std::span<const std::uint64_t> first;
  std::span<const std::uint64_t> count;
};

// Of the trains whose time is in their verdict, and not that of the run's beat.
using TriggerTimes = std::map<TrainId, WallTime>;

// Makes a dataset whose `properties` map it onto others of the same file.
void create_view(hid_t group, const char* name, hid_t type, std::span<const hsize_t> extent,
                 hid_t properties);

// Writes the groups METADATA and INDEX, which every EXDF file has. With a `slab`, these are only
// some of its trains.
void write_exdf_index(hid_t file, RangeKey sequence, const RunSettings& run,
                      const RunLabels& labels, const std::vector<std::uint64_t>& trains,
                      const TriggerTimes& times, const std::vector<ExdfSource>& sources,
                      std::optional<Slab> slab = std::nullopt);

}  // namespace trainline
