#include "bitshuffle.h"

#include <dlfcn.h>

#include <boost/endian/conversion.hpp>
#include <stdexcept>

#include "base/check.h"

namespace trainline::peer {
namespace {

constexpr std::size_t kHeaderBytes = 12;  // The frame's size and the block's, big-endian.

// The plugin has stand-ins for libhdf5's functions, so it cannot simply be linked.
template <class Function>
Function* find(const Setup& setup, const char* name) {
  void* library = dlopen(setup.bitshuffle_library.c_str(), RTLD_LAZY | RTLD_LOCAL);
  void* function = library != nullptr ? dlsym(library, name) : nullptr;
  if (function == nullptr) throw std::runtime_error(dlerror());
  return reinterpret_cast<Function*>(function);
}

}  // namespace

Bitshuffle::Bitshuffle(const Setup& setup)
    : pixels_(setup.shape().frame_pixels()),
      block_pixels_(setup.block_pixels),
      compress_(find<Coder>(setup, "bshuf_compress_lz4")),
      decompress_(find<Coder>(setup, "bshuf_decompress_lz4")),
      bound_(find<Bound>(setup, "bshuf_compress_lz4_bound")) {}

std::size_t Bitshuffle::max_chunk_bytes() const {
  return kHeaderBytes + bound_(pixels_, 2, block_pixels_);
}

std::size_t Bitshuffle::encode(const std::uint16_t* frame, std::byte* chunk) const {
  auto* header = reinterpret_cast<unsigned char*>(chunk);
  boost::endian::store_big_u64(header, 2 * pixels_);
  boost::endian::store_big_u32(header + 8, 2 * block_pixels_);
  const std::int64_t size = compress_(frame, chunk + kHeaderBytes, pixels_, 2, block_pixels_);
  check(size > 0, "bitshuffle accepts the frame");
  return kHeaderBytes + size;
}

bool Bitshuffle::decode(std::span<const std::byte> chunk, std::uint16_t* frame) const {
  const auto body = chunk.subspan(kHeaderBytes);
  return decompress_(body.data(), frame, pixels_, 2, block_pixels_) == std::ssize(body);
}

}  // namespace trainline::peer
