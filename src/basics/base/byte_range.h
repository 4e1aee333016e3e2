#pragma once

#include <cstdint>

namespace trainline {

struct ByteRange {
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
  bool operator==(const ByteRange&) const = default;
};

}  // namespace trainline
