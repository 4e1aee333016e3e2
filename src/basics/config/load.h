#pragma once

#include <filesystem>
#include <stdexcept>

#include "config/config.h"

namespace trainline {

// A configuration or a command line that cannot be used. The program exits with 2.
struct ConfigError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Throws ConfigError, naming the file, the key and the cause.
Config load_config(const std::filesystem::path& file);
// The same, as if `file` had the text that `text_file` has.
Config load_config_text(const std::filesystem::path& file, const std::filesystem::path& text_file);

}  // namespace trainline
