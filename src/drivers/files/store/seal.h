#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "files/store/records.h"
#include "storage/shelf.h"

namespace trainline {

class FrameMarks;

// A sealed file is its first page, the log, HDF5 metadata, this index, and a footer that finds the
// index. Every byte is under a checksum or must be zero.
struct Seal {
  using Entry = RecordEntry;

  FileKey key;
  std::vector<Entry> entries;  // In key order.
  std::uint64_t log_end = 0;
  std::uint64_t metadata_end = 0;
  std::uint32_t first_page_crc = 0;
  std::uint32_t metadata_crc = 0;
  std::optional<Processing> processing;  // Only an HDF5 file has it.
  std::string contents;                  // See encode_contents.
  std::uint32_t checksum = 0;            // Of the index as it is stored. Manifests list it.

  [[nodiscard]] Log log() const;
  // The others are of an HDF5 file. It keeps only some of the run's settings.
  [[nodiscard]] FileContents described() const;
  [[nodiscard]] std::string visible_name() const;
  // Also those that lack its module.
  [[nodiscard]] std::vector<TrainId> trains() const { return described().trains; }
  // These two include the frames that are out of step.
  [[nodiscard]] std::vector<PieceStretch> stretches() const;
  [[nodiscard]] std::vector<TrainId> trains_with_frames() const;
  bool operator==(const Seal&) const = default;
};

// Equal for equal contents.
std::string encode_contents(const std::optional<FileContents>& contents);

// Where the log ends once the file has only these records.
std::uint64_t end_of(const Log& log);

// Clears all but the log's records from the file, and adds the rest. Does not sync. Wherever it is
// cut short, those records are intact.
Seal write_seal(DiskFile& file, FileKey key, const Log& log,
                const std::optional<FileContents>& contents,
                const std::optional<RunLabel>& owner = std::nullopt,
                const FrameMarks* marks = nullptr);

// Reads only the footer and the index. Nothing if they are damaged, or belong to another file.
std::optional<Seal> read_seal(const DiskFile& file, FileKey key);

// What is wrong with the file, if anything. `scanned` is its log up to `seal.log_end`.
std::optional<std::string> find_damage(const DiskFile& file, const Seal& seal, const Log& scanned);

}  // namespace trainline
