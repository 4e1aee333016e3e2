#include "storage/room.h"

#include <gmock/gmock.h>

namespace trainline {
namespace {

TEST(Room, IsSetAsideOnlyForFilesThatARunWouldMake) {
  Config config;
  config.hall.storage = 1;
  config.hall.trains_per_file = 16384;
  config.detector.shape = {.modules = 1, .frames = 2700, .rows = 4, .cols = 4};
  Room room(config, storage_node(0));
  room.measured(2'000'000'000, 0);
  EXPECT_GT(room.for_trains(), 1'500'000'000U);
}

}  // namespace
}  // namespace trainline
