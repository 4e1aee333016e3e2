#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

namespace trainline::v4 {

// Log entries, snapshots and ledger blocks begin with a mark that names their format. Their structs
// are encoded field by field, so a release that changes one of them needs a new mark, a new
// kProtocolVersion, and the field counts of the format before it (old_formats.cpp).
inline constexpr std::array<std::string_view, 4> kFormatMarks{"TLCAT002", "TLCAT003", "TLCAT004",
                                                              "TLCAT005"};
inline constexpr std::string_view kFormatMark = kFormatMarks.back();
inline constexpr unsigned kOldestCatalogFormat = 2;
inline constexpr unsigned kCatalogFormat = kOldestCatalogFormat + kFormatMarks.size() - 1;

inline std::string with_format_mark(const std::string& body) {
  return std::string(kFormatMark) + body;
}

// Nothing if `stored` is of another format.
inline std::optional<std::string_view> without_format_mark(std::string_view stored) {
  if (!stored.starts_with(kFormatMark)) return std::nullopt;
  return stored.substr(kFormatMark.size());
}

// The number in its mark, or 0 if this release cannot read it.
inline unsigned format_of(std::string_view stored) {
  for (unsigned index = 0; index < kFormatMarks.size(); ++index) {
    if (stored.starts_with(kFormatMarks[index])) return kOldestCatalogFormat + index;
  }
  return 0;
}

inline bool is_readable_format(std::string_view stored) { return format_of(stored) != 0; }

}  // namespace trainline::v4
