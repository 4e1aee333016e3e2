#pragma once

#include <cstdint>
#include <span>

#include "peer.h"

namespace trainline::peer {

// What take_dark saved. The mapping is shared with other processes, and lasts as long as this one.
std::span<const std::uint16_t> map_offsets(const Setup& setup, unsigned module);

}  // namespace trainline::peer
