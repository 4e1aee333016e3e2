#pragma once

#include <algorithm>
#include <vector>

#include "base/bytes.h"
#include "sources/frame_maker.h"

namespace trainline {

// Plays a dataset's trains in a loop, whatever the shutter does. It holds them all in memory, so
// that a read never waits for a disk and a later change to the file does no harm.
class ReplayFrames final : public FrameMaker {
 public:
  ReplayFrames(const DetectorConfig& detector, unsigned module);

  Readout read(TrainId train, bool shutter_closed, unsigned first_frame,
               std::span<std::byte> frames) override;
  [[nodiscard]] std::span<const std::byte> held(TrainId train, unsigned frame) const override;
  // After so many it repeats.
  [[nodiscard]] std::size_t trains() const {
    return std::max<std::size_t>(1, played_.size() / shape_.frames);
  }

 private:
  Shape shape_;
  Bytes images_;
  std::vector<std::size_t> played_;
};

}  // namespace trainline
