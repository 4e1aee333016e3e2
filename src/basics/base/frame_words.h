#pragma once

#include <concepts>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

#include "base/check.h"

namespace trainline {

// A view of a frame that lies in one stretch, or in parts, as the packets brought it. It may have
// any alignment.
class FrameWords {
 public:
  static constexpr std::size_t kPartBytes = 8192;  // The last part may have fewer.

  FrameWords() = default;
  template <std::convertible_to<std::span<const std::byte>> Whole>
  FrameWords(const Whole& whole)  // NOLINT(*-explicit-*)
      : whole_(std::span<const std::byte>(whole).data()),
        size_(std::span<const std::byte>(whole).size()) {}
  FrameWords(std::span<const std::byte* const> parts, std::size_t size)
      : parts_(parts.data()), size_(size) {
    check(parts.size() * kPartBytes >= size, "the parts make a frame");
  }

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool is_whole() const { return parts_ == nullptr; }
  [[nodiscard]] std::span<const std::byte> whole() const {
    check(is_whole(), "the frame is in one stretch");
    return {whole_, size_};
  }
  // It can be read up to the next multiple of kPartBytes. `offset` may be the frame's end.
  [[nodiscard]] const std::byte* at(std::size_t offset) const {
    if (is_whole()) return whole_ + offset;
    const std::size_t part = (offset == size_ ? offset - 1 : offset) / kPartBytes;
    return parts_[part] + (offset - part * kPartBytes);
  }
  [[nodiscard]] std::uint16_t word(std::size_t index) const {
    std::uint16_t value = 0;
    std::memcpy(&value, at(2 * index), sizeof value);
    return value;
  }

 private:
  const std::byte* whole_ = nullptr;
  const std::byte* const* parts_ = nullptr;
  std::size_t size_ = 0;
};

}  // namespace trainline
