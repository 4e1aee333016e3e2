#pragma once

#include <cmath>
#include <string_view>

#include "base/time.h"
#include "config/section.h"

namespace trainline {

inline constexpr double kGiga = 1e9;

inline void read_seconds(Section& section, std::string_view key, Duration& into, double least,
                         double most) {
  if (const auto value = section.number(key, least, most)) into = from_seconds(*value);
}

template <class Size>
void read_bytes(Section& section, std::string_view key, Size& into, double unit, double least,
                double most) {
  if (const auto value = section.number(key, least, most)) into = std::llround(*value * unit);
}

}  // namespace trainline
