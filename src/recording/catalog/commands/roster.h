#pragma once

#include <cstdint>
#include <string>

#include "base/roster.h"

namespace trainline {

// Takes effect only as the next revision. The nodes that stay keep their duties.
struct SetRoster {
  Roster roster;
};

// Takes effect only if it makes this revision of the roster.
struct SetDuty {
  std::uint64_t revision = 0;
  NodeId node;
  Duty duty = Duty::serving;
  std::uint64_t drain_mark = 0;  // With `drained`.
  std::string spare;             // Of a front-end, as in the roster.
};

}  // namespace trainline
