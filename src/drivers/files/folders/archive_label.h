#pragma once

#include <filesystem>
#include <optional>

#include "catalog/export.h"
#include "catalog/identity.h"

// The file that makes a folder a hall's archive, so that an empty mount point is never taken for
// it. Failures throw std::runtime_error.
namespace trainline {

// Reads the label past the cache, and throws unless it is there and names this hall.
ArchiveId identify_archive(const std::filesystem::path& dir, HallId hall);

// Whether it has the label of any hall. It never throws.
bool is_an_archive(const std::filesystem::path& dir);

// Labels a folder that exists. False if it has this hall's label already.
bool label_archive(const std::filesystem::path& dir, HallId hall, ArchiveId archive);

// Makes it, unless it exists, in the very folder that has the label: that may be unmounted at any
// moment.
void make_folder_in_archive(const std::filesystem::path& folder);

// Throws unless the archive's file system has them.
void require_file_locks(const std::filesystem::path& dir);

}  // namespace trainline
