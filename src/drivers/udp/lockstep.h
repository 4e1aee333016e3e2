#pragma once

#include <atomic>
#include <cstdint>
#include <stop_token>
#include <vector>

namespace trainline {

// Keeps emulated modules together when some lack CPU, as one trigger keeps a detector's.
// Each member is a thread, and counts its trains from 0.
class Lockstep {
 public:
  // No member begins a train more than `lead` after the one that the slowest has begun.
  Lockstep(std::size_t members, std::uint64_t lead) : lead_(lead), begun_(members) {}

  // Waits until the member may begin this train, or for a stop.
  void begin(std::size_t member, std::uint64_t train, const std::stop_token& stop);

 private:
  const std::uint64_t lead_;
  std::vector<std::atomic<std::uint64_t>> begun_;
};

}  // namespace trainline
