#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "catalog/run.h"

namespace trainline {

// Of the constants that a run applies, or that a dark run gives.
struct ConstantsReport {
  RunId dark_run{};
  bool in_use = false;                  // New runs get them.
  std::string why_unused;               // Empty if they are in use, or were and have been replaced.
  std::vector<std::string> weaknesses;  // Clauses, such as "it has only 2 trains".
  ModuleSet missing;                    // The modules that the dark run lacks.
  std::uint32_t gain_crc = 0;           // Of the gain file's values, or 0 if there was none.
  unsigned stages = 1;
  bool needs_thresholds = false;
  // Each with the modules that have it. Empty for plain offsets, and from releases up to 0.2.0.
  std::vector<std::pair<ConstantsPart, ModuleSet>> parts;
};

struct RunSummary {
  Run run;
  std::optional<ConstantsReport> constants;
  std::string why_gains_misfit;
  std::vector<Run> tracks;
  std::vector<RunSummary> detectors;  // Those of the tracks that are further detectors'.
};

struct FetchOptions {
  bool follow =
      false;  // Go on until the run ends. Otherwise, take the trains that are saved so far.
  std::optional<std::pair<TrainId, TrainId>> trains;  // Both included.
  std::optional<ModuleSet> modules;
  bool as_photons = false;
};

struct FetchReport {
  std::vector<std::filesystem::path> files;   // The modules' files, in order of their names.
  std::vector<std::filesystem::path> tables;  // DA01 and DA02.
  std::optional<std::filesystem::path> offsets;
  std::vector<std::filesystem::path> crystallography;  // The NXmx master, and CrystFEL's geometry.
  std::uint64_t trains = 0;
  std::uint64_t bytes = 0;
  std::uint64_t kept_trains = 0;     // Those that an earlier fetch had left in the folder.
  bool more_to_come = false;         // The run is still recording trains that were asked for.
  std::uint64_t rebuilt_trains = 0;  // Those that needed parity.
  StorageSet silent;                 // Nodes that failed to answer at some time.
  std::vector<std::string> losses;   // What could not be recovered. Those files are not written.
  std::vector<std::string> notes;    // What else the user should know.
  std::map<std::string, std::uint64_t> sources;  // How many trains of each the folder has.
};

struct VerifyReport {
  std::uint64_t trains = 0;  // Saved trains that were checked.
  std::uint64_t bytes = 0;
  std::uint64_t freed_trains = 0;  // Of those, the ones that are only in the archive.
  std::uint64_t unreadable_trains = 0;
  std::uint64_t unprotected_trains = 0;  // Readable, but not after the loss of one more node.
  bool redundancy = false;               // Whether the run was recorded with it.
  Tolerance survives;                    // What all of it was found to survive, up to its aim.
  StorageSet silent;
  std::vector<std::string> problems;  // Empty if all is well.
};

}  // namespace trainline
