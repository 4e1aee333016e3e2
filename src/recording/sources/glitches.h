#pragma once

#include <memory>
#include <vector>

#include "sources/source.h"

namespace trainline {

// Acts out readout faults on top of a sound source. They change only what it reports.
class GlitchingSource final : public Source {
 public:
  GlitchingSource(std::unique_ptr<Source> sound, const Shape& shape, std::vector<Glitch> glitches);

  Readout read(TrainId train, bool shutter_closed, unsigned first_frame,
               std::span<std::byte> frames) override;

 private:
  std::unique_ptr<Source> sound_;
  Shape shape_;
  std::vector<Glitch> glitches_;
};

}  // namespace trainline
