#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

namespace trainline {

// The detector's geometry. Pixels are 16 bits wide.
struct Shape {
  std::uint32_t modules = 16;
  std::uint32_t frames = 352;  // In one train.
  std::uint32_t rows = 512;
  std::uint32_t cols = 128;

  [[nodiscard]] std::size_t frame_pixels() const { return std::size_t{rows} * cols; }
  [[nodiscard]] std::size_t frame_bytes() const { return frame_pixels() * 2; }
  [[nodiscard]] std::size_t fragment_bytes() const { return frame_bytes() * frames; }
  [[nodiscard]] std::size_t train_bytes() const { return fragment_bytes() * modules; }
  auto operator<=>(const Shape&) const = default;
};

inline constexpr std::uint32_t kMostTrainsPerFile = 16384;

// Stands for a bad pixel in a corrected frame.
inline constexpr std::int16_t kMaskedPixel = -32768;
// Stands for a pixel whose photons could not be counted, because it saturated.
inline constexpr std::uint16_t kUnknownCount = 65535;

enum class Processing : std::uint8_t { raw, offset, photons };
enum class Keep : std::uint8_t { all, hits };

}  // namespace trainline
