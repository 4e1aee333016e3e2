#include "builder/frame_intake.h"

#include <algorithm>

#include "base/frame_sum.h"

namespace trainline {

bool FrameIntake::add(std::span<const std::uint32_t> frame_sums, const Bytes& bytes,
                      std::vector<Bytes>& frames) {
  for (std::size_t taken = 0; taken < bytes.size();) {
    const std::size_t begun = received_ % frame_bytes_;
    Bytes frame = bytes.slice(taken, std::min(bytes.size() - taken, frame_bytes_ - begun));
    taken += frame.size();
    received_ += frame.size();
    if (frame.size() < frame_bytes_) {
      if (begun == 0) partial_ = Bytes::allocate(frame_bytes_);
      std::ranges::copy(frame.span(), partial_.data() + begun);
      if (received_ % frame_bytes_ != 0) break;
      frame = std::exchange(partial_, {});
    }
    if (frame_sums.empty() || frame_sum(frame.span()) != frame_sums.front()) {
      received_ -= frame_bytes_;
      return false;
    }
    frame_sums = frame_sums.subspan(1);
    frames.push_back(std::move(frame));
  }
  return true;
}

}  // namespace trainline
