#pragma once

#include <optional>
#include <string>

#include "base/time.h"

namespace trainline::cli {

// The day, minute or second that a user has named. `end` is the first moment after it.
struct NamedTime {
  WallTime begin;
  WallTime end;
};

// Of "2027-01-05", "2027-01-05 13:04" or "2027-01-05 13:04:59", in local time. A T may stand for
// the space.
std::optional<NamedTime> parse_local_time(std::string text);

}  // namespace trainline::cli
