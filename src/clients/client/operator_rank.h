#pragma once

#include "config/config.h"

namespace trainline {

// Throws ClientError for an observer, whose orders the nodes would drop without a word.
void require_operator(const Config& config);

}  // namespace trainline
