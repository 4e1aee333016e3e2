#pragma once

#include <functional>
#include <optional>
#include <span>
#include <stdexcept>

#include "processing/codec/chunk_decoder.h"
#include "processing/piece.h"
#include "processing/plain/plain_values.h"

namespace trainline {

// Some frames of some modules of one train. A module's slot is its place among those.
struct TrainPieces {
  std::size_t modules = 0;
  std::span<const std::uint32_t> positions;
  std::size_t frame_words = 0;  // As stored.
  // May block, and is called from several threads. It gives an empty piece for a module that the
  // train lacks, and nothing for a damaged one.
  std::function<std::optional<Bytes>(std::size_t slot)> piece;
  std::span<const std::uint32_t> offsets;  // Chunk::train of its frames, by slot. None means 0.
};

struct DamagedPiece : std::runtime_error {
  explicit DamagedPiece(std::size_t its_slot)
      : std::runtime_error("a piece cannot be decoded"), slot(its_slot) {}
  std::size_t slot;
};

template <class Pixel>
using PutFrame = std::function<void(std::size_t slot, const Chunk&, Planes, std::span<Pixel>)>;

// Has `put` fill `out`, which has each frame's modules in turn, on up to `threads` threads. A
// module that the train lacks is NaN, or 0 in integers. For uint16 and float. Throws DamagedPiece.
template <class Pixel>
void decode_train(const TrainPieces& train, std::span<Pixel> out, unsigned threads,
                  const PutFrame<Pixel>& put);

// The same for plain frames, in their own type. A module that the train lacks has `no_value`.
void decode_plain_train(const TrainPieces& train, const Shape& shape, std::span<std::byte> out,
                        unsigned threads);
// As PlainValues::render gives them.
void render_plain_train(const TrainPieces& train, const PlainValues& values, std::span<float> out,
                        unsigned threads);

}  // namespace trainline
