#pragma once

#include <filesystem>
#include <optional>

#include "files/store/records.h"
#include "storage/labels.h"

namespace trainline {

// Whose a file is that has one of the possible names of a run's file.
enum class FileOwner : std::uint8_t {
  this_run,
  another_run,
  nobody,  // Nothing in it shows that Trainline wrote it.
  hidden,  // It cannot be read.
};

// Other programs use the same .h5 names, so such a file is the run's only if its bytes say so.
// `run` is the label of its folder.
FileOwner owner_of(const std::filesystem::path& path, FileKey key,
                   const std::optional<RunLabel>& run);

// A file from before labels names no run, but its train IDs give it away.
bool has_trains_of_another(const Log& log, const std::optional<RunLabel>& run);

}  // namespace trainline
