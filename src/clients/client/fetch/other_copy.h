#pragma once

#include <span>
#include <string>

#include "catalog/run.h"
#include "config/config.h"

namespace trainline {

struct OtherCopy {
  bool is_proved = false;  // This machine has just read every byte of a whole export.
  std::string text;        // A sentence about it, for whoever is about to delete the run.
};

// Looks at all of the run's complete exports, and for a freed run in the archive. Runs must be
// deleted when the archive hangs, or is too large to read, so it gives up in time.
OtherCopy find_other_copy(const Run& run, std::span<const Run> tracks,
                          const ArchiveConfig& archive);

}  // namespace trainline
