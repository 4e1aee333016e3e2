#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "files/store/seal.h"
#include "salvage/found_runs.h"

namespace trainline {

// The pieces of one run in all its folders, open or sealed, listed or not. It only reads.
class StoredPieces {
 public:
  // Goes by the files' names. It knows of no piece until its range has been checked.
  StoredPieces(const FoundRun& run, std::vector<std::string>& problems);

  // Rising, without that of the constants.
  [[nodiscard]] std::vector<RangeKey> ranges() const;
  // Any one sealed HDF5 file of the range, of another module than these.
  [[nodiscard]] std::optional<std::pair<std::filesystem::path, Seal>> hdf5_file(
      RangeKey range, ModuleSet but = {}) const;
  // Reads every byte of the range's files, unless it has done so. Damaged pieces are left out.
  void check(RangeKey range);
  // Those that the checked pieces name.
  [[nodiscard]] const Pulses& pulses() const { return pulses_; }

  // These two are thread-safe. A ledger may be there in several versions, under one key.
  std::vector<PieceInfo> list(RangeKey range);
  std::optional<Piece> read(const PieceKey& key, std::optional<Digest> digest = std::nullopt);

 private:
  struct File {
    std::filesystem::path path;
    bool is_checked = false;
    // None if its seal lists just these, so that a long run's index need not fit in memory.
    std::optional<std::vector<Seal::Entry>> intact{std::in_place};
  };
  struct Place {
    const File* file = nullptr;
    Seal::Entry entry;
  };
  using Index = std::multimap<PieceKey, Place>;

  void check(FileKey key, File& file);
  std::shared_ptr<const Index> index_of(FileKey key);

  std::optional<RunLabel> label_;
  std::map<FileKey, std::vector<File>> files_;

  std::mutex mutex_;  // Guards the rest.
  std::vector<std::string>& problems_;
  Pulses pulses_;
  std::map<FileKey, std::shared_ptr<const Index>> indexes_;
};

}  // namespace trainline
