#include "frontend/peephole.h"

#include "processing/packing.h"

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
      [sample, peek, source = &source_, shape = shape_, module = host_.self().index]() mutable {
        const std::size_t size = shape.frame_bytes();
        const Bytes frames = Bytes::allocate(peek.frames * size);
        const Readout readout = source->read(peek.train, false, 0, frames.span());
        if (readout.train != peek.train || readout.frames != peek.frames) return;
        shape.frames = peek.frames;
        FragmentPacker packer({{{}, peek.train}, module, shape});
        for (unsigned frame = 0; frame < peek.frames; ++frame) {
          packer.add(frames.span().subspan(frame * size, size));
        }
        const PackedStream stream = packer.finish();
        sample->frames = Bytes::allocate(stream.size());
        for (std::size_t offset = 0; offset < stream.size();) {
          const Bytes part = stream.slice(offset, stream.size());
          std::ranges::copy(part.span(), sample->frames.data() + offset);
          offset += part.size();
        }
      },
      [this, sample, builder](const std::exception_ptr& /*error*/) {
        --reading_;
        host_.send(builder, sample->data, sample->frames);
      });
}

}  // namespace trainline
