#pragma once

#include "config/config.h"
#include "sim/world.h"

namespace trainline::sim {

// Gives the hall cells of 1 to 8 trains. Most halls also get a faster beat, at which some cells
// fill before their oldest train has waited long enough, and others do not.
void draw_blocks(Random& random, Config& config);

// In a healthy hall, no train waits for later triggers. `took` is from its trigger to its verdict.
void check_saved_in_time(World& world, TrainKey train, Duration took);

}  // namespace trainline::sim
