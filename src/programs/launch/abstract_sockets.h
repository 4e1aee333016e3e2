#pragma once

#include <sys/socket.h>

#include <optional>
#include <string_view>

namespace trainline {

// Who listens at this `sun_path`, found without a connection. Slow. The group is not filled in, and
// the pid is 0 if this process may not look into that one.
std::optional<ucred> look_up_listener(std::string_view path);

}  // namespace trainline
