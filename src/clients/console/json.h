#pragma once

#include <nlohmann/json.hpp>

#include <string>

namespace trainline::console {

using Json = nlohmann::json;

// A driver's text need not be UTF-8.
inline std::string text_of(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace trainline::console
