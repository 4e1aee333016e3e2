#pragma once

#include <cstdint>
#include <optional>
#include <span>

// Which of a node's disks a file is written to.
namespace trainline {

struct DiskOffer {
  std::uint64_t free_bytes = 0;
  std::uint64_t room_bytes = 0;  // The part of that which is not kept for sealing.
  double s_per_byte = 0;         // 0 if it has not been measured lately.
  bool is_slow = false;          // It has held pieces up, and another is known to be much faster.
  unsigned files = 0;            // The range's other files that are being written to it.
  std::uint64_t chosen_at = 0;   // Rises with each choice.
};

// The disk that would write these bytes soonest. Of equals, the one with the most room, so that
// they fill together. Nothing if they fit on none.
std::optional<std::size_t> choose_disk(std::span<const DiskOffer> disks, std::uint64_t bytes);

// The same for a file that is on the disk `present`. It stays there while it has room, unless its
// last write was late and another disk is clearly better.
std::optional<std::size_t> choose_disk(std::span<const DiskOffer> disks, std::uint64_t bytes,
                                       std::size_t present, bool was_late);

}  // namespace trainline
