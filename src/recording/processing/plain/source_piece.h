#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/source_spec.h"
#include "processing/piece.h"

// Between a source's arrays of one train, which are in its order, and their chunks in a piece.
namespace trainline {

Bytes encode_arrays(const SourceSpec& source, std::span<const std::span<const std::byte>> arrays);
// Of the train at this offset of the piece's block. Nothing if the piece does not fit the source.
std::optional<std::vector<Bytes>> decode_arrays(const SourceSpec& source, const Bytes& piece,
                                                const PieceIndex& index, std::uint32_t offset);

}  // namespace trainline
