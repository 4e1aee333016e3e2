#pragma once

#include <cstdint>
#include <vector>

#include "sim/hall.h"

namespace trainline::sim {

// While it exists, it counts the basic blocks that each node runs in the files that CMakeLists.txt
// names. That is a measure of work which repeats exactly.
class BlockCounter {
 public:
  explicit BlockCounter(Hall& hall);
  ~BlockCounter();
  BlockCounter(const BlockCounter&) = delete;
  BlockCounter& operator=(const BlockCounter&) = delete;

  [[nodiscard]] double of(const Machine& machine) const;
  [[nodiscard]] double of(NodeId node) const;
  [[nodiscard]] double of(Role role) const;

 private:
  Hall& hall_;
  std::vector<std::uint64_t> blocks_;  // By machine.
};

// A train of `fast_hall` is so much smaller than one of 32 x 64 pixels.
inline constexpr unsigned kByteStandsFor = 40;

// One-image trains, and two builders.
Plan fast_hall(Duration period);

}  // namespace trainline::sim
