#pragma once

#include "config/config.h"

namespace trainline {

// Sees to it that nodes started here will have credentials, if the hall needs them, or else throws
// ConfigError. The first node of a hall to start makes its secrets, which is all that machines with
// a shared folder need. Once a node runs elsewhere, new ones would split the hall.
void prepare_secrets(const Config& config);

// Whether the hall needs secrets that this machine lacks, and none of its nodes listens.
bool is_yet_to_start(const Config& config);

}  // namespace trainline
