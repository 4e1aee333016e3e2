#pragma once

#include <cstdint>

#include "v4/run.h"

// How a run opens trains again that another account of it may have saved. They are then in doubt,
// and are decided anew on storage's word.
namespace trainline::v4 {

// A merge has unsealed this archived range, as it may call such trains lost.
bool is_contested(const Run& run, std::uint32_t range);
// The catalog needs the range's ledger back. Until then storage leaves the range alone, since some
// nodes may have the only copies of the other account's ledger.
bool awaits_ledger(const Run& run, std::uint32_t range);

// Moves the run's end up to `last`, unless that would change an archived range.
bool lengthen(Run& run, TrainId last);
// Opens the range's trains that were called lost only for an outage. False if there are none.
bool reopen_lost_trains(Run& run, std::uint32_t range);
// Does so wherever the two accounts cannot be compared train by train, or else contests the range.
void contest_lost_trains(Run& run, const Run& other);

}  // namespace trainline::v4
