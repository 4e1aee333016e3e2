#pragma once

#include <span>

#include "v4/run.h"

namespace trainline::v4 {

// Whatever their revisions and first trains.
bool have_same_values(const Tuning& one, const Tuning& other);

// The revision after those of two catalogs that have parted, with what either has changed since.
// Where both have changed one value or region, the change for the later train stands.
Tuning joined_tuning(std::span<const Tuning> one, std::span<const Tuning> other);

// Gives this one train of the run the tuning with which another catalog has saved it.
void splice_tuning(Run& run, TrainId train, Tuning tuning);

}  // namespace trainline::v4
