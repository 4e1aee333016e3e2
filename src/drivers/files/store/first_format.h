#pragma once

#include <optional>
#include <string_view>

#include "files/store/seal.h"

namespace trainline {

// The index of a file that a release up to 0.4.0 sealed, as if it had been sealed today. Nothing if
// it is damaged.
std::optional<Seal> seal_of_first_format(std::string_view index);

}  // namespace trainline
