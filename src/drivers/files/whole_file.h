#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "files/hdf5.h"

// Small files that appear under their names only once they are whole and fsynced. Each function
// returns the path, or throws std::runtime_error.
namespace trainline {

// `fill` is called with hdf5::lock() held.
std::filesystem::path write_hdf5_file(const std::filesystem::path& path,
                                      const std::function<void(hid_t file)>& fill);
std::filesystem::path write_text_file(const std::filesystem::path& path, std::string_view text);

}  // namespace trainline
