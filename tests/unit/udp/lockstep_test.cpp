#include "udp/lockstep.h"

#include <gtest/gtest.h>

#include <thread>

namespace trainline {
namespace {

TEST(Lockstep, AQuickModuleWaitsForASlowOneUntilTheyAreStopped) {
  constexpr std::uint64_t kLead = 2;
  Lockstep lockstep(2, kLead);
  std::atomic<std::uint64_t> sent = 0;
  std::jthread quick([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++sent) lockstep.begin(0, sent, stop);
  });
  for (std::uint64_t train = 0; train < 20; ++train) {
    lockstep.begin(1, train, {});
    while (sent <= train + kLead) std::this_thread::yield();
    EXPECT_EQ(sent, train + kLead + 1);
  }
}

}  // namespace
}  // namespace trainline
