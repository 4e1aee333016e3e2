#include "frontend/id_check.h"

#include <gmock/gmock.h>

namespace trainline {
namespace {

// The IDs of a module leap by one while the front-end's buffer has no room.
class FullBuffer : public testing::Test {
 protected:
  FullBuffer() {
    hear(100);
    rule(0);
    for (const std::uint64_t id : {102, 103, 104}) hear(id);
  }

  void hear(std::uint64_t id) {
    now += detector.beat.period;
    ids.add({.outcome = IdCheck::PackedTrain::Outcome::whole,
             .train = TrainId{id},
             .arrived = WallTime{now.time_since_epoch()},
             .pattern = {1},
             .lost_before = 0},
            false, 1, now);
    release();
  }
  void rule(std::int64_t off_by) {
    ids.hear({ids.standing().report().value().serial, off_by}, now);
    release();
  }
  void release() {
    for (const auto& train : ids.release(now, 0)) believed.push_back(raw(train.train));
  }

  const DetectorConfig detector{.shape = {3, 1, 64, 64}};
  IdCheck ids{detector, [](TrainId /*discarded*/) {}};
  Instant now{1h};
  std::vector<std::uint64_t> believed;
};

TEST_F(FullBuffer, PassesOnNoTrainWhoseIdIsThenRefuted) {
  rule(1);
  EXPECT_THAT(believed, testing::ElementsAre(100));
}

TEST_F(FullBuffer, LosesNoTrainWhoseIdIsThenConfirmed) {
  rule(0);
  EXPECT_THAT(believed, testing::ElementsAre(100, 102, 103, 104));
}

}  // namespace
}  // namespace trainline
