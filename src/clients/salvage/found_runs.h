#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "storage/labels.h"

namespace trainline {

// The folders rNNNN of one run, on any nodes and disks.
struct FoundRun {
  RunId id{};
  std::optional<RunLabel> label;  // None from release 0.1.0, unless a copy of the catalog has it.
  std::vector<std::filesystem::path> folders;
  std::uint64_t saved_trains = 0;  // As the furthest copy of its hall's catalog says.
};

// What lies in and under some folders. It only reads.
class FoundRuns {
 public:
  explicit FoundRuns(std::span<const std::filesystem::path> folders);

  // The copies of the catalog that have this run, the furthest first.
  [[nodiscard]] std::vector<const Catalog*> copies_with(const FoundRun& run) const;

  std::vector<FoundRun> runs;         // By number. Of equals, that of the furthest copy is first.
  std::vector<std::string> problems;  // What could not be read.

 private:
  void search(const std::filesystem::path& folder);
  void read_copy(const std::filesystem::path& file);
  void add_run_folder(RunId id, const std::filesystem::path& folder);
  void place_unlabelled();
  void add_saved_runs();

  std::vector<Catalog> copies_;
  std::set<std::filesystem::path> searched_;  // Links can lead in a circle.
};

}  // namespace trainline
