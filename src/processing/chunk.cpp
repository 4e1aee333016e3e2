#include "processing/chunk.h"

#include <isa-l/igzip_lib.h>

#include <cstring>
#include <vector>

#include "base/check.h"

namespace trainline {
namespace {

constexpr std::size_t kLargestStoredBlock = 65535;
constexpr std::size_t kStoredBlockHeader = 5;
constexpr std::size_t kZlibWrapper = 2 + 4;

std::uint8_t* scratch_planes(std::size_t size) {
  thread_local std::vector<std::uint8_t> planes;
  if (planes.size() < size) planes.resize(size);
  return planes.data();
}

void shuffle(const std::byte* __restrict frame, const std::uint16_t* __restrict offsets,
             std::size_t count, std::uint8_t* __restrict planes) {
  for (std::size_t i = 0; i < count; ++i) {
    std::uint16_t pixel = 0;
    std::memcpy(&pixel, frame + 2 * i, 2);
    if (offsets != nullptr) pixel -= offsets[i];
    planes[i] = pixel & 0xFFU;
    planes[count + i] = pixel >> 8U;
  }
}

void unshuffle(const std::uint8_t* __restrict planes, std::size_t count,
               std::uint16_t* __restrict pixels) {
  for (std::size_t i = 0; i < count; ++i) pixels[i] = planes[i] | planes[count + i] << 8U;
}

}  // namespace

std::size_t max_chunk_bytes(std::size_t pixels) {
  const std::size_t bytes = 2 * pixels;
  return bytes + (bytes / kLargestStoredBlock + 1) * kStoredBlockHeader + kZlibWrapper;
}

std::size_t encode_chunk(std::span<const std::byte> frame, std::span<const std::uint16_t> offsets,
                         std::span<std::byte> out) {
  const std::size_t count = frame.size() / 2;
  check(offsets.empty() || offsets.size() == count, "each pixel has an offset");
  check(out.size() >= max_chunk_bytes(count), "a chunk has room");
  std::uint8_t* planes = scratch_planes(frame.size());
  shuffle(frame.data(), offsets.empty() ? nullptr : offsets.data(), count, planes);

  thread_local std::vector<std::uint8_t> level_buffer(ISAL_DEF_LVL1_DEFAULT);
  isal_zstream stream;
  isal_deflate_stateless_init(&stream);
  stream.level = 1;
  stream.level_buf = level_buffer.data();
  stream.level_buf_size = level_buffer.size();
  stream.gzip_flag = IGZIP_ZLIB;
  stream.end_of_stream = 1;
  stream.next_in = planes;
  stream.avail_in = frame.size();
  stream.next_out = reinterpret_cast<std::uint8_t*>(out.data());
  stream.avail_out = max_chunk_bytes(count);
  // ISA-L falls back to stored blocks when the frame does not compress.
  check(isal_deflate_stateless(&stream) == COMP_OK, "stored blocks fit a chunk's room");
  return stream.total_out;
}

bool decode_chunk(std::span<const std::byte> chunk, std::span<std::uint16_t> pixels) {
  std::uint8_t* planes = scratch_planes(pixels.size_bytes());
  inflate_state state;
  isal_inflate_init(&state);
  state.crc_flag = ISAL_ZLIB;
  state.next_in = reinterpret_cast<std::uint8_t*>(const_cast<std::byte*>(chunk.data()));
  state.avail_in = chunk.size();
  state.next_out = planes;
  state.avail_out = pixels.size_bytes();
  if (isal_inflate_stateless(&state) != ISAL_DECOMP_OK || state.avail_out != 0) return false;
  unshuffle(planes, pixels.size(), pixels.data());
  return true;
}

}  // namespace trainline
