#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "catalog/keys.h"

// What one file system looks like through several mounts. All of it blocks.
namespace trainline {

// Its device number. The subvolumes of one btrfs, and the datasets of one ZFS pool, have numbers of
// their own, but get the same one here. `mounts` is the kernel's table.
std::uint64_t file_system_of(const std::filesystem::path& path,
                             const char* mounts = "/proc/self/mounts");

// Those by which any node that has the file too can tell (storage/file_identity.h). Files of two
// network file systems can match, if they have the same key and inode. None if there is no file.
std::vector<std::uint64_t> identities_in_the_hall(const std::filesystem::path& file, FileKey key);

}  // namespace trainline
