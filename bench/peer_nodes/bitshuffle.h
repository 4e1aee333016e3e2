#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "peer.h"

namespace trainline::peer {

// Chunks of HDF5 filter 32008, from the bitshuffle library inside that filter's plugin.
class Bitshuffle {
 public:
  static constexpr int kFilter = 32008;

  explicit Bitshuffle(const Setup& setup);

  [[nodiscard]] std::size_t max_chunk_bytes() const;
  std::size_t encode(const std::uint16_t* frame, std::byte* chunk) const;
  bool decode(std::span<const std::byte> chunk, std::uint16_t* frame) const;

 private:
  using Coder = std::int64_t(const void* in, void* out, std::size_t count, std::size_t width,
                             std::size_t block);
  using Bound = std::size_t(std::size_t count, std::size_t width, std::size_t block);

  std::size_t pixels_;
  std::size_t block_pixels_;
  Coder* compress_;
  Coder* decompress_;
  Bound* bound_;
};

}  // namespace trainline::peer
