#pragma once

#include <optional>
#include <string>

#include "config/config.h"

// What `doctor` makes of hall.survive and hall.at_least, or of their defaults.
namespace trainline {

// The bytes of parity for each byte of frames, while these storage nodes work.
double parity_share(const Config& config, StorageSet nodes);
// Two sentences: the floor, and what the aim costs.
std::string protection_text(const Config& config);
// Nothing if a majority of the control nodes outlasts the loss that runs are to survive.
std::optional<std::string> shortfall_of_control(const Config& config);
// Nothing unless that loss can leave enough storage nodes to save trains, but too few to confirm a
// change.
std::optional<std::string> shortfall_of_storage(const Config& config);

}  // namespace trainline
