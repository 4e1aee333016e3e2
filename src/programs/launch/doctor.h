#pragma once

#include <string>
#include <vector>

#include "config/config.h"

namespace trainline {

struct Finding {
  enum class Level : std::uint8_t { ok, warning, problem };
  std::string check;
  Level level = Level::ok;
  std::string found;
  std::string fix;  // Empty if all is well, or if `found` already says what to do.
};

// Checks this machine against what its nodes need. It works whether or not they are running.
std::vector<Finding> examine_machine(const Config& config);

}  // namespace trainline
