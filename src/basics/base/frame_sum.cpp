#include "base/frame_sum.h"

#include <xxh_x86dispatch.h>

namespace trainline {

std::uint32_t frame_sum(std::span<const std::byte> frame) {
  return static_cast<std::uint32_t>(XXH3_64bits_dispatch(frame.data(), frame.size()));
}

}  // namespace trainline
