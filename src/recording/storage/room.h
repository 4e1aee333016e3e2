#pragma once

#include <cstdint>

#include "catalog/run.h"
#include "config/config.h"

namespace trainline {

// Keeps count of a storage node's free space between two looks at its disk, and rations it.
//
//   |  for trains  |  for closing a run  |  for indexes  |  hall.keep_free_bytes  |  no space
//
// New trains use the first part, and the repair of sealed ranges what they will leave of it.
// Closing a run may take the second too, for a dark run's constants and for pieces that were stored
// on other nodes. The third is for ledgers and for the indexes that seal the files. The last is
// left to other nodes on this disk.
class Room {
 public:
  static constexpr std::uint64_t kPaddingBytes = 4096;  // Each piece is written as whole pages.

  Room(const Config& config, NodeId self);

  // `spent_before` is the part of spent() that had been written when the disk was asked.
  void measured(std::uint64_t free_bytes, std::uint64_t spent_before);
  void spend(std::uint64_t bytes);
  [[nodiscard]] std::uint64_t spent() const { return spent_; }

  [[nodiscard]] std::uint64_t for_trains() const;
  // The same for a forecast. It counts the neighbours' writes only once they have been seen.
  [[nodiscard]] std::uint64_t likely_for_trains() const;
  [[nodiscard]] std::uint64_t for_closing() const;
  // What is left once `to_come` more bytes of trains are stored here.
  [[nodiscard]] std::uint64_t for_repair(double to_come) const;
  // False until the first measurement.
  [[nodiscard]] bool is_full() const { return full_; }

 private:
  void judge();
  [[nodiscard]] std::uint64_t for_pieces(double writers) const;

  std::uint64_t not_for_pieces_;
  std::uint64_t only_for_closing_;
  std::uint64_t largest_piece_;
  unsigned neighbours_ = 0;  // The host's storage nodes, which may all be writing to this disk.
  double writers_ = 1;       // How many of them do, to judge by the last two measurements.
  bool writers_are_known_ = false;
  std::uint64_t free_ = UINT64_MAX;
  std::uint64_t spent_ = 0;
  std::uint64_t spent_at_measurement_ = 0;
  bool full_ = false;
};

// What one node must keep free for the trains that `run` has yet to record on `nodes` nodes.
double bytes_to_come(const Config& config, const Run& run, unsigned node, unsigned nodes);

}  // namespace trainline
