#pragma once

#include <string_view>

namespace trainline {

// An observer may join only the streams' groups whose names begin so.
inline constexpr std::string_view kObserversGroup = "observers' ";

}  // namespace trainline
