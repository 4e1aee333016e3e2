#include "processing/piece.h"

#include <algorithm>
#include <cstring>
#include <limits>
#include <utility>

#include "base/crc.h"
#include "processing/calibration/constants.h"
#include "processing/plain/plain_codec.h"

namespace trainline {
namespace {

// The index is one Entry a chunk, then a Footer, all little-endian. Each Entry is followed by its
// Pulse in a run with pulses of its own, then by its ExposureTime if the detector states any, and
// then by its train's offset if any is not 0.
struct Entry {
  std::uint32_t size;
  std::uint16_t position;
  std::uint8_t has_cell : 1;
  std::uint8_t mode : 4;  // GainMode::code.
  std::uint8_t cell_high : 3;
  std::uint8_t cell_low;
};
using TrainOffset = std::uint16_t;
struct Footer {
  std::uint32_t constants_crc;
  std::uint32_t chunks;
  std::uint32_t magic;
  std::uint32_t crc;  // Of the index up to this field.
};

// What follows each Entry. The magic number is "TLP1", plus 1 with pulses, 2 with exposures, 4 if
// the piece has an annex, and 8 with trains' offsets.
struct Extras {
  bool pulses = false;
  bool exposures = false;
  bool annex = false;
  bool trains = false;

  static std::optional<Extras> from_magic(std::uint32_t magic) {
    const std::uint32_t bits = (magic >> 24U) - '1';
    const Extras extras{(bits & 1U) != 0, (bits & 2U) != 0, (bits & 4U) != 0, (bits & 8U) != 0};
    return extras.magic() == magic ? std::optional(extras) : std::nullopt;
  }
  [[nodiscard]] std::uint32_t magic() const {
    return 0x31504C54 +
           (((pulses ? 1U : 0U) + (exposures ? 2U : 0U) + (annex ? 4U : 0U) + (trains ? 8U : 0U))
            << 24U);
  }
  [[nodiscard]] std::size_t exposure_at() const {
    return sizeof(Entry) + (pulses ? sizeof(Pulse) : 0);
  }
  [[nodiscard]] std::size_t train_at() const {
    return exposure_at() + (exposures ? sizeof(ExposureTime) : 0);
  }
  [[nodiscard]] std::size_t entry_bytes() const {
    return train_at() + (trains ? sizeof(TrainOffset) : 0);
  }
};

Extras extras_of(const PieceIndex& index) {
  const auto has_exposure = [](const Chunk& it) { return it.mode.exposure != 0; };
  return {!index.chunks.empty() && index.chunks.front().pulse.has_value(),
          std::ranges::any_of(index.chunks, has_exposure), index.annex_bytes != 0,
          !index.chunks.empty() && index.chunks.back().train != 0};
}

std::size_t index_bytes(std::size_t chunks, Extras extras = {true, true}) {
  return chunks * extras.entry_bytes() + sizeof(Footer);
}

std::uint32_t crc_of_index(std::span<const std::byte> index) {
  return crc32c(index.first(index.size() - sizeof(Footer::crc)));
}

template <class T>
T load(const std::byte* from) {
  T value;
  std::memcpy(static_cast<void*>(&value), from, sizeof value);
  return value;
}

template <class T>
void store(std::byte* to, const T& value) {
  std::memcpy(to, &value, sizeof value);
}

void write_index(const PieceIndex& index, Extras extras, std::span<std::byte> stored) {
  std::byte* next = stored.data();
  for (const Chunk& chunk : index.chunks) {
    const unsigned cell = chunk.named_cell.value_or(0);
    store(next,
          Entry{chunk.size, static_cast<std::uint16_t>(chunk.position),
                chunk.named_cell.has_value(), chunk.mode.code(),
                static_cast<std::uint8_t>(cell / 256), static_cast<std::uint8_t>(cell % 256)});
    if (chunk.pulse) store(next + sizeof(Entry), *chunk.pulse);
    if (extras.exposures) store(next + extras.exposure_at(), chunk.mode.exposure);
    if (extras.trains) store(next + extras.train_at(), static_cast<TrainOffset>(chunk.train));
    next += extras.entry_bytes();
  }
  Footer footer{index.constants_crc, static_cast<std::uint32_t>(index.chunks.size()),
                extras.magic(), 0};
  store(next, footer);
  footer.crc = crc_of_index(stored);
  store(next, footer);
}

}  // namespace

std::size_t max_index_bytes(const Shape& shape, std::size_t trains) {
  return index_bytes(shape.frames * trains, {true, true, false, trains > 1});
}

std::size_t max_piece_bytes(const Shape& shape, std::size_t trains) {
  return trains * shape.frames * max_chunk_bytes(shape) + max_index_bytes(shape, trains);
}

std::optional<PieceIndex> read_piece_index(std::span<const std::byte> tail,
                                           std::size_t piece_bytes) {
  if (tail.size() < sizeof(Footer) || tail.size() > piece_bytes) return std::nullopt;
  const auto footer = load<Footer>(tail.last(sizeof(Footer)).data());
  const std::optional<Extras> extras = Extras::from_magic(footer.magic);
  if (!extras) return std::nullopt;
  const std::size_t size = index_bytes(footer.chunks, *extras);
  if (size > tail.size()) return std::nullopt;
  const auto stored = tail.last(size);
  if (crc_of_index(stored) != footer.crc) return std::nullopt;

  PieceIndex index{.constants_crc = footer.constants_crc};
  index.chunks.reserve(footer.chunks);
  std::size_t offset = 0;
  for (std::size_t i = 0; i < footer.chunks; ++i) {
    const std::byte* place = stored.data() + i * extras->entry_bytes();
    const auto entry = load<Entry>(place);
    const std::uint32_t train = extras->trains ? load<TrainOffset>(place + extras->train_at()) : 0;
    if (i > 0 && std::pair(train, std::uint32_t{entry.position}) <=
                     std::pair(index.chunks.back().train, index.chunks.back().position)) {
      return std::nullopt;
    }
    index.chunks.push_back({static_cast<std::uint32_t>(offset), entry.size, entry.position});
    index.chunks.back().train = train;
    if (entry.has_cell != 0)
      index.chunks.back().named_cell = entry.cell_high * 256 + entry.cell_low;
    index.chunks.back().mode = GainMode::from_code(
        entry.mode, extras->exposures ? load<ExposureTime>(place + extras->exposure_at()) : 0);
    if (extras->pulses) index.chunks.back().pulse = load<Pulse>(place + sizeof(Entry));
    offset += entry.size;
  }
  const std::size_t rest = piece_bytes - stored.size();
  if (extras->annex ? offset >= rest : offset != rest) return std::nullopt;
  index.annex_bytes = rest - offset;
  return index;
}

std::optional<std::size_t> unpadded_bytes(std::span<const std::byte> padded) {
  std::size_t size = padded.size();
  while (size > 0 && padded[size - 1] == std::byte{0}) --size;
  // The checksum that ends a piece may itself end in zeros.
  for (const std::size_t most = std::min(size + sizeof(Footer::crc), padded.size()); size <= most;
       ++size) {
    if (read_piece_index(padded.first(size), size)) return size;
  }
  return std::nullopt;
}

Bytes piece_of_arrays(std::span<const std::span<const std::byte>> arrays) {
  PieceIndex index;
  std::uint32_t end = 0;
  for (const std::span<const std::byte> array : arrays) {
    index.chunks.push_back({end, static_cast<std::uint32_t>(array.size()),
                            static_cast<std::uint32_t>(index.chunks.size())});
    end += array.size();
  }
  Bytes piece = Bytes::allocate(end + index_bytes(arrays.size(), {}));
  for (const Chunk& chunk : index.chunks) {
    std::ranges::copy(arrays[chunk.position], piece.data() + chunk.offset);
  }
  write_index(index, {}, piece.span().subspan(end));
  return piece;
}

Bytes join_pieces(std::span<const Bytes> trains) {
  if (trains.size() == 1) return trains.front();
  PieceIndex all;
  std::vector<std::span<const std::byte>> chunks;
  std::uint32_t end = 0;
  for (std::uint32_t offset = 0; const Bytes& piece : trains) {
    PieceIndex own = read_piece_index(piece.span(), piece.size()).value();
    for (Chunk& chunk : own.chunks) {
      chunks.push_back(piece.span().subspan(chunk.offset, chunk.size));
      chunk.offset = std::exchange(end, end + chunk.size);
      chunk.train = offset;
      all.chunks.push_back(chunk);
    }
    ++offset;
  }
  const Extras extras = extras_of(all);
  Bytes joined = Bytes::allocate(end + index_bytes(chunks.size(), extras));
  std::byte* next = joined.data();
  for (const std::span<const std::byte> chunk : chunks) next = std::ranges::copy(chunk, next).out;
  write_index(all, extras, joined.span().subspan(end));
  return joined;
}

Bytes encode_index(const PieceIndex& index) {
  const Extras extras = extras_of(index);
  Bytes stored = Bytes::allocate(index_bytes(index.chunks.size(), extras));
  write_index(index, extras, stored.span());
  return stored;
}

Bytes cut_piece(const Bytes& piece, PieceIndex& index, std::span<const std::uint32_t> positions,
                std::string_view annex) {
  const std::vector<Chunk> all = std::exchange(index.chunks, {});
  std::size_t end = 0;
  for (const std::uint32_t position : positions) {
    index.chunks.emplace_back(all.at(position)).offset = end;
    end += all[position].size;
  }
  index.annex_bytes = annex.size();
  const Extras extras = extras_of(index);
  Bytes cut = Bytes::allocate(end + annex.size() + index_bytes(positions.size(), extras));
  for (const Chunk& chunk : index.chunks) {
    std::memcpy(cut.data() + chunk.offset, piece.data() + all[chunk.position].offset, chunk.size);
  }
  std::ranges::copy(std::as_bytes(std::span(annex)), cut.data() + end);
  write_index(index, extras, cut.span().subspan(end + annex.size()));
  return cut;
}

Bytes piece_of_train(const Bytes& block, const PieceIndex& index, std::uint32_t offset) {
  PieceIndex own{.constants_crc = index.constants_crc};
  std::vector<std::uint32_t> positions;
  for (const Chunk& chunk : std::ranges::equal_range(index.chunks, offset, {}, &Chunk::train)) {
    own.chunks.emplace_back(chunk).train = 0;
    positions.push_back(chunk.position);
  }
  return cut_piece(block, own, positions);
}

PieceWriter::PieceWriter(const Shape& shape, Bytes constants, std::uint32_t constants_crc,
                         Pulses pulses)
    : shape_(shape),
      constants_(std::move(constants)),
      pulses_(std::move(pulses)),
      buffer_(
          Bytes::allocate(max_piece_bytes(shape) + ChunkEncoder::slack_bytes(shape.frame_words()))),
      index_{.constants_crc = constants_.empty() ? 0 : constants_crc} {
  check(max_piece_bytes(shape) <= std::numeric_limits<std::uint32_t>::max(),
        "a piece is under 4 GiB");
  index_.chunks.reserve(shape.frames);
}

void PieceWriter::add_frame(std::span<const std::byte> frame) {
  Chunk chunk{.offset = static_cast<std::uint32_t>(size_), .position = frames()};
  if (!pulses_.empty()) chunk.pulse = pulse_at(pulses_, chunk.position);
  check(!finished_ && std::max(chunk.position, chunk.row()) < shape_.frames,
        "a piece holds one train's frames");
  check(frame.size() == shape_.frame_bytes(), "a frame is whole");
  std::span<const std::uint16_t> offsets;
  if (!constants_.empty()) {
    const std::size_t pixels = shape_.frame_words();
    offsets = offsets_in(shape_, constants_).subspan(chunk.row() * pixels, pixels);
  }
  chunk.size = encoder_.encode(frame, offsets, buffer_.span().subspan(size_));
  index_.chunks.push_back(chunk);
  append(chunk.size);
}

void PieceWriter::finish() {
  check(!std::exchange(finished_, true), "a piece is finished once");
  const Extras extras = extras_of(index_);
  const auto stored = buffer_.span().subspan(size_, index_bytes(frames(), extras));
  write_index(index_, extras, stored);
  append(stored.size());
}

void PieceWriter::keep_only(std::span<const std::uint32_t> positions, std::string_view annex) {
  check(finished_, "frames are chosen from a finished piece");
  buffer_ = cut_piece(buffer_, index_, positions, annex);
  size_ = buffer_.size();
  crc_ = crc32c(buffer_.span());
}

void PieceWriter::append(std::size_t size) {
  crc_ = crc32c(buffer_.span().subspan(size_, size), crc_);
  size_ += size;
}

}  // namespace trainline
