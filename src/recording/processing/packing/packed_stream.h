#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <vector>

#include "base/bytes.h"

namespace trainline {

// The bytes of a packed fragment (packing.h). Its size is not known until its last frame has
// arrived, so it grows a page at a time.
class PackedStream {
 public:
  PackedStream() = default;
  // It will hold at most `most_bytes`, which sets the size of its pages.
  explicit PackedStream(std::size_t most_bytes)
      : most_bytes_(most_bytes), page_bytes_(page_bytes_for(most_bytes)) {}

  static std::size_t page_bytes_for(std::size_t most_bytes);
  // Large pages are then huge pages, which cost less to fill and to send.
  static constexpr Bytes::Use kPageUse = Bytes::Use::direct_io;

  void append(std::span<const std::byte> bytes);

  [[nodiscard]] std::size_t size() const { return size_; }
  // The memory that its pages take.
  [[nodiscard]] std::size_t footprint() const {
    return std::min(pages_.size() * page_bytes_, most_bytes_);
  }
  // The bytes from `offset` on, without a copy. They end after `most` bytes, or earlier where the
  // page or the stream does.
  [[nodiscard]] Bytes slice(std::size_t offset, std::size_t most) const;
  // These bytes in one piece.
  [[nodiscard]] Bytes copy(std::size_t offset, std::size_t size) const;

 private:
  std::size_t most_bytes_ = 0;
  std::size_t page_bytes_ = 0;  // The last page ends with `most_bytes_`.
  std::size_t size_ = 0;
  std::vector<Bytes> pages_;
};

}  // namespace trainline
