#include "processing/spots/frame_notes.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/fields.h"

// A train's annex is the size of the notes, the notes, and then the originals. A block's is
// kOfBlock, and then for each train its offset, the size of its annex, and that annex.
namespace trainline {
namespace {

constexpr std::uint32_t kOfBlock = UINT32_MAX;

bool is_well_formed(const FrameNotes& notes) {
  return (notes.counts.empty() || notes.counts.size() == notes.reasons.size()) &&
         std::ranges::is_sorted(notes.spots, {}, &Spot::position) &&
         (notes.spots.empty() || notes.spots.back().position < notes.reasons.size());
}

void append_number(std::string& to, std::uint32_t number) {
  to.append(reinterpret_cast<const char*>(&number), sizeof number);
}

std::optional<std::uint32_t> take_number(std::string_view& rest) {
  std::uint32_t number = 0;
  if (rest.size() < sizeof number) return std::nullopt;
  std::memcpy(&number, rest.data(), sizeof number);
  rest.remove_prefix(sizeof number);
  return number;
}

// Takes a size, and then so many bytes.
std::optional<std::string_view> take_sized(std::string_view& rest) {
  const std::optional<std::uint32_t> size = take_number(rest);
  if (!size || rest.size() < *size) return std::nullopt;
  return std::exchange(rest, rest.substr(*size)).substr(0, *size);
}

std::optional<Annex> read_annex_of_train(const Bytes& piece, std::string_view rest) {
  const std::optional<std::string_view> fields = take_sized(rest);
  std::optional<FrameNotes> notes = fields ? from_fields<FrameNotes>(*fields) : std::nullopt;
  if (!notes || !is_well_formed(*notes)) return std::nullopt;
  if (rest.empty()) return Annex{std::move(*notes)};

  std::optional<PieceIndex> inner = read_piece_index(std::as_bytes(std::span(rest)), rest.size());
  if (!inner) return std::nullopt;
  for (Chunk& chunk : inner->chunks) chunk.offset += rest.data() - piece.text().data();
  return Annex{std::move(*notes), std::move(inner->chunks)};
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
  std::string annex;
  append_number(annex, fields.size());
  return annex.append(fields).append(originals.text());
}

std::string join_annexes(const std::map<std::uint32_t, std::string>& by_train) {
  if (by_train.empty()) return {};
  if (by_train.rbegin()->first == 0) return by_train.at(0);
  std::string all;
  append_number(all, kOfBlock);
  for (const auto& [offset, annex] : by_train) {
    append_number(all, offset);
    append_number(all, annex.size());
    all += annex;
  }
  return all;
}

std::optional<std::map<std::uint32_t, Annex>> read_annexes(const Bytes& piece,
                                                           const PieceIndex& index) {
  std::map<std::uint32_t, Annex> all;
  const auto add = [&](std::optional<std::uint32_t> offset, std::optional<std::string_view> bytes) {
    std::optional<Annex> annex = bytes ? read_annex_of_train(piece, *bytes) : std::nullopt;
    return offset && annex && all.emplace(*offset, std::move(*annex)).second;
  };
  const std::string_view whole = index.annex_in(piece).text();
  std::string_view rest = whole;
  if (take_number(rest) != kOfBlock) return add(0, whole) ? std::optional(all) : std::nullopt;
  do {
    const std::optional<std::uint32_t> offset = take_number(rest);
    if (!add(offset, take_sized(rest))) return std::nullopt;
  } while (!rest.empty());
  return all;
}

std::optional<Annex> read_annex(const Bytes& piece, const PieceIndex& index) {
  return read_annex_of_train(piece, index.annex_in(piece).text());
}

std::map<std::uint32_t, std::vector<float>> read_curves(const Bytes& piece) {
  std::map<std::uint32_t, std::vector<float>> curves;
  const std::optional<PieceIndex> index = read_piece_index(piece.span(), piece.size());
  std::optional<std::map<std::uint32_t, Annex>> annexes =
      index ? read_annexes(piece, *index) : std::nullopt;
  if (!annexes) return curves;
  for (auto& [offset, annex] : *annexes) {
    if (!annex.notes.curves.empty()) curves[offset] = std::move(annex.notes.curves);
  }
  return curves;
}

}  // namespace trainline
