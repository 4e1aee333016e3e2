#pragma once

#include <optional>
#include <string>
#include <vector>

#include "http/server.h"

namespace trainline::console {

// Keeps other web pages in an operator's browser away from the console. It says why a request is
// refused, if it is. `names` are this server's host names, in lower case.
//
// A page that has rebound its own name to this address passes as same-origin, so the Host header
// must be one of `names` or a numeric address, which cannot be rebound.
std::optional<std::string> objection_to(const http::Request& request,
                                        const std::vector<std::string>& names);

}  // namespace trainline::console
