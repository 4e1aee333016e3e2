#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/gain_mode.h"
#include "base/pulses.h"
#include "base/shape.h"
#include "processing/codec/chunk.h"

namespace trainline {

// A piece is one module's frames of one train or block: HDF5 chunks (shuffle, then deflate), one a
// frame and back to back, followed by an index of them. The index is part of the piece, so parity
// covers it. An annex may lie between the two (spots/frame_notes.h).

struct Chunk {
  std::uint32_t offset = 0;  // In the piece.
  std::uint32_t size = 0;
  std::uint32_t position = 0;               // Of the frame in its train.
  std::optional<std::uint16_t> named_cell;  // The storage cell, if the detector named it.
  GainMode mode;
  std::optional<Pulse> pulse;  // If the run has pulses of its own.
  std::uint32_t train = 0;     // Its train's offset, in the piece of a block (catalog/block.h).

  [[nodiscard]] unsigned pulse_id() const { return pulse ? pulse->id : position; }
  [[nodiscard]] unsigned cell() const {
    if (named_cell) return *named_cell;
    return pulse ? pulse->cell : position;
  }
  // Of the offsets and the bad cells that apply to it.
  [[nodiscard]] unsigned row() const { return pulse ? pulse->row : position; }
};

struct PieceIndex {
  std::uint32_t constants_crc = 0;  // Of the constants that were applied; 0 for raw data.
  std::vector<Chunk> chunks;
  std::uint32_t annex_bytes = 0;

  [[nodiscard]] Bytes annex_in(const Bytes& piece) const {
    return piece.slice(chunks.empty() ? 0 : chunks.back().offset + chunks.back().size, annex_bytes);
  }
};

// No piece of this shape is larger, whatever its pixels.
std::size_t max_piece_bytes(const Shape& shape, std::size_t trains = 1);
// The index lies within this many bytes of a piece's end.
std::size_t max_index_bytes(const Shape& shape, std::size_t trains = 1);

// `tail` is the end of a piece of `piece_bytes`. Nothing if it holds no valid index.
std::optional<PieceIndex> read_piece_index(std::span<const std::byte> tail,
                                           std::size_t piece_bytes);

// The length of a piece that has been padded with zeros. Nothing if it does not end in an index.
std::optional<std::size_t> unpadded_bytes(std::span<const std::byte> padded);

// A source's piece, whose chunks are one train's arrays, as they are and in the source's order.
Bytes piece_of_arrays(std::span<const std::span<const std::byte>> arrays);

// The piece of a block, from those of its trains.
Bytes join_pieces(std::span<const Bytes> trains);

// The bytes that end a piece.
Bytes encode_index(const PieceIndex& index);

// A new piece of only the frames at these rising positions, from one that has every position.
// `index` becomes the new piece's.
Bytes cut_piece(const Bytes& piece, PieceIndex& index, std::span<const std::uint32_t> positions,
                std::string_view annex = {});

// A new piece with the frames of the train at this offset of a block, as if it had travelled
// singly.
Bytes piece_of_train(const Bytes& block, const PieceIndex& index, std::uint32_t offset);

// Compresses and checksums one frame after another. A front-end uses module/module_encoder.h.
class PieceWriter {
 public:
  // `constants` are the module's (see constants.h), or empty to keep the frames as they are given.
  PieceWriter(const Shape& shape, Bytes constants, std::uint32_t constants_crc, Pulses pulses = {});

  // Takes the train's next frame, at any alignment.
  void add_frame(std::span<const std::byte> frame);
  // The last frame came from this storage cell.
  void name_cell(std::uint16_t cell) { index_.chunks.back().named_cell = cell; }
  // Appends the index.
  void finish();
  // Makes a finished piece anew, of only the frames at these rising positions.
  void keep_only(std::span<const std::uint32_t> positions, std::string_view annex = {});

  // The piece so far. Bytes that have been returned never change or move.
  [[nodiscard]] Bytes bytes() const { return buffer_.slice(0, size_); }
  [[nodiscard]] std::uint32_t crc() const { return crc_; }
  [[nodiscard]] unsigned frames() const { return index_.chunks.size(); }
  [[nodiscard]] std::span<const Chunk> chunks() const { return index_.chunks; }

 private:
  void append(std::size_t size);

  Shape shape_;
  Bytes constants_;
  Pulses pulses_;
  ChunkEncoder encoder_;
  Bytes buffer_;
  std::size_t size_ = 0;
  std::uint32_t crc_ = 0;
  PieceIndex index_;
  bool finished_ = false;
};

}  // namespace trainline
