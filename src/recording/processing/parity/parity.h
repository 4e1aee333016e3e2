#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/bytes.h"

namespace trainline {

// Reed-Solomon over a train's pieces, one a module. Each piece counts as padded with zeros to the
// longest, so a missing module is an empty piece. A row does not depend on how many rows there are.
//
// Each row of a single piece may instead be a plain copy, which takes no work. Its attempt then
// says so (PieceInfo::parity_is_copy). Releases up to 0.6.0 multiplied a single piece too.

std::vector<Bytes> make_parity(std::span<const Bytes> pieces, std::span<const unsigned> rows,
                               bool is_copy, Bytes::Use use = Bytes::Use::memory);

// Makes only the bytes from `from` up to `to` of each row, in their place in `outputs`. Pieces may
// still grow beyond `to`.
void make_parity_stretch(std::span<const Bytes> pieces, std::span<const unsigned> rows,
                         std::span<const Bytes> outputs, std::size_t from, std::size_t to);

// Fills in each piece that is empty but has a size in `sizes`, from the others and from `parity`
// (by row). False if there are too few rows, or if their lengths do not fit.
bool rebuild_pieces(std::span<Bytes> pieces, std::span<const std::uint32_t> sizes,
                    const std::map<unsigned, Bytes>& parity, bool is_copy);

}  // namespace trainline
