#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "catalog/run.h"

namespace trainline {

inline constexpr std::uint32_t kNxmxMasked = 1U << 8U;  // NXmx's bit for "masked by the user".

struct ModuleFile {
  using FrameId = std::pair<std::uint64_t, std::uint64_t>;  // Train and pulse.
  std::filesystem::path path;
  FileKey key;
  std::vector<FrameId> frames;  // Rising.
};

// How to take the stored values as measurements.
struct ValueMeaning {
  std::int64_t lowest = 0, highest = 0;  // Of those that can be trusted.
  std::int64_t fill = 0;                 // For a missing module. It is none of those.
  double per_photon = 1;
  std::vector<std::uint32_t> mask;  // (modules, rows, cols): 0 or kNxmxMasked, for all frames.
};

// An NXmx master file, which shows `files` as one array. They must have some frame, and `run` a
// geometry. Returns the path, or throws std::runtime_error.
std::filesystem::path write_nxmx_master(const std::filesystem::path& path, RunId id,
                                        const RunSettings& run, std::span<const ModuleFile> files,
                                        const ValueMeaning& values);

}  // namespace trainline
