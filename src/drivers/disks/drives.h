#pragma once

#include <cstdint>
#include <filesystem>

namespace trainline {

// Whether two file systems, given by their device numbers, are one or lie on a common drive: as
// partitions, logical volumes or parts of a software RAID. `blocks` is the kernel's list of them.
bool share_a_drive(std::uint64_t one, std::uint64_t other,
                   const std::filesystem::path& blocks = "/sys/dev/block");

}  // namespace trainline
