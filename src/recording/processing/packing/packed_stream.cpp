#include "processing/packing/packed_stream.h"

#include <algorithm>
#include <bit>

#include "base/stream_copy.h"

namespace trainline {
namespace {

// Half of a stream's last page is wasted on average, and each page is sent in a call of its own.
constexpr std::size_t kPagesInLargestStream = 8;
constexpr std::size_t kSmallestPage = 64 << 10;  // One packed image of the default size.
constexpr std::size_t kLargestPage = 2 << 20;

}  // namespace

std::size_t PackedStream::page_bytes_for(std::size_t most_bytes) {
  return std::min(most_bytes, std::clamp(std::bit_floor(most_bytes / kPagesInLargestStream),
                                         kSmallestPage, kLargestPage));
}

void PackedStream::append(std::span<const std::byte> bytes) {
  check(size_ + bytes.size() <= most_bytes_, "a stream stays within its limit");
  while (!bytes.empty()) {
    if (size_ == footprint()) {
      pages_.push_back(Bytes::allocate(std::min(page_bytes_, most_bytes_ - size_), kPageUse));
    }
    const std::size_t size = std::min(bytes.size(), footprint() - size_);
    stream_copy(bytes.first(size), pages_.back().data() + size_ % page_bytes_);
    size_ += size;
    bytes = bytes.subspan(size);
  }
}

Bytes PackedStream::copy(std::size_t offset, std::size_t size) const {
  Bytes bytes = Bytes::allocate(size);
  for (std::size_t done = 0; done < size;) {
    const Bytes part = slice(offset + done, size - done);
    std::ranges::copy(part.span(), bytes.data() + done);
    done += part.size();
  }
  return bytes;
}

Bytes PackedStream::slice(std::size_t offset, std::size_t most) const {
  check(offset < size_, "a slice begins inside its stream");
  const std::size_t in_page = offset % page_bytes_;
  return pages_[offset / page_bytes_].slice(
      in_page, std::min({most, page_bytes_ - in_page, size_ - offset}));
}

}  // namespace trainline
