#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "catalog/keys.h"

// Which of a node's disks a file is written to.
namespace trainline {

// A host's storage nodes have the same disks. For each range they share them out, so that one disk
// has only one node's pieces of a train, and parity can replace them.
struct Turns {
  unsigned place = 0;  // Of a node among those of its host.
  unsigned nodes = 1;

  [[nodiscard]] bool is_own(RangeKey range, unsigned disk, unsigned disks) const;
};

// By disk, the disk whose turn it follows: as a rule, itself. But a node that has no usable disk is
// lent one by a node that has several. No other turn shifts, so it does little harm if the nodes
// disagree on what is usable.
std::vector<unsigned> lend_turns(RangeKey range, unsigned nodes, const std::vector<bool>& usable);

struct DiskOffer {
  std::uint64_t free_bytes = 0;
  std::uint64_t room_bytes = 0;  // The part of that which is not kept for sealing.
  double s_per_byte = 0;         // 0 if it has not been measured lately.
  bool is_slow = false;          // It has held pieces up, and another is known to be much faster.
  bool in_turn = true;
  unsigned files = 0;           // The range's other files that are being written to it.
  std::uint64_t chosen_at = 0;  // Rises with each choice.
  unsigned turn = 0;            // A node that it is in turn for.

  [[nodiscard]] bool takes_files() const { return room_bytes != 0 && !is_slow; }
};

// The disk that would write these bytes soonest. Of equals, the one with the most room, so that
// they fill together. Nothing if they fit on none.
std::optional<std::size_t> choose_disk(std::span<const DiskOffer> disks, std::uint64_t bytes);

// The same for a file that is on the disk `present`. It stays there while it has room, unless its
// last write was late and another disk is clearly better.
std::optional<std::size_t> choose_disk(std::span<const DiskOffer> disks, std::uint64_t bytes,
                                       std::size_t present, bool was_late);

}  // namespace trainline
