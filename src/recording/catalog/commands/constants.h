#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "catalog/run.h"

namespace trainline {

struct RecordConstants {
  RunId run{};
  std::uint32_t module = 0;
  ModuleConstants constants;
};

// Puts a dark run's constants in use. Takes effect only as the next choice, and if they are usable.
struct UseConstants {
  RunId run{};
  std::uint32_t choice = 0;
};

// Adds a dark run without trains, for constants that a client is about to send to storage nodes.
struct BeginImport {
  std::uint64_t request = 0;
  RunSettings settings;
  TrainId now{};
  std::vector<Digest> constants;         // By module.
  std::vector<ModuleConstants> records;  // The same, but for their digests. 0.2.0 gave none.
};

// Storage nodes have those constants. They are now placed, like those of any dark run.
// Refused if those that they renew are no longer in use, or are being renewed by another.
struct FinishImport {
  RunId run{};
  std::optional<RunId> renewed;  // 0 if none were in use. 0.2.0 did not say.
};

}  // namespace trainline
