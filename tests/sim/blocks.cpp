#include "sim/blocks.h"

#include <algorithm>

#include "sim/show.h"

namespace trainline::sim {

void draw_blocks(Random& random, Config& config) {
  const unsigned cell = config.hall.block_trains = random.between(1, 8);
  config.hall.trains_per_file = cell * std::min(config.hall.trains_per_file, 32U);
  Duration& period = config.detector.beat.period;
  period = std::min(period, random.pick<Duration>({5ms, 10ms, 10ms, 20ms, 20ms, period}));
}

void check_saved_in_time(World& world, TrainKey train, Duration took) {
  if (took <= 500ms) return;
  world.fail("a healthy hall took {:.2f} s to save {}", to_seconds(took), show(train));
}

}  // namespace trainline::sim
