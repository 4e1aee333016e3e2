#include "processing/plain/plain_encoder.h"

#include "base/crc.h"
#include "base/panels.h"
#include "processing/plain/plain_codec.h"
#include "processing/spots/spot_finder.h"

namespace trainline {

PlainEncoder::PlainEncoder(const ModuleRecipe& recipe)
    : recipe_(recipe), values_(recipe.shape, recipe.module, recipe.series) {
  if (!recipe.spots_on || !recipe.shape.counts_photons) return;
  chip_edges_ = double_size_pixels(*recipe.spots_on, recipe.shape);
  left_out_.emplace(recipe.shape, recipe.module, recipe.tuning.spots, recipe.place);
}

void PlainEncoder::add(const ReadFrame& frame, unsigned position, bool encodes,
                       EncodedFrames& out) const {
  FrameSummary& summary = out.summaries.emplace_back();
  if (recipe_.judges && recipe_.shape.counts_photons) judge(frame, position, summary);
  if (!encodes) return;
  const Bytes& bytes = out.segments.emplace_back(
      frame.chunk.empty() ? encode_plain(recipe_.shape, frame.words.span()) : frame.chunk);
  summary.bytes = bytes.size();
  summary.crc = crc32c(bytes.span());
  Chunk& chunk = out.chunks.emplace_back(Chunk{
      .size = summary.bytes, .position = position, .named_cell = frame.cell, .mode = frame.mode});
  if (!recipe_.pulses.empty()) chunk.pulse = pulse_at(recipe_.pulses, position);
}

void PlainEncoder::judge(const ReadFrame& frame, unsigned position, FrameSummary& summary) const {
  const Shape& shape = recipe_.shape;
  const std::span<const std::byte> pixels =
      frame.chunk.empty() ? frame.words.span() : decode_plain(shape, frame.chunk.span());
  if (pixels.empty()) {
    summary.is_unmeasured = true;
    summary.clipped = summary.invalid = shape.frame_pixels();
    return;
  }
  values_.measure(pixels, recipe_.tuning, summary);
  if (!left_out_) return;

  thread_local std::vector<std::uint16_t> counts;
  counts.resize(shape.frame_pixels());
  values_.narrow(pixels, counts);
  for (const std::size_t pixel : chip_edges_) counts[pixel] = kUnknownCount;
  left_out_->apply(counts);
  list_spots(find_spots(counts, shape.cols, recipe_.tuning.spots), recipe_, position, summary);
}

}  // namespace trainline
