#include "processing/plain/source_piece.h"

#include <algorithm>

#include "processing/plain/plain_codec.h"

namespace trainline {

Bytes encode_arrays(const SourceSpec& source, std::span<const std::span<const std::byte>> arrays) {
  std::vector<Bytes> deflated;
  std::vector chunks(arrays.begin(), arrays.end());
  for (std::size_t at = 0; at < chunks.size(); ++at) {
    const ArraySpec& spec = source.arrays.at(at);
    if (!spec.is_deflated) continue;
    chunks[at] = deflated.emplace_back(deflate_elements(arrays[at], bytes_of(spec.type))).span();
  }
  return piece_of_arrays(chunks);
}

std::optional<std::vector<Bytes>> decode_arrays(const SourceSpec& source, const Bytes& piece,
                                                const PieceIndex& index, std::uint32_t offset) {
  const auto chunks = std::ranges::equal_range(index.chunks, offset, {}, &Chunk::train);
  if (chunks.size() != source.arrays.size()) return std::nullopt;
  std::vector<Bytes> arrays;
  for (const Chunk& chunk : chunks) {
    const ArraySpec& spec = source.arrays[arrays.size()];
    const Bytes stored = piece.slice(chunk.offset, chunk.size);
    const Bytes& array =
        arrays.emplace_back(spec.is_deflated ? Bytes::allocate(spec.row_bytes()) : stored);
    if (spec.is_deflated && !inflate_elements(stored.span(), bytes_of(spec.type), array.span())) {
      return std::nullopt;
    }
  }
  return arrays;
}

}  // namespace trainline
