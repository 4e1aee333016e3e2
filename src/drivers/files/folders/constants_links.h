#pragma once

#include <filesystem>
#include <set>
#include <vector>

#include "files/folders/manifest.h"

// Folders on one disk share their constants by hard links. A shared file is read-only, and is never
// linked between a user's folder and one that the hall has written. Nothing here throws: the hall
// has the constants too.
namespace trainline {

// Where a fetch looks: the folders that this user has asked about before, which it lists under
// ~/.cache/trainline, and those beside `folder`. It leaves out `exports`, and those in archives.
std::vector<std::filesystem::path> fetched_folders(const std::filesystem::path& folder,
                                                   const Manifest& wanted,
                                                   const std::set<std::filesystem::path>& exports);
// Where an export looks: the newest other run with these constants, if `folder` is in an archive.
std::vector<std::filesystem::path> archived_folders(const std::filesystem::path& folder,
                                                    const Manifest& wanted);

// Gives `folder` drafts that are links to the constants that `wanted` names, if one of the `others`
// has them intact, and returns their sums.
std::vector<FileSum> link_constants(const std::filesystem::path& folder, const Manifest& wanted,
                                    const std::vector<std::filesystem::path>& others);

// Makes the constants that 0.3.1 or earlier has shared read-only, if this user may.
void protect_shared_constants(const std::filesystem::path& folder, const Manifest& manifest);

}  // namespace trainline
