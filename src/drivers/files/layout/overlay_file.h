#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "files/hdf5.h"

namespace trainline {

// The bytes that make a log an HDF5 file.
struct Hdf5Overlay {
  std::vector<std::byte> superblock;  // Goes at the start of the file.
  std::vector<std::byte> metadata;    // Goes at the end of the log.
};

// An HDF5 file, built in memory, whose chunks are bytes that already lie in a log. It works through
// a libhdf5 file driver that hands out those bytes' addresses and drops the writes to them.
// The caller holds hdf5::lock().
class OverlayFile {
 public:
  explicit OverlayFile(std::uint64_t log_end);
  ~OverlayFile();

  [[nodiscard]] hid_t root() const { return file_; }
  // Makes these bytes of the log the chunk at `corner`, with all of the dataset's filters applied.
  // All of one dataset's chunks must be adopted, in order, before the next one's.
  void adopt_chunk(hid_t dataset, std::span<const hsize_t> corner, std::uint64_t offset,
                   std::uint32_t size);
  // Adds bytes to the file, for any number of chunks to adopt. Returns their offset.
  std::uint64_t add_bytes(std::span<const std::byte> bytes);
  // Once every object in the file is closed.
  Hdf5Overlay finish();

  struct Space;

 private:
  std::unique_ptr<Space> space_;
  hdf5::Handle file_;
};

}  // namespace trainline
