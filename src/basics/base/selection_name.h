#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>

namespace trainline {

// The source under which a run's files say why each of a module's frames was kept.
inline std::string selection_source_name(std::string_view detector, unsigned module) {
  return fmt::format("{}/KEEP/{}CH0:output", detector, module);
}

}  // namespace trainline
