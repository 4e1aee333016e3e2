#pragma once

#include <memory>
#include <vector>

#include "sources/frame_maker.h"

namespace trainline {

// Acts out readout faults on top of a sound frame maker. They change only what it reports.
class GlitchingFrames final : public FrameMaker {
 public:
  GlitchingFrames(std::unique_ptr<FrameMaker> sound, const Shape& shape,
                  std::vector<Glitch> glitches);

  Readout read(TrainId train, bool shutter_closed, unsigned first_frame,
               std::span<std::byte> frames) override;

 private:
  std::unique_ptr<FrameMaker> sound_;
  Shape shape_;
  std::vector<Glitch> glitches_;
};

}  // namespace trainline
