#include "frontend/readout/probation.h"

#include <gtest/gtest.h>

#include <optional>

namespace trainline {
namespace {

// Of module 0 of three. Its train 10 came in a hold-up, and train 11 after it.
class OnProbation : public testing::Test {
 protected:
  OnProbation() {
    probation.on_train(TrainId{10}, /*may_hide_pause=*/true, /*begins_anew=*/false, {});
    probation.add({RunId{1}, TrainId{10}}, {},
                  {.history = {{.train = TrainId{9}, .arrived = WallTime{9s}},
                               {.train = TrainId{10}, .arrived = WallTime{10s}}}});
    probation.on_train(TrainId{11}, /*may_hide_pause=*/false, /*begins_anew=*/false, {});
  }

  void decide_next(std::optional<unsigned> out_of_step) {
    Verdict verdict{.train = TrainId{11},
                    .outcome = out_of_step ? Outcome::partial : Outcome::complete,
                    .pieces = {{1, 0}, {1, 0}, {1, 0}}};
    if (out_of_step) verdict.out_of_step[*out_of_step] = {};
    probation.on_verdict(verdict, 1);
  }
  void run_out_of_patience() { probation.advance(Instant{} + 2s); }

  std::optional<Evidence> released;
  Probation probation{0, 1s,
                      [this](TrainKey /*train*/, const EncodingQueue::Encoded& /*encoded*/,
                             const Evidence& evidence) { released = evidence; }};
};

TEST_F(OnProbation, ACompleteTrainShowsThatTheTriggersHadPaused) {
  EXPECT_FALSE(released);
  decide_next({});
  EXPECT_EQ(released.value().history.front().arrived, WallTime{9s});
  EXPECT_EQ(released.value().history.back().arrived, WallTime{});
}

TEST_F(OnProbation, NoEarlierTrainVouchesForAModuleThatHasSlipped) {
  decide_next(0);
  run_out_of_patience();
  ASSERT_EQ(released.value().history.size(), 1U);
  EXPECT_EQ(released.value().history.front().train, TrainId{10});
}

TEST_F(OnProbation, TwoModulesThatOutvoteTheThirdShowNoPause) {
  decide_next(2);
  run_out_of_patience();
  EXPECT_EQ(released.value().history.back().arrived, WallTime{10s});
}

}  // namespace
}  // namespace trainline
