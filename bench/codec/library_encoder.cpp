#include "library_encoder.h"

#include <isa-l/igzip_lib.h>

#include <cstring>

#include "base/check.h"

namespace trainline {
namespace {

[[gnu::target_clones("avx2", "default")]] void shuffle(const std::byte* __restrict frame,
                                                       const std::uint16_t* __restrict offsets,
                                                       std::size_t count,
                                                       std::uint8_t* __restrict planes) {
  for (std::size_t i = 0; i < count; ++i) {
    std::uint16_t pixel = 0;
    std::memcpy(&pixel, frame + 2 * i, 2);
    if (offsets != nullptr) pixel -= offsets[i];
    planes[i] = pixel & 0xFFU;
    planes[count + i] = pixel >> 8U;
  }
}

}  // namespace

LibraryEncoder::LibraryEncoder() : level_buffer_(ISAL_DEF_LVL1_DEFAULT) {}

std::size_t LibraryEncoder::encode(std::span<const std::byte> frame,
                                   std::span<const std::uint16_t> offsets,
                                   std::span<std::byte> out) {
  planes_.resize(frame.size());
  shuffle(frame.data(), offsets.empty() ? nullptr : offsets.data(), frame.size() / 2,
          planes_.data());
  isal_zstream stream;
  isal_deflate_stateless_init(&stream);
  stream.level = 1;
  stream.level_buf = level_buffer_.data();
  stream.level_buf_size = level_buffer_.size();
  stream.gzip_flag = IGZIP_ZLIB;
  stream.end_of_stream = 1;
  stream.next_in = planes_.data();
  stream.avail_in = frame.size();
  stream.next_out = reinterpret_cast<std::uint8_t*>(out.data());
  stream.avail_out = out.size();
  // ISA-L falls back to stored blocks when the frame does not compress.
  check(isal_deflate_stateless(&stream) == COMP_OK, "stored blocks fit a chunk's room");
  return stream.total_out;
}

}  // namespace trainline
