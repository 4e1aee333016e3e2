#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/messages/live_messages.h"

namespace trainline {

// Rising positions. A viewer and a builder come to the same ones.
std::vector<std::uint32_t> chosen_frames(const FrameChoice& choice, const LiveTrain& train,
                                         const Shape& shape);

// Whether the train's builder has the frames at these positions.
bool are_at_hand(const LiveTrain& train, std::span<const std::uint32_t> positions);

}  // namespace trainline
