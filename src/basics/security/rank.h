#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/ids.h"

namespace trainline::security {

// The kinds of credentials. Each may do all that the ones before it may.
enum class Rank : std::uint8_t { observer, operator_, node };  // NOLINT: operator is a keyword.

inline constexpr std::array kRanks{Rank::observer, Rank::operator_, Rank::node};

constexpr std::string_view rank_name(Rank rank) {
  constexpr std::array<std::string_view, 3> kNames{"observer", "operator", "node"};
  return kNames.at(raw(rank));
}

inline constexpr const char* kOnlyOperators =
    "only operators may do that, and these are an observer's credentials";

}  // namespace trainline::security
