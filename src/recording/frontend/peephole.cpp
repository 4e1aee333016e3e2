#include "frontend/peephole.h"

#include "base/frame_sum.h"

namespace trainline {
namespace {

constexpr unsigned kMostAtOnce = 2;

}  // namespace

void Peephole::receive(NodeId builder, const Peek& peek, bool run_is_open) {
  if (run_is_open || reading_ == kMostAtOnce || peek.frames == 0 || peek.frames > shape_.frames) {
    host_.send(builder, PeekData{peek.train});
    return;
  }
  struct Sample {
    PeekData data;
    Bytes frames;
  };
  const auto sample = std::make_shared<Sample>(Sample{{peek.train}});
  ++reading_;
  host_.offload(
      Host::Pool::source,
      [sample, peek, source = &source_, size = shape_.frame_bytes()] {
        const Bytes frames = Bytes::allocate(peek.frames * size);
        const Readout readout = source->read(peek.train, false, 0, frames.span());
        if (readout.train != peek.train || readout.frames != peek.frames) return;
        for (unsigned frame = 0; frame < peek.frames; ++frame) {
          sample->data.frame_sums.push_back(frame_sum(frames.span().subspan(frame * size, size)));
        }
        sample->frames = frames;
      },
      [this, sample, builder](const std::exception_ptr& /*error*/) {
        --reading_;
        host_.send(builder, sample->data, sample->frames);
      });
}

}  // namespace trainline
