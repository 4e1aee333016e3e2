#pragma once

#include <functional>
#include <memory>
#include <span>

#include "base/ids.h"
#include "config/config.h"

namespace trainline {

// What the hardware says that it delivered, which need not be what was triggered.
struct Readout {
  TrainId train{};
  unsigned frames = 0;  // By this one call.
};

// Makes any frame of one module on request, which no real detector can.
// frontend/readout/clocked_source.h turns it into a source. It is called from one thread at a time.
class FrameMaker {
 public:
  virtual ~FrameMaker() = default;

  // Fills `frames` with whole frames of `train`, from position `first_frame` on.
  virtual Readout read(TrainId train, bool shutter_closed, unsigned first_frame,
                       std::span<std::byte> frames) = 0;

  // The frame that `read` would give, if it lies in memory for as long as this does. Or else none.
  [[nodiscard]] virtual std::span<const std::byte> held(TrainId /*train*/,
                                                        unsigned /*frame*/) const {
    return {};
  }

  // The CPU time that `read` has taken, which real hardware would not. Any thread may ask.
  [[nodiscard]] virtual double cpu_seconds() const { return 0; }
};

// How many frames a call to FrameMaker::read asks for. They must lie within one train.
unsigned frames_to_read(const Shape& shape, unsigned first_frame,
                        std::span<const std::byte> frames);

// How much of the synthetic sample is in the beam now, from 0 to 1.
using Overlap = std::function<double()>;

}  // namespace trainline
