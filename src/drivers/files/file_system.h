#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "catalog/keys.h"

// What one file system looks like through several mounts. All of it blocks.
namespace trainline {

// Its device number. The subvolumes of one btrfs, and the datasets of one ZFS pool, have numbers of
// their own, but get the same one here. `mounts` is the kernel's table.
std::uint64_t file_system_of(const std::filesystem::path& path,
                             const char* mounts = "/proc/self/mounts");

// As identity_of, but also equal on all machines that mount the file's network file system. Files
// of two such file systems can then have the same one, if they have the same key and inode.
std::optional<std::uint64_t> identity_in_the_hall(const std::filesystem::path& file, FileKey key);

}  // namespace trainline
