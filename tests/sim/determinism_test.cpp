#include <gtest/gtest.h>

#include <set>

#include "sim/scenario.h"

namespace trainline::sim {
namespace {

TEST(Simulator, TheSameSeedGivesTheSameTraceAndOtherSeedsOthers) {
  std::set<std::uint64_t> fingerprints;
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    const std::uint64_t fingerprint = simulate(seed).fingerprint;
    EXPECT_EQ(simulate(seed).fingerprint, fingerprint) << "seed " << seed;
    fingerprints.insert(fingerprint);
  }
  EXPECT_EQ(fingerprints.size(), 50U);
}

TEST(Simulator, TracingChangesNothing) {
  testing::internal::CaptureStdout();
  const std::uint64_t traced = simulate(7, Trace::all).fingerprint;
  EXPECT_NE(testing::internal::GetCapturedStdout().find("LOG Decide"), std::string::npos);
  EXPECT_EQ(simulate(7).fingerprint, traced);
}

}  // namespace
}  // namespace trainline::sim
