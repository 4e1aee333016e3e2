#include "udp/lockstep.h"

#include <thread>

#include "base/time.h"

namespace trainline {

void Lockstep::begin(std::size_t member, std::uint64_t train, const std::stop_token& stop) {
  constexpr Duration kLookEvery = 100us;
  begun_.at(member) = train;
  for (const std::atomic<std::uint64_t>& other : begun_) {
    while (other + lead_ < train && !stop.stop_requested()) std::this_thread::sleep_for(kLookEvery);
  }
}

}  // namespace trainline
