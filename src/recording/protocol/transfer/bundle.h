#pragma once

#include <span>
#include <vector>

#include "catalog/keys.h"

namespace trainline {

// A transfer costs much the same whatever its size. So small pieces of one file can be asked for
// together, and then travel as one piece, a bundle, under the first one's key.

inline constexpr std::size_t kMostBundledPieces = 256;
inline constexpr std::size_t kLargestBundledPiece = 16 << 10;

// Leaves out pieces that are too large.
Piece bundle(const PieceKey& key, std::span<const Piece> pieces);
// Those that pass their checksums.
std::vector<Piece> unbundle(const Piece& bundle);

}  // namespace trainline
