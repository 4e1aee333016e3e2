#pragma once

#include <vector>

#include "catalog/range_size.h"
#include "catalog/run.h"

namespace trainline {

// These keep the recorded values small enough for the catalog. `readings` are the next for `run`.

inline constexpr std::size_t kShortValueBytes = 256;  // Any longer array or text is large.

// Lowers `trains_per_file` to most_trains_in_range().
void make_room_for(std::size_t bytes_per_train, RunSettings& settings);

// Lowers it so that a file of each source can be sealed in little memory.
void make_room_for(const std::vector<SourceSpec>& sources, RunSettings& settings);

// Of its arrays and long texts.
std::size_t large_bytes(const Readings& readings);

// Removes each series' first step if it only repeats the value with which `run`'s readings of the
// train before end. So a value that stands still is stored once in each range, however large it is.
void drop_repeats(Readings& readings, const Run& run);

// If the range or the catalog has no room for them, makes the new arrays and long texts unknown,
// and counts their trains as silences. Returns one such device, or "".
std::string drop_excess(Readings& readings, const Run& run);

}  // namespace trainline
