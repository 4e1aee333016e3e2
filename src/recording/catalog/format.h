#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace trainline {

// Log entries, snapshots and ledger blocks begin with this. Their structs are encoded field by
// field, so raise the number, and kProtocolVersion, with any change to one that they hold.
inline constexpr std::string_view kFormatMark = "TLCAT002";

inline std::string with_format_mark(const std::string& body) {
  return std::string(kFormatMark) + body;
}

// Nothing if `stored` is of another format.
inline std::optional<std::string_view> without_format_mark(std::string_view stored) {
  if (!stored.starts_with(kFormatMark)) return std::nullopt;
  return stored.substr(kFormatMark.size());
}

}  // namespace trainline
