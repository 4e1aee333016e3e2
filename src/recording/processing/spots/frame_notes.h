#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/spots.h"
#include "processing/piece.h"

namespace trainline {

// What was decided on each frame of a train, kept or not, and one module's spots. It is the annex
// of that module's piece, so it is as safe as the frames are, and of the same attempt.
struct FrameNotes {
  std::uint32_t tuning = 0;            // Its revision.
  std::vector<FrameReason> reasons;    // By position.
  std::vector<std::uint16_t> counts;   // Likewise: the spots in all modules, if they were sought.
  std::vector<Spot> spots;             // In the order of their frames.
  std::vector<std::uint16_t> audited;  // Rising positions.
  // The whole detector's I(q), as (frames, bins). Only the train's first module has it, of those
  // that are in step.
  std::vector<float> curves;
};

// So many of the spots in a module's frame are listed.
std::size_t most_listed_spots(const Shape& shape);
// Without originals.
std::size_t max_annex_bytes(const Shape& shape);

// `originals` is a piece of the audited frames as they were read out, or empty.
std::string make_annex(const FrameNotes& notes, const Bytes& originals);

// The annex of a block, from those of its trains, by their offsets. Empty if there are none.
std::string join_annexes(const std::map<std::uint32_t, std::string>& by_train);

struct Annex {
  FrameNotes notes;
  std::vector<Chunk> originals;  // Their offsets are in the whole piece.
};
// By the trains' offsets, so a single train's is at 0. Nothing if the piece has no annex, or a
// malformed one.
std::optional<std::map<std::uint32_t, Annex>> read_annexes(const Bytes& piece,
                                                           const PieceIndex& index);
// That of a single train.
std::optional<Annex> read_annex(const Bytes& piece, const PieceIndex& index);

// FrameNotes::curves, by the offsets of the trains that have some.
std::map<std::uint32_t, std::vector<float>> read_curves(const Bytes& piece);

}  // namespace trainline
