#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/constants_part.h"
#include "base/shape.h"
#include "processing/piece.h"

namespace trainline {

// The most trains of a dark run that go into one module's constants.
inline constexpr unsigned kMostDarkTrains = 32;

// Fewer frames than this do not show the noise of one cell.
inline constexpr unsigned kLeastFramesForCellNoise = 8;

// Bits of a pixel's mask. A good pixel has none.
inline constexpr std::uint32_t kBadOffset = 1U << 0U;
inline constexpr std::uint32_t kBadNoise = 1U << 1U;
inline constexpr std::uint32_t kNoDark = 1U << 3U;
inline constexpr std::uint32_t kBadGain = 1U << 4U;
inline constexpr std::uint32_t kMaskedByFile = 1U << 5U;
// These two are only in the mask of a frame.
inline constexpr std::uint32_t kBadCell = 1U << 6U;
inline constexpr std::uint32_t kOutOfRange = 1U << 12U;

inline constexpr float kMostGain = 50;
inline bool is_usable_gain(float gain) { return gain > 0 && gain <= kMostGain; }

// Each is (rows, cols), and holds for every frame position.
struct PixelMaps {
  std::span<const float> gain;   // Relative, and 0 for a bad pixel.
  std::span<const float> noise;  // The RMS of the dark frames about their offsets, in ADU.
  std::span<const std::uint32_t> mask;
};

// Constants are the offsets, then the pixel maps, and then perhaps a supplement. This is their size
// without one.
std::size_t constants_bytes(const Shape& shape);

// A supplement begins with its kind. Stored: add only at the end.
enum class Supplement : std::uint32_t {
  // Their number, then position * pixels + pixel for each, rising, and then the ExposureTime.
  bad_cells = 1,
  stage_maps,  // See stage_maps.h.
};
// Empty if the constants have none of this kind.
std::span<const std::byte> supplement_in(const Shape& shape, const Bytes& constants,
                                         Supplement kind);
// Each part of the supplement begins at a multiple of 64 bytes.
Bytes join_constants(const Shape& shape, std::span<const std::uint16_t> offsets,
                     const PixelMaps& maps, std::span<const std::span<const std::byte>> supplement);

struct DarkFrame {
  Chunk chunk;
  Bytes bytes;
};
// Throws on a piece that is malformed, or not raw.
std::vector<DarkFrame> dark_frames_in(const Shape& shape, std::span<const Bytes> pieces);
// That of the last frame.
ExposureTime exposure_of_dark(const Shape& shape, std::span<const Bytes> pieces);

// One module's calibration constants, from its raw pieces of a dark run. The same pieces give the
// same bytes on every machine. With no pieces, the offsets are zero. Throws on a malformed piece.
// `gain` is the module's relative gain, or empty for 1. `cell_noise` is filled if it is given.
Bytes compute_constants(const Shape& shape, std::span<const Bytes> dark_pieces,
                        std::span<const float> gain = {}, CellNoise* cell_noise = nullptr);

// (frames, rows, cols): the dark median of each pixel at each frame position. A median that
// falls between two integers is rounded to the even one.
std::span<const std::uint16_t> offsets_in(const Shape& shape, const Bytes& constants);
PixelMaps pixel_maps_in(const Shape& shape, const Bytes& constants);

// The pixels that are good at other frame positions, but not at this one, as position * pixels +
// pixel. Stage maps mark such pixels in their own way.
std::span<const std::uint32_t> bad_cells_in(const Shape& shape, const Bytes& constants,
                                            unsigned position);
// Of constants without stage maps.
ExposureTime exposure_in(const Shape& shape, const Bytes& constants);
// The mask of one frame: that of the pixel maps, and kBadCell. All pixels have kNoDark if the
// frame's cell or mode has no constants.
std::vector<std::uint32_t> frame_mask_in(const Shape& shape, const Bytes& constants,
                                         unsigned position, unsigned cell, GainMode mode = {});

// False if the dark run had no frames of the module. Its offsets are then 0, and all pixels masked.
bool has_dark_frames(const Shape& shape, const Bytes& constants);
// The noise that nine in ten of the module's pixels stay within, in ADU. NaN if it was imported.
float noise_level_in(const Shape& shape, const Bytes& constants);
float noise_level_of(std::vector<float> noise);
// Of the cells that were `measured`, the quietest and those that are clearly noisier, and of the
// others those that were listed `earlier`. The rest have about the module's noise.
CellNoise noisy_cells_among(CellNoise measured, CellNoise earlier);

}  // namespace trainline
