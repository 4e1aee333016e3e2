#pragma once

#include "salvage/stored_pieces.h"

namespace trainline {

struct DescribedRun {
  Run run;                                           // Only its identity, settings and first train.
  std::map<unsigned, std::uint32_t> constants_crcs;  // Of the modules that have a sealed file.
};

// What a run's sealed files say of it, for when no copy of the catalog has it. They lack its
// labels, geometry and tunings. Throws std::runtime_error if they do not say enough.
DescribedRun run_from_files(const FoundRun& found, StoredPieces& pieces);

}  // namespace trainline
