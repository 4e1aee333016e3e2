#include <gtest/gtest.h>

#include "udp/intake_process.h"
#include "udp/priority.h"

namespace trainline {
namespace {

std::size_t socket_bytes(unsigned frames, Duration period, std::uint16_t second_port = 0) {
  Config config;
  config.detector.shape = {1, frames, 512, 1024};
  config.detector.beat.period = period;
  config.detector.udp.second_port = second_port;
  return IntakeSettings::of(config, 0).socket_bytes;
}

TEST(IntakeSettings, TheSocketsHoldATenthOfASecondAndAtLeastTwoBursts) {
  constexpr std::size_t kFrame = std::size_t{128} * 8240;
  EXPECT_EQ(socket_bytes(1, 500us), 200 * kFrame);
  EXPECT_EQ(socket_bytes(1, 500us, 50005), 100 * kFrame);
  EXPECT_EQ(socket_bytes(16, 100ms), 32 * kFrame);
}

// The share of 100 s that a thread runs at the priority, if it is busy for `busy` of the time.
double share_at_priority(PriorityBudget budget, double busy) {
  Duration raised{};
  bool is_raised = budget.allows(1h, 0s);
  for (int turn = 0; turn < 1000; ++turn) {
    const Duration cpu = from_seconds(busy / 10);
    if (is_raised) raised += cpu;
    is_raised = budget.allows(100ms, cpu);
  }
  return to_seconds(raised) / 100;
}

TEST(PriorityBudget, AnIntakeThatKeepsUpKeepsItsPriority) {
  EXPECT_NEAR(share_at_priority({18, 32}, 0.6), 0.6, 1e-6);
}

TEST(PriorityBudget, FloodedIntakesLeaveHalfOfTheMachineAndPartOfEachCore) {
  EXPECT_NEAR(share_at_priority({16, 4}, 1) * 16, 2, 0.1);
  EXPECT_NEAR(share_at_priority({1, 1}, 1), 0.5, 0.01);
  EXPECT_NEAR(share_at_priority({1, 32}, 1), 0.75, 0.01);
}

}  // namespace
}  // namespace trainline
