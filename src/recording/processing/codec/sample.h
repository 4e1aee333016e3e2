#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace trainline {

// Some of a segment's bytes, taken in short stretches from all over it.
class Sample {
 public:
  static constexpr unsigned kStretch = 16;
  static constexpr unsigned kQuickSize = 512;  // At most, for the choice that each segment needs.
  static constexpr unsigned kFullSize = 2048;  // At most, for making a code.

  using Counts = std::array<std::uint16_t, 256>;

  // Where the `nth` stretch of a sample of `size` bytes begins, in a segment. Each lies in its own
  // share of that, at a place that wanders over the columns. Each `turn` looks at the bytes that
  // follow those of the turn before.
  class Places {
   public:
    Places(std::size_t segment_bytes, std::size_t size, std::size_t turn)
        : share_(segment_bytes / size), turn_(turn % share_) {}

    std::size_t operator[](std::size_t nth) const {
      const std::size_t place =
          turn_ + ((static_cast<std::uint32_t>(nth * 0x9E3779B9) * share_) >> 32U);
      return (nth * share_ + (place < share_ ? place : place - share_)) * kStretch;
    }

   private:
    std::size_t share_, turn_;
  };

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
