#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"

namespace trainline {

// Cuts one fragment's bytes into frames as they arrive, and checks each against its checksum.
class FrameIntake {
 public:
  explicit FrameIntake(std::size_t frame_bytes) : frame_bytes_(frame_bytes) {}

  // Appends to `frames` those that the fragment's next bytes complete. False if one fails its
  // checksum, as it does when the front-end has reused the slot; the intake is then back at the end
  // of its last good frame.
  bool add(std::span<const std::uint32_t> frame_sums, const Bytes& bytes,
           std::vector<Bytes>& frames);

  [[nodiscard]] std::size_t received() const { return received_; }

 private:
  std::size_t frame_bytes_;
  std::size_t received_ = 0;
  Bytes partial_;  // A frame that arrives in several messages.
};

}  // namespace trainline
