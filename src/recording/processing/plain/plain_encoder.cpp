#include "processing/plain/plain_encoder.h"

#include <algorithm>

#include "base/crc.h"
#include "base/panels.h"
#include "processing/plain/plain_codec.h"
#include "processing/spots/spot_finder.h"

namespace trainline {

PlainEncoder::PlainEncoder(const ModuleRecipe& recipe)
    : recipe_(recipe), values_(recipe.shape, recipe.module, recipe.series) {
  if (recipe.integration && recipe.shape.counts_photons) {
    integrator_ = integrator_for(*recipe.integration, recipe.shape, recipe.module, {});
  }
  if (!recipe.spots_on || !recipe.shape.counts_photons) return;
  chip_edges_ = double_size_pixels(*recipe.spots_on, recipe.shape);
  left_out_.emplace(recipe.shape, recipe.module, recipe.tuning.spots, recipe.place);
}

void PlainEncoder::add(const ReadFrame& frame, unsigned position, bool encodes,
                       EncodedFrames& out) const {
  FrameSummary& summary = out.summaries.emplace_back();
  const Shape& shape = recipe_.shape;
  const std::span<const std::byte> pixels =
      frame.chunk.empty() ? frame.words.span() : decode_plain(shape, frame.chunk.span());
  if (pixels.empty()) {
    summary.is_unmeasured = true;
    summary.clipped = summary.invalid = shape.frame_pixels();
  } else if (recipe_.judges && shape.counts_photons) {
    judge(pixels, position, summary);
  }
  if (!encodes) return;
  const Bytes& bytes = out.segments.emplace_back(
      frame.chunk.empty() ? encode_plain(recipe_.shape, frame.words.span()) : frame.chunk);
  summary.bytes = bytes.size();
  summary.crc = crc32c(bytes.span());
  Chunk& chunk = out.chunks.emplace_back(Chunk{
      .size = summary.bytes, .position = position, .named_cell = frame.cell, .mode = frame.mode});
  if (!recipe_.pulses.empty()) chunk.pulse = pulse_at(recipe_.pulses, position);
}

void PlainEncoder::judge(std::span<const std::byte> pixels, unsigned position,
                         FrameSummary& summary) const {
  const Shape& shape = recipe_.shape;
  values_.measure(pixels, recipe_.tuning, summary);
  if (!left_out_ && !integrator_) return;

  thread_local std::vector<std::uint16_t> counts;
  counts.resize(shape.frame_pixels());
  values_.narrow(pixels, counts);
  if (integrator_) summary.curve = integrate(pixels, counts, summary);
  if (!left_out_) return;
  for (const std::size_t pixel : chip_edges_) counts[pixel] = kUnknownCount;
  left_out_->apply(counts);
  list_spots(find_spots(counts, shape.cols, recipe_.tuning.spots), recipe_, position, summary);
}

// Narrow counts are quicker to sum, but have lost fractions, high values and saturation.
ModuleCurve PlainEncoder::integrate(std::span<const std::byte> pixels,
                                    std::span<const std::uint16_t> counts,
                                    const FrameSummary& summary) const {
  if (recipe_.shape.pixel != PixelType::float32 && summary.clipped == 0 &&
      std::ranges::count(counts, kUnknownCount - 1) == 0) {
    return integrator_.value().curve_of(counts);
  }
  thread_local std::vector<float> photons;
  photons.resize(counts.size());
  values_.render(pixels, photons);
  return integrator_.value().curve_of(photons);
}

}  // namespace trainline
