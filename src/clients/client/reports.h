#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "catalog/run.h"

namespace trainline {

struct RunSummary {
  Run run;
  // Those that get zero offsets, because the run's dark run (or itself, if dark) lacks them.
  ModuleSet modules_without_dark;
};

struct FetchReport {
  std::vector<std::filesystem::path> files;   // The modules' files, in order of their names.
  std::vector<std::filesystem::path> tables;  // DA01 and DA02.
  std::optional<std::filesystem::path> offsets;
  std::uint64_t trains = 0;
  std::uint64_t bytes = 0;
  std::uint64_t rebuilt_trains = 0;  // Those that needed parity.
  StorageSet silent;                 // Nodes that failed to answer at some time.
  std::vector<std::string> losses;   // What could not be recovered. Those files are not written.
};

struct VerifyReport {
  std::uint64_t trains = 0;  // Saved trains that were checked.
  std::uint64_t bytes = 0;
  std::uint64_t unreadable_trains = 0;
  std::uint64_t unprotected_trains = 0;  // Readable, but not after the loss of one more node.
  bool redundancy = false;               // Whether the run was recorded with it.
  StorageSet silent;
  std::vector<std::string> problems;  // Empty if all is well.
};

}  // namespace trainline
