#include "processing/reading/calibrator.h"

#include <algorithm>
#include <limits>
#include <map>
#include <stdexcept>
#include <string>

#include "processing/calibration/constants.h"
#include "processing/calibration/thresholds.h"
#include "processing/spots/frame_notes.h"

namespace trainline {
namespace {

constexpr float kUnknown = std::numeric_limits<float>::quiet_NaN();
constexpr std::size_t kFramesAtOnce = 24;

}  // namespace

std::vector<std::span<const std::byte>> chunks_in(const Bytes& piece,
                                                  std::span<const Chunk> chunks) {
  std::vector<std::span<const std::byte>> spans;
  spans.reserve(chunks.size());
  for (const Chunk& chunk : chunks)
    spans.emplace_back(piece.slice(chunk.offset, chunk.size).span());
  return spans;
}

Calibrator::Calibrator(const Shape& shape, unsigned module, const Bytes& constants,
                       Processing stored, const Conversion& conversion, bool is_old_run)
    : shape_(shape),
      constants_(is_old_run
                     ? constants
                     : without_baseless_thresholds(shape, constants, conversion.adu_per_photon)),
      stored_(stored),
      corrector_(shape, module, constants_, Processing::photons, conversion, Tuning{},
                 best_simd_path(),
                 is_old_run ? OldThresholds::as_they_are : OldThresholds::checked),
      plain_(std::async(std::launch::deferred, plain_differences, shape, constants_,
                        conversion.ceiling_adu)) {
  const std::span mask = pixel_maps_in(shape, constants_).mask;
  for (std::uint32_t pixel = 0; pixel < mask.size(); ++pixel) {
    if (mask[pixel] != 0) always_masked_.push_back(pixel);
  }
}

std::span<const std::uint16_t> Calibrator::restore(Planes frame, unsigned row) const {
  if (row >= shape_.frames) throw std::runtime_error("a frame has no constants");
  thread_local std::vector<std::uint16_t> pixels;
  pixels.resize(shape_.as_stored(stored_).frame_words());
  if (stored_ == Processing::offset) {
    frame.join(pixels, offsets_in(shape_, constants_).subspan(row * pixels.size(), pixels.size()));
  } else {
    frame.join(pixels);
  }
  return pixels;
}

void Calibrator::render(Planes frame, const Chunk& chunk, std::span<float> photons) const {
  const Corrector::Plan& plan = corrector_.plan();
  if (stored_ == Processing::offset && !plan.stage_maps && chunk.row() < shape_.frames &&
      corrector_.fits(chunk.cell(), chunk.mode) &&
      render_differences(frame, std::shared_future(plain_).get(),
                         pixel_maps_in(shape_, constants_).gain, plan.photons_per_adu, photons)) {
    for (const std::uint32_t at : bad_cells_in(shape_, constants_, chunk.row())) {
      photons[at % photons.size()] = kUnknown;
    }
    return;
  }
  const std::span<const std::uint16_t> pixels = restore(frame, chunk.row());
  if (stored_ != Processing::photons) {
    return corrector_.render(std::as_bytes(pixels), chunk.row(), photons, chunk.cell(), chunk.mode);
  }
  const std::vector<std::uint32_t> mask =
      frame_mask_in(shape_, constants_, chunk.row(), chunk.cell(), chunk.mode);
  for (std::size_t i = 0; i < pixels.size(); ++i) {
    photons[i] =
        mask[i] != 0 || pixels[i] == kUnknownCount ? kUnknown : static_cast<float>(pixels[i]);
  }
}

void Calibrator::mark_masked(const Chunk& chunk, std::span<std::uint16_t> counts) const {
  for (const std::uint32_t pixel : always_masked_) counts[pixel] = kUnknownCount;
  for (const std::uint32_t at : bad_cells_in(shape_, constants_, chunk.row())) {
    counts[at % counts.size()] = kUnknownCount;
  }
}

Bytes Calibrator::originals(const Bytes& piece, std::span<const Chunk> chunks,
                            std::span<const std::uint16_t> positions) const {
  if (positions.empty()) return {};
  Shape few = shape_;
  few.frames = positions.size();
  PieceWriter writer(few, {}, 0);
  ChunkDecoder decoder;
  for (const Chunk& chunk : chunks) {
    if (std::ranges::count(positions, chunk.position) == 0) continue;
    const auto add = [&](std::size_t, Planes planes) {
      writer.add_frame(std::as_bytes(restore(planes, chunk.row())));
    };
    if (!decoder.decode(chunks_in(piece, {&chunk, 1}), shape_.frame_words(), add)) {
      throw std::runtime_error("a frame cannot be decoded");
    }
  }
  writer.finish();
  return writer.bytes();
}

Bytes Calibrator::count_photons(const Bytes& piece) const {
  const std::optional<PieceIndex> index = read_piece_index(piece.span(), piece.size());
  if (!index) throw std::runtime_error("a piece has no valid index");
  const std::size_t pixels = shape_.frame_pixels();
  PieceIndex counted = *index;
  std::string made;
  ChunkEncoder encoder;
  ChunkDecoder decoder;
  std::vector<std::uint16_t> counts(kFramesAtOnce * pixels);
  std::vector<std::byte> packed(max_chunk_bytes(pixels) + ChunkEncoder::slack_bytes(pixels));
  const auto frame = [&](std::size_t at) { return std::span(counts).subspan(at * pixels, pixels); };
  for (std::span rest(counted.chunks); !rest.empty();) {
    const auto chunks = rest.first(std::min(kFramesAtOnce, rest.size()));
    rest = rest.subspan(chunks.size());
    const auto count = [&](std::size_t at, Planes planes) {
      const unsigned row = chunks[at].row();
      std::ignore = corrector_.correct(std::as_bytes(restore(planes, row)), row, {}, frame(at),
                                       chunks[at].cell(), chunks[at].mode);
    };
    if (!decoder.decode(chunks_in(piece, chunks), shape_.frame_words(), count)) {
      throw std::runtime_error("a frame cannot be decoded");
    }
    for (std::size_t at = 0; at < chunks.size(); ++at) {
      chunks[at].offset = made.size();
      chunks[at].size = encoder.encode(std::as_bytes(frame(at)), {}, packed);
      made.append(reinterpret_cast<const char*>(packed.data()), chunks[at].size);
    }
  }
  std::map<std::uint32_t, std::string> annexes;
  for (const auto& [train, annex] :
       read_annexes(piece, *index).value_or(std::map<std::uint32_t, Annex>{})) {
    const auto own = std::ranges::equal_range(index->chunks, train, {}, &Chunk::train);
    annexes[train] = make_annex(annex.notes, originals(piece, own, annex.notes.audited));
  }
  const std::string annex = join_annexes(annexes);
  counted.annex_bytes = annex.size();
  return Bytes::copy_of(made.append(annex).append(encode_index(counted).text()));
}

}  // namespace trainline
