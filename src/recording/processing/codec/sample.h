#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace trainline {

// Some of a plane's bytes, taken in short stretches from all over it.
class Sample {
 public:
  static constexpr unsigned kStretch = 16;
  static constexpr unsigned kQuickSize = 512;  // At most, for the choice that each frame needs.
  static constexpr unsigned kFullSize = 2048;  // At most, for making a code.

  using Counts = std::array<std::uint16_t, 256>;

  // `bytes` are whole stretches.
  explicit Sample(std::span<const std::uint8_t> bytes) : bytes_(bytes) {}

  [[nodiscard]] unsigned size() const { return bytes_.size(); }
  // How many bytes differ from the one before, in the same stretch.
  [[nodiscard]] unsigned changes() const;
  [[nodiscard]] unsigned count(std::uint8_t value) const;
  [[nodiscard]] Counts counts() const;

 private:
  std::span<const std::uint8_t> bytes_;
};

}  // namespace trainline
