#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ids.h"

namespace trainline {

// The trains that a key names. A single train is a block of one.
struct Extent {
  Extent() = default;
  // `id_step` is from one train's ID to the next.
  Extent(TrainKey block, std::uint64_t id_step) : key(block), step(id_step) {}

  [[nodiscard]] static std::uint32_t size_of(TrainKey block) { return std::max(block.count, 1U); }
  [[nodiscard]] std::uint32_t size() const { return size_of(key); }
  // The key of the single train.
  [[nodiscard]] TrainKey at(std::uint32_t offset) const {
    return {key.run, key.train + offset * step};
  }
  [[nodiscard]] TrainKey first() const { return at(0); }
  [[nodiscard]] TrainKey last() const { return at(size() - 1); }
  [[nodiscard]] bool contains(TrainKey train) const { return first() <= train && train <= last(); }
  [[nodiscard]] std::uint32_t offset_of(TrainKey train) const {
    return static_cast<std::uint32_t>((train.train - key.train) / step);
  }

  TrainKey key;
  std::uint64_t step = 1;
};

}  // namespace trainline
