#pragma once

#include <map>
#include <string_view>

namespace trainline::console {

// The contents of the files under web/, by their paths, such as "/app.js".
using Assets = std::map<std::string_view, std::string_view>;
const Assets& assets();

}  // namespace trainline::console
