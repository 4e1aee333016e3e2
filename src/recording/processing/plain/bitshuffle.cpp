#include "processing/plain/bitshuffle.h"

#include <emmintrin.h>
#include <lz4.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <cstring>
#include <vector>

#include "base/check.h"
#include "processing/plain/byte_planes.h"

namespace trainline {
namespace {

using ConstBytes = std::span<const std::byte>;

constexpr std::size_t kHeaderBytes = 12;
constexpr std::size_t kLengthBytes = 4;
constexpr std::size_t kUsualBlockBytes = 8192;

const unsigned char* as_unsigned(const std::byte* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

// Calls `use(packed, first, size)` for each block, which is a multiple of `unit` bytes. Leaves in
// `chunk` what follows them. False if the framing is wrong, or `use` says so.
template <class Use>
bool for_each_block(ConstBytes& chunk, std::size_t unit, std::size_t frame_bytes, Use use) {
  if (chunk.size() < kHeaderBytes) return false;
  const std::size_t block = boost::endian::load_big_u32(as_unsigned(&chunk[8]));
  if (boost::endian::load_big_u64(as_unsigned(chunk.data())) != frame_bytes || block == 0 ||
      block % unit != 0 || block > LZ4_MAX_INPUT_SIZE) {
    return false;
  }
  chunk = chunk.subspan(kHeaderBytes);
  const std::size_t in_blocks = frame_bytes / unit * unit;
  for (std::size_t first = 0; first < in_blocks; first += block) {
    if (chunk.size() < kLengthBytes) return false;
    const std::size_t length = boost::endian::load_big_u32(as_unsigned(chunk.data()));
    chunk = chunk.subspan(kLengthBytes);
    if (length == 0 || length > chunk.size() || length > INT32_MAX ||
        !use(chunk.first(length), first, std::min(block, in_blocks - first))) {
      return false;
    }
    chunk = chunk.subspan(length);
  }
  return chunk.size() == frame_bytes - in_blocks;
}

bool unpack(ConstBytes packed, std::span<std::byte> out) {
  return LZ4_decompress_safe(reinterpret_cast<const char*>(packed.data()),
                             reinterpret_cast<char*>(out.data()), static_cast<int>(packed.size()),
                             static_cast<int>(out.size())) == std::ssize(out);
}

// Each 64-bit lane is a matrix of 8 x 8 bits.
__m128i transpose_bits(__m128i lanes) {
  const auto exchange = [&](int distance, std::int64_t mask) {
    const __m128i differing =
        _mm_and_si128(_mm_xor_si128(lanes, _mm_srli_epi64(lanes, distance)), _mm_set1_epi64x(mask));
    lanes = _mm_xor_si128(_mm_xor_si128(lanes, differing), _mm_slli_epi64(differing, distance));
  };
  exchange(7, 0x00AA00AA00AA00AA);
  exchange(14, 0x0000CCCC0000CCCC);
  exchange(28, 0x00000000F0F0F0F0);
  return lanes;
}

// Of each 8 bytes, bit b of byte k becomes bit k of byte b.
void transpose_bits(std::span<std::byte> bytes) {
  auto* next = reinterpret_cast<__m128i*>(bytes.data());
  for (std::size_t pairs = bytes.size() / sizeof(__m128i); pairs-- > 0; ++next) {
    _mm_storeu_si128(next, transpose_bits(_mm_loadu_si128(next)));
  }
  if (bytes.size() % sizeof(__m128i) != 0) {
    _mm_storel_epi64(next, transpose_bits(_mm_loadl_epi64(next)));
  }
}

// Two buffers of a block's size.
std::pair<std::span<std::byte>, std::span<std::byte>> room_for_block(std::size_t size) {
  thread_local std::vector<std::byte> room;
  room.resize(std::max(room.size(), 2 * size));
  return {std::span(room).first(size), std::span(room).subspan(size, size)};
}

}  // namespace

// LZ4 adds at most a 255th, and 16 bytes to each block.
std::size_t max_bslz4_bytes(std::size_t frame_bytes) {
  return frame_bytes + frame_bytes / 64 + 128;
}

bool is_bslz4(ConstBytes chunk, std::size_t pixel_bytes, std::size_t frame_bytes) {
  return chunk.size() <= max_bslz4_bytes(frame_bytes) &&
         for_each_block(chunk, 8 * pixel_bytes, frame_bytes, [](auto&&...) { return true; });
}

std::size_t encode_bslz4(ConstBytes frame, std::size_t pixel_bytes, std::span<std::byte> out) {
  check(out.size() >= max_bslz4_bytes(frame.size()), "a chunk has room");
  auto* const begin = reinterpret_cast<unsigned char*>(out.data());
  boost::endian::store_big_u64(begin, frame.size());
  boost::endian::store_big_u32(begin + 8, kUsualBlockBytes);
  std::size_t end = kHeaderBytes;
  while (frame.size() >= 8 * pixel_bytes) {
    const std::size_t size =
        std::min(kUsualBlockBytes, frame.size() / (8 * pixel_bytes) * (8 * pixel_bytes));
    const auto [bytes, bits] = room_for_block(size);
    split_into_planes(frame.first(size), pixel_bytes, bytes);
    transpose_bits(bytes);
    const std::size_t plane = size / pixel_bytes;
    for (std::size_t at = 0; at < size; at += plane) {
      split_into_planes(bytes.subspan(at, plane), 8, bits.subspan(at, plane));
    }
    const int length =
        LZ4_compress_default(reinterpret_cast<const char*>(bits.data()),
                             reinterpret_cast<char*>(begin + end + kLengthBytes),
                             static_cast<int>(size), LZ4_compressBound(static_cast<int>(size)));
    boost::endian::store_big_u32(begin + end, length);
    end += kLengthBytes + length;
    frame = frame.subspan(size);
  }
  std::ranges::copy(frame, out.subspan(end).begin());
  return end + frame.size();
}

bool decode_bslz4(ConstBytes chunk, std::size_t pixel_bytes, std::span<std::byte> frame) {
  const auto decode = [&](ConstBytes packed, std::size_t first, std::size_t size) {
    const auto [bits, bytes] = room_for_block(size);
    if (!unpack(packed, bits)) return false;
    const std::size_t plane = size / pixel_bytes;
    for (std::size_t at = 0; at < size; at += plane) {
      join_planes(bits.subspan(at, plane), 8, bytes.subspan(at, plane));
    }
    transpose_bits(bytes);
    join_planes(bytes, pixel_bytes, frame.subspan(first, size));
    return true;
  };
  if (!for_each_block(chunk, 8 * pixel_bytes, frame.size(), decode)) return false;
  std::ranges::copy(chunk, frame.last(chunk.size()).begin());
  return true;
}

bool decode_framed_lz4(ConstBytes chunk, std::span<std::byte> frame) {
  return for_each_block(
      chunk, 1, frame.size(), [&](ConstBytes packed, std::size_t first, std::size_t size) {
        if (packed.size() != size) return unpack(packed, frame.subspan(first, size));
        std::ranges::copy(packed, frame.subspan(first).begin());  // It did not shrink.
        return true;
      });
}

}  // namespace trainline
