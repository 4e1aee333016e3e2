#pragma once

#include <filesystem>
#include <optional>

#include "base/descriptor.h"

// A copy of a hall has the same labels as the original. They are told apart by the roll on each
// disk, which names the own folder of the node that last used it. Calls block.
namespace trainline {

// Shows that this node is running, for as long as the result lives. Its disks are not locked, since
// they could then not be unmounted.
Descriptor lock_home(const std::filesystem::path& home);

// The own folder of another node that last used DISK/NODE, if that still exists.
std::optional<std::filesystem::path> other_user_of(const std::filesystem::path& folder,
                                                   const std::filesystem::path& home);
// Likewise, if that node is running.
std::optional<std::filesystem::path> running_user_of(const std::filesystem::path& folder,
                                                     const std::filesystem::path& home);

}  // namespace trainline
