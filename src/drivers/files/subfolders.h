#pragma once

#include <filesystem>

namespace trainline {

// As create_directories, but throws if a run's folder above `path` is gone. Its file system may
// have been unmounted, and nothing must go into the bare mount point.
void make_subfolders(const std::filesystem::path& path);

}  // namespace trainline
