#include "processing/spots/frame_notes.h"

#include <algorithm>
#include <cstring>

#include "base/fields.h"

// An annex is the size of the notes, the notes, and then the originals.
namespace trainline {
namespace {

using NotesSize = std::uint32_t;

bool is_well_formed(const FrameNotes& notes) {
  return (notes.counts.empty() || notes.counts.size() == notes.reasons.size()) &&
         std::ranges::is_sorted(notes.spots, {}, &Spot::position) &&
         (notes.spots.empty() || notes.spots.back().position < notes.reasons.size());
}

}  // namespace

std::size_t most_listed_spots(const Shape& shape) {
  return std::max<std::size_t>(64, shape.frame_pixels() / 128);
}

std::size_t max_annex_bytes(const Shape& shape) {
  return 64 + shape.frames * (sizeof(FrameReason) + 2 * sizeof(std::uint16_t) +
                              most_listed_spots(shape) * sizeof(Spot));
}

std::string make_annex(const FrameNotes& notes, const Bytes& originals) {
  const std::string fields = to_fields(notes);
  const NotesSize size = fields.size();
  return std::string(reinterpret_cast<const char*>(&size), sizeof size)
      .append(fields)
      .append(originals.text());
}

std::optional<Annex> read_annex(const Bytes& piece, const PieceIndex& index) {
  std::string_view rest = index.annex_in(piece).text();
  NotesSize size = 0;
  if (rest.size() < sizeof size) return std::nullopt;
  std::memcpy(&size, rest.data(), sizeof size);
  rest.remove_prefix(sizeof size);
  if (rest.size() < size) return std::nullopt;
  std::optional<FrameNotes> notes = from_fields<FrameNotes>(rest.substr(0, size));
  if (!notes || !is_well_formed(*notes)) return std::nullopt;
  rest.remove_prefix(size);
  if (rest.empty()) return Annex{std::move(*notes)};

  std::optional<PieceIndex> inner = read_piece_index(std::as_bytes(std::span(rest)), rest.size());
  if (!inner) return std::nullopt;
  for (Chunk& chunk : inner->chunks) chunk.offset += rest.data() - piece.text().data();
  return Annex{std::move(*notes), std::move(inner->chunks)};
}

}  // namespace trainline
