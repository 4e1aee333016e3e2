#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace trainline {

// A pixel keeps each frame of a train in a memory cell of its own, and one cell can be faulty while
// the others are good. This finds the pixels whose cell is stuck at one value, or far noisier than
// the rest. `sorted` has the cell's dark frames `stride` apart, with each pixel's values rising.
std::vector<std::uint32_t> find_bad_cells(const std::uint16_t* sorted, std::size_t stride,
                                          std::size_t frames, std::size_t pixels);
// The same, from the RMS of each pixel over so many frames.
std::vector<std::uint32_t> find_bad_cells(std::span<const float> noise, std::size_t frames);

}  // namespace trainline
