#pragma once

#include <span>
#include <string>
#include <string_view>

namespace trainline {

// "; did you mean X?" with the candidate nearest to `typed`, or nothing if none is near.
std::string did_you_mean(std::string_view typed, std::span<const std::string> candidates);

}  // namespace trainline
