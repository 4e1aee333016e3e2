#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "client/reports.h"
#include "client/watcher.h"

namespace trainline {

struct SalvagedRun {
  RunId run{};
  std::filesystem::path folder;
  Tally tally;                           // Of the ledger that the folder gets.
  std::uint64_t unconfirmed_trains = 0;  // They have modules that no verdict calls saved.
  std::uint64_t damaged_trains = 0;      // They lack modules that a verdict calls saved.
  FetchReport fetched;                   // Its losses and notes are also those of the salvage.
  std::string source;                    // Its name, if this is about a track.
};

// Writes each run that these storage folders have to `to`/rNNNN, as a fetch would, and tells
// `on_run` of each. Returns what it could not read, apart from any one run's files.
//
// - It needs no hall. It uses the folders' copies of the catalog, and does without them if need be.
// - It opens what is in the folders only to read.
// - A train gets every module that one attempt can give, whatever its verdict.
std::vector<std::string> salvage(std::span<const std::filesystem::path> folders,
                                 const std::filesystem::path& to, const Watcher& watcher,
                                 const std::function<void(const SalvagedRun&)>& on_run);

}  // namespace trainline
