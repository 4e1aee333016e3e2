#pragma once

#include <filesystem>
#include <string_view>

namespace trainline::cli {

// Writes a file that the user has named. If that fails or is cut short, the old file is untouched.
// A link is followed, and permissions are kept. A pipe or a terminal is just written to.
// Throws std::system_error.
void replace_file(const std::filesystem::path& path, std::string_view contents);

}  // namespace trainline::cli
