#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

namespace trainline {

enum class Processing : std::uint8_t { raw, offset, photons };
enum class Keep : std::uint8_t { all, hits, spots, none };

// A pixel with gain stages lowers its gain when it gets much light, and tells which gain it used.
// Stored: add only at the end.
enum class GainStages : std::uint8_t {
  none,
  jungfrau,  // The top two bits of a pixel's value are its stage.
  agipd,     // A frame has a second plane, whose values tell the stage by their level.
};

// All are little-endian. Stored: add only at the end.
enum class PixelType : std::uint8_t { uint16, uint8, int16, uint32, int32, float32 };

constexpr std::size_t bytes_of(PixelType type) {
  return type == PixelType::uint8 ? 1 : type >= PixelType::uint32 ? 4 : 2;
}

// How each frame is stored. Likewise stored.
enum class Compression : std::uint8_t {
  deflate,  // HDF5's shuffle and deflate filters.
  bslz4,    // Its filter 32008: bitshuffle and LZ4.
};

// 0 for the main detector. A further one's follows from its name, so that its constants and its
// tuning stay its own when the configuration's order changes.
enum class DetectorId : std::uint32_t {};

// The size and kind of a detector's frames.
struct Shape {
  std::uint32_t modules = 16;
  std::uint32_t frames = 352;  // In one train.
  std::uint32_t rows = 512;
  std::uint32_t cols = 128;
  GainStages gain_stages = GainStages::none;
  PixelType pixel = PixelType::uint16;
  bool counts_photons = false;  // The values are photons already.
  Compression compression = Compression::deflate;
  DetectorId detector{};  // So two detectors never have equal shapes, and share no constants.

  // Only such frames have dark runs and corrections. Others are stored as they come.
  [[nodiscard]] bool takes_constants() const {
    return pixel == PixelType::uint16 && !counts_photons && compression == Compression::deflate;
  }
  [[nodiscard]] unsigned stages() const { return gain_stages == GainStages::none ? 1 : 3; }
  [[nodiscard]] unsigned planes() const { return gain_stages == GainStages::agipd ? 2 : 1; }
  [[nodiscard]] std::size_t frame_pixels() const { return std::size_t{rows} * cols; }
  [[nodiscard]] std::size_t frame_words() const { return frame_pixels() * planes(); }
  [[nodiscard]] std::size_t frame_bytes() const { return frame_words() * bytes_of(pixel); }
  [[nodiscard]] std::size_t fragment_bytes() const { return frame_bytes() * frames; }
  [[nodiscard]] std::size_t train_bytes() const { return fragment_bytes() * modules; }
  // Photon counts have neither stages nor a second plane.
  [[nodiscard]] Shape as_stored(Processing processing) const {
    return processing == Processing::photons ? Shape{modules, frames, rows, cols} : *this;
  }
  auto operator<=>(const Shape&) const = default;
};

inline constexpr std::uint32_t kMostTrainsPerFile = 16384;
inline constexpr std::uint32_t kMostBlockTrains = 4096;

// Stands for a bad pixel in a corrected frame.
inline constexpr std::int16_t kMaskedPixel = -32768;
// Stands for a pixel whose photons could not be counted, because it saturated.
inline constexpr std::uint16_t kUnknownCount = 65535;

}  // namespace trainline
