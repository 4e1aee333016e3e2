#pragma once

#include <filesystem>
#include <set>

#include "client/fetch/batch_fetch.h"

namespace trainline::exporter {

// The folder of one export. Its calls block and throw, and are for any thread.
class Destination {
 public:
  Destination(const Session& session, RunId run, const Export& copy);

  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
  [[nodiscard]] const Manifest& heading() const { return heading_; }
  [[nodiscard]] bool is_archive() const { return archive_ != ArchiveId{}; }

  // Whether the folder has this run's manifest. Throws if it has another, or if what has been
  // written may be out of sight: the archive's label is gone, or an operator's folder is.
  [[nodiscard]] bool is_open() const;
  void make_folder() const;
  // Call after reading or writing, which meant nothing if another folder has taken the path.
  void require_open() const;
  // Throws if it lists short files, whose trains an export would write a second time.
  void require_whole_ranges(const Manifest& manifest) const;

 private:
  void require_right_place() const;

  std::filesystem::path folder_;
  ArchiveId archive_;
  std::set<std::filesystem::path> archive_dirs_;  // Today's, and the run's earlier ones.
  TrainId first_;
  std::uint64_t range_span_;  // In train IDs.
  Manifest heading_;
  bool has_begun_;
};

// Holds the folder's manifest, which keeps other writers of it out, and brings in the constants.
// Throws FolderIsBusy if another has it.
class Opening {
 public:
  Opening(Session& session, const Destination& destination);

  // True once the constants are there and have been checked.
  bool advance();
  [[nodiscard]] FetchContext& context() { return context_; }

 private:
  FetchContext context_;
  std::unique_ptr<BatchFetch> constants_;
};

// True once it has ended. Throws if anything could not be written.
bool advance_wholly(BatchFetch& fetch);

}  // namespace trainline::exporter
