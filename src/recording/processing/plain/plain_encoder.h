#pragma once

#include <optional>
#include <span>
#include <vector>

#include "processing/module/module_encoder.h"
#include "processing/plain/plain_values.h"
#include "processing/spots/search_mask.h"

namespace trainline {

// A ModuleEncoder's work on plain frames (plain_codec.h). Any number of threads may use one at
// once.
class PlainEncoder {
 public:
  // The recipe must outlive it.
  explicit PlainEncoder(const ModuleRecipe& recipe);

  // Appends the frame's summary, and its chunk if it `encodes`. A frame that came as a chunk is
  // neither encoded again nor copied. If that does not decode, all its pixels count as invalid.
  void add(const ReadFrame& frame, unsigned position, bool encodes, EncodedFrames& out) const;

 private:
  void judge(std::span<const std::byte> pixels, unsigned position, FrameSummary& summary) const;
  [[nodiscard]] ModuleCurve integrate(std::span<const std::byte> pixels,
                                      std::span<const std::uint16_t> counts,
                                      const FrameSummary& summary) const;

  const ModuleRecipe& recipe_;
  PlainValues values_;
  std::vector<std::size_t> chip_edges_;  // These two are left out of the search for spots.
  std::optional<SearchMask> left_out_;
  std::optional<Integrator> integrator_;
};

}  // namespace trainline
