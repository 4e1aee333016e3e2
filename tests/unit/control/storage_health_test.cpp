#include "control/table/storage_health.h"

#include <gmock/gmock.h>

#include "../protocol/still_host.h"

namespace trainline {
namespace {

class StorageHealthTest : public testing::Test {
 protected:
  static Config four_nodes() {
    Config config;
    config.hall.storage = 4;
    return config;
  }

  // Pieces wait `queue_s` for each node, but twice as long for node 0 while it is `slower`.
  void go_on(Duration time, float queue_s, bool slower) {
    for (const Instant end = host.time + time; host.time < end; host.time += 100ms) {
      WaitsByNode waits;
      for (unsigned node = 0; node < config.hall.storage; ++node) {
        const bool lags = slower && node == 0;
        Report report;
        report.storage.pace.bytes_per_s = report.storage.pace.taken_bytes_per_s = lags ? 7e5 : 1e6;
        view.note(storage_node(node), report);
        waits[node] = {.seconds = 4 * queue_s * (lags ? 2.0F : 1.0F), .pieces = 4};
      }
      health.note(0, waits);
      health.on_tick([](const auto& /*patients*/, double /*gain*/) { return true; }, {});
    }
  }

  StillHost host;
  const Config config = four_nodes();
  HallView view{host, config};
  StorageHealth health{host, config, view};
};

TEST_F(StorageHealthTest, WhileAllHaveAQueueOnlyALastingSlownessIsRelieved) {
  for (int dip = 0; dip < 3; ++dip) {
    go_on(2s, 0.9, false);
    go_on(1500ms, 0.9, true);
    ASSERT_TRUE(health.patients().empty());
  }
  go_on(2s, 0.9, true);
  EXPECT_TRUE(health.patients().contains(0));
}

TEST_F(StorageHealthTest, WhileTheOthersKeepUpASlowNodeIsRelievedAtOnce) {
  go_on(2s, 0.2, false);
  go_on(500ms, 0.2, true);
  EXPECT_TRUE(health.patients().contains(0));
}

}  // namespace
}  // namespace trainline
