#pragma once

#include <cstdint>
#include <cstring>

namespace trainline {

// Some bits of a deflate stream, the first in the lowest place.
struct Bits {
  std::uint64_t value = 0;
  unsigned count = 0;

  Bits operator+(Bits next) const { return {value | next.value << count, count + next.count}; }
};

// Appends to a deflate stream. It checks no bounds, and overwrites some bytes past the end.
// A copy is a bookmark: assigning it back drops what was written since.
struct BitWriter {
  static constexpr unsigned kMostBits = 56;  // In one call.
  static constexpr unsigned kOverrunBytes = 64;

  std::uint8_t* next = nullptr;
  Bits pending;  // Less than a byte.

  void put(Bits bits) {
    pending = pending + bits;
    std::memcpy(next, &pending.value, sizeof pending.value);
    next += pending.count / 8;
    pending = {pending.value >> (pending.count & ~7U), pending.count % 8};
  }
  void pad_to_byte() { put({0, -pending.count % 8}); }
};

}  // namespace trainline
