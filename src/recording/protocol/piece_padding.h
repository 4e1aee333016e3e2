#pragma once

#include "catalog/run.h"

namespace trainline {

// How many trains share a piece: as the run's last blocks have, or else at the configured rate.
// `run` may be null.
double expected_block_trains(const RunSettings& settings, const Run* run);

// The trains of a block share their piece's padding, but each has rows in its file's indexes.
double padding_per_train(double block_trains);

}  // namespace trainline
