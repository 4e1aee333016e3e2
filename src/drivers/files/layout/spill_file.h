#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "base/descriptor.h"

namespace trainline {

// Keeps what a run's tables need until they are written, since it may not fit in memory.
// For one thread at a time. Failures of the disk throw std::runtime_error.
class SpillFile {
 public:
  struct Place {
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
    std::uint32_t crc = 0;
  };

  // It never waits for the disk.
  Place add(std::span<const std::byte> bytes);
  void copy(const Place& place, std::byte* to) const;

  [[nodiscard]] bool wants_flush() const;
  // Moves what it has in memory to a file with no name, on the disk of `folder`.
  void flush(const std::filesystem::path& folder);
  void clear();

 private:
  std::optional<Descriptor> file_;
  std::uint64_t in_file_ = 0;  // So many bytes come before those in memory.
  std::vector<std::byte> in_memory_;
};

}  // namespace trainline
