#include "input/replay.h"

#include <cstring>

#include "input/replay_file.h"

namespace trainline {

ReplayFrames::ReplayFrames(const DetectorConfig& detector, unsigned module)
    : shape_(detector.shape) {
  const ReplayFiles files(detector, module);
  images_ = Bytes::allocate(files.images() * shape_.frame_bytes());
  files.read(images_.span());
  played_ = files.played();
}

Readout ReplayFrames::read(TrainId train, bool /*shutter_closed*/, unsigned first_frame,
                           std::span<std::byte> frames) {
  const unsigned count = frames_to_read(shape_, first_frame, frames);
  const std::size_t size = shape_.frame_bytes();
  for (unsigned i = 0; i < count; ++i) {
    std::memcpy(frames.data() + i * size, held(train, first_frame + i).data(), size);
  }
  return {train, count};
}

std::span<const std::byte> ReplayFrames::held(TrainId train, unsigned frame) const {
  const std::size_t images = played_.size();
  const std::size_t block = raw(train) % trains();
  const std::size_t image = played_[(block * shape_.frames + frame) % images];
  return images_.span().subspan(image * shape_.frame_bytes(), shape_.frame_bytes());
}

}  // namespace trainline
