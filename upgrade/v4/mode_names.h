#pragma once

#include <array>
#include <string_view>

#include "v4/ids.h"
#include "v4/shape.h"

namespace trainline::v4 {

// As commands and files spell them.
inline constexpr std::array<std::string_view, 3> kProcessings{"raw", "offset", "photons"};
inline constexpr std::array<std::string_view, 2> kKeeps{"all", "hits"};

constexpr std::string_view processing_name(Processing processing) {
  return kProcessings.at(raw(processing));
}

constexpr std::string_view keep_name(Keep keep) { return kKeeps.at(raw(keep)); }

}  // namespace trainline::v4
