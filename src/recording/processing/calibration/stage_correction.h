#pragma once

#include <span>
#include <vector>

#include "processing/calibration/corrector.h"

// The Corrector's work for constants with stage maps (stage_maps.h). It is done in photons, as
// floats, because the last stage spans millions of the first stage's ADU.
namespace trainline {

// Each is filled unless it is empty.
struct StageOutputs {
  std::span<std::int16_t> corrected;
  std::span<std::uint16_t> photons;
  std::span<float> calibrated;  // NaN where a pixel is bad, or its photons are unknown.
};

struct StageFrame {
  FrameWords words;
  unsigned cell = 0;
  GainMode mode;
  StageOutputs outputs;
};

// Whether each tile lies in one part of a frame, so that frames need not be whole.
bool goes_by_parts(const Corrector::Plan& plan);

// The constants must fit the frames. Neighbours that need the same ones take each tile in turn.
std::vector<FrameSums> correct_by_stage(const Corrector::Plan& plan, SimdPath path,
                                        std::span<const StageFrame> frames);

// See Corrector::remove_masked.
void remove_masked_by_stage(const Corrector::Plan& plan, const StageFrame& frame,
                            std::vector<std::size_t>& pixels);

// The stage of each pixel: 0, 1 or 2, or 3 if it is invalid. An AGIPD's frame needs `maps`.
void find_stages(const Shape& shape, const std::optional<StageMaps>& maps,
                 std::span<const std::uint16_t> frame, unsigned cell,
                 std::span<std::uint8_t> stages);

// Of a detector with gain stages.
bool is_saturated(const Shape& shape, const Conversion& conversion, FrameWords frame,
                  std::size_t pixel, GainMode mode);

// The saturated and invalid pixels of a frame for which there are no constants.
FrameSums count_clipped(const Shape& shape, const Conversion& conversion,
                        std::span<const std::byte> frame, GainMode mode);

}  // namespace trainline
