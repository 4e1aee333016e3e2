#pragma once

#include <hdf5.h>

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "catalog/run.h"

namespace trainline {

// A JUNGFRAU module's frames under a second source, in the form that EXtra-data's class JUNGFRAU
// takes: one entry for each train, with a place for each of its frames. Its pixels are virtual
// datasets over the group `image` of the same file, so they take no room.
class JungfrauSource {
 public:
  // `counts` are the frames of each of `trains`. `positions` and `cells` are those of each frame.
  JungfrauSource(const RunSettings& run, unsigned module, std::span<const std::uint64_t> trains,
                 std::span<const std::uint64_t> counts, std::span<const std::uint64_t> positions,
                 std::span<const std::uint16_t> cells);

  // These three are as in ExdfSource.
  std::string name;
  std::vector<std::uint64_t> first, count;

  // Once `image` is written, with its marks. The caller holds hdf5::lock().
  void write(hid_t file) const;

 private:
  // Frames that follow each other within one entry. HDF5 would read a mapping of several entries
  // pixel by pixel, because its two sides differ in shape.
  struct Stretch {
    hsize_t frame = 0, entry = 0, position = 0, positions = 1;
  };
  void write_view(hid_t data, const char* key, const char* image_key, hid_t type,
                  double fill) const;

  const RunSettings& run_;
  unsigned module_;
  hsize_t frames_;
  std::vector<std::uint64_t> trains_;  // By entry.
  std::vector<std::uint8_t> cells_;    // By entry and position.
  std::vector<Stretch> stretches_;
};

}  // namespace trainline
