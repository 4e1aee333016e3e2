#include "sources/replay.h"

#include <cstring>

#include "sources/replay_file.h"

namespace trainline {

ReplaySource::ReplaySource(const DetectorConfig& detector, unsigned module)
    : shape_(detector.shape) {
  const ReplayFile file(detector, module);
  trains_ = file.trains();
  images_ = Bytes::allocate(file.bytes());
  file.read(images_.span());
}

Readout ReplaySource::read(TrainId train, bool /*shutter_closed*/, unsigned first_frame,
                           std::span<std::byte> frames) {
  const unsigned count = frames_to_read(shape_, first_frame, frames);
  const std::size_t first_image = raw(train) % trains_ * shape_.frames + first_frame;
  std::memcpy(frames.data(), images_.data() + first_image * shape_.frame_bytes(), frames.size());
  return {train, count};
}

}  // namespace trainline
