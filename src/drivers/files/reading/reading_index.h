#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "files/folders/manifest.h"
#include "files/reading/train_places.h"
#include "files/store/seal.h"

namespace trainline {

// Which files of a fetched folder hold which trains, at one moment, and what the folder lacks.
// It throws std::invalid_argument if the folder holds no run, and otherwise runtime_error.
class ReadingIndex {
 public:
  // With a `track`, it is of that source, and not of the detector.
  explicit ReadingIndex(const std::filesystem::path& folder, RunId track = {});

  // The modules' files of some consecutive trains.
  using Files = std::map<unsigned, FileSum>;

  // Throws unless the index is intact, and is that of the file that was fetched.
  [[nodiscard]] Seal seal_of(const FileSum& file) const;

  std::filesystem::path folder;
  std::optional<Manifest> manifest;
  RunId run{};
  ModuleSet modules;
  std::vector<Files> files;
  TrainPlaces trains;             // Each one's place in `files`.
  std::vector<std::string> gaps;  // Each names trains, and why they cannot be read.

 private:
  void read();
  void add_listed(const std::map<std::uint32_t, Files>& present);
  void add_from_tables();  // For a folder that was fetched without frames.
  void note_unlisted(const std::map<std::uint32_t, Files>& present);
  [[nodiscard]] std::vector<TrainId> trains_in(const FileSum& file);
  // False unless the batch has every train of its range, and its files are all there.
  bool add_unopened(const Manifest::Batch& batch, const Files& listed);
  void add(const Files& batch, const std::string& which_trains);

  std::uint64_t trains_per_file_ = 0;  // Once a file has been opened.
};

}  // namespace trainline
