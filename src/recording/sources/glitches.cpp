#include "sources/glitches.h"

#include <algorithm>
#include <utility>

namespace trainline {
namespace {

constexpr unsigned kFramesShort = 2;
constexpr std::uint64_t kStepBack = 5;
constexpr std::uint64_t kJump = 300'000'000;

}  // namespace

GlitchingFrames::GlitchingFrames(std::unique_ptr<FrameMaker> sound, const Shape& shape,
                                 std::vector<Glitch> glitches)
    : sound_(std::move(sound)), shape_(shape), glitches_(std::move(glitches)) {}

Readout GlitchingFrames::read(TrainId train, bool shutter_closed, unsigned first_frame,
                              std::span<std::byte> frames) {
  Readout readout = sound_->read(train, shutter_closed, first_frame, frames);
  for (const Glitch& glitch : glitches_) {
    if (raw(train) % glitch.every != 0) continue;
    switch (glitch.kind) {
      case Glitch::Kind::short_train: {
        const unsigned end = shape_.frames - std::min(shape_.frames, kFramesShort);
        readout.frames = std::min(readout.frames, end - std::min(end, first_frame));
        break;
      }
      case Glitch::Kind::id_zero:
        readout.train = TrainId{0};
        break;
      case Glitch::Kind::id_repeat:
        readout.train = train - 1;
        break;
      case Glitch::Kind::id_back:
        readout.train = train - kStepBack;
        break;
      case Glitch::Kind::id_jump:
        readout.train = train + kJump;
        break;
    }
  }
  return readout;
}

}  // namespace trainline
