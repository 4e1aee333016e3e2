#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace trainline {

// Log entries, snapshots and ledger blocks begin with a mark that names their format. Their structs
// are encoded field by field, so a release that changes one of them needs a new mark, a new
// kProtocolVersion, and a reader for the format before it (format2.h).
inline constexpr std::string_view kFormatMark = "TLCAT003";
inline constexpr std::string_view kFormat2Mark = "TLCAT002";

inline std::string with_format_mark(const std::string& body) {
  return std::string(kFormatMark) + body;
}

// Nothing if `stored` is of another format.
inline std::optional<std::string_view> without_format_mark(std::string_view stored) {
  if (!stored.starts_with(kFormatMark)) return std::nullopt;
  return stored.substr(kFormatMark.size());
}

inline bool is_readable_format(std::string_view stored) {
  return stored.starts_with(kFormatMark) || stored.starts_with(kFormat2Mark);
}

}  // namespace trainline
