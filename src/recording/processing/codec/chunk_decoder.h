#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/simd.h"

namespace trainline {

struct KnownCode;

// A decoded frame: all its pixels' low bytes, and then all their high bytes.
struct Planes {
  std::span<const std::uint8_t> bytes;

  // Writes the pixels, each plus its offset mod 65536 unless `offsets` is empty.
  void join(std::span<std::uint16_t> pixels, std::span<const std::uint16_t> offsets = {}) const;
  // The same with no offsets, for an array that no cache can hold: it saves reading the old values.
  void join_past_cache(std::span<std::uint16_t> pixels) const;
};

// Decodes many chunks several times faster than decode_chunk. It knows the few kinds of block that
// ChunkEncoder writes, keeps their tables from one chunk to the next, and works on several chunks
// in turn, so that the processor need not wait for each table look-up. Any other chunk goes to
// decode_chunk.
class ChunkDecoder {
 public:
  // Is given a chunk's index. The planes are good until it returns.
  using Take = std::function<void(std::size_t, Planes)>;

  explicit ChunkDecoder(SimdPath path = best_simd_path()) : path_(path) {}

  // Takes each chunk once, in any order. Stops and returns false at one that does not decode to
  // exactly `pixels`.
  bool decode(std::span<const std::span<const std::byte>> chunks, std::size_t pixels,
              const Take& take);

  // How many chunks it has left to decode_chunk.
  [[nodiscard]] std::size_t foreign_chunks() const { return foreign_chunks_; }

 private:
  SimdPath path_;
  std::vector<std::shared_ptr<KnownCode>> codes_;  // The last one used comes first.
  Bytes planes_;
  std::size_t foreign_chunks_ = 0;
};

}  // namespace trainline
