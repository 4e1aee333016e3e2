#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "catalog/run_settings.h"
#include "catalog/scan.h"

namespace trainline {

struct FetchedScan {
  std::string metadata = "{}";  // As JSON.
  std::vector<ListedStep> steps;
};

// What the DA02 files of a fetched folder say now. Throws runtime_error if one is damaged.
FetchedScan read_scan(const std::filesystem::path& folder, RunId run, Processing processing);

// The folder's DA02 files, in the order of their trains. Throws if one is not intact.
std::vector<std::filesystem::path> ledger_files(const std::filesystem::path& folder, RunId run,
                                                Processing processing);

}  // namespace trainline
