#pragma once

#include <map>
#include <string>

#include "base/ids.h"
#include "base/time.h"

namespace trainline {

// What the open trains of each run wait for, by its number. The text follows "waits for", and stays
// the same while its cause does.
using RunWaits = std::map<std::uint32_t, std::string>;

inline constexpr Duration kTellOfWaitAfter = 3s;
// It ends the text once the patience has passed.
inline constexpr const char* kAdviceToGiveUp =
    ". To do without those trains, run `trainline recover --give-up`";

}  // namespace trainline
