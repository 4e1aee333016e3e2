#pragma once

#include <array>
#include <string_view>

#include "base/ids.h"
#include "base/shape.h"

namespace trainline {

// As commands and files spell them.
inline constexpr std::array<std::string_view, 3> kProcessings{"raw", "offset", "photons"};
inline constexpr std::array<std::string_view, 4> kKeeps{"all", "hits", "spots", "none"};

constexpr std::string_view processing_name(Processing processing) {
  return kProcessings.at(raw(processing));
}

constexpr std::string_view keep_name(Keep keep) { return kKeeps.at(raw(keep)); }

}  // namespace trainline
