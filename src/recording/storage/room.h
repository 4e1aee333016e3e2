#pragma once

#include <cstdint>
#include <functional>
#include <utility>

#include "catalog/catalog.h"
#include "config/config.h"

namespace trainline {

// What a piece needs room for. Each leaves some to those before it.
enum class RoomUse : std::uint8_t {
  ledger,     // It may take the last byte, like the indexes that seal the files.
  parity,     // Of a train that is on disk, and would be lost without it.
  closing,    // A first seal: a dark run's constants, and pieces that landed on other nodes.
  recording,  // New trains.
  repair,     // It leaves what the run that is recording needs.
  move,       // Of a range that is safe where it is, as in a drain.
};
RoomUse use_of(const Catalog& catalog, const PieceKey& key, bool is_salvaged);
inline bool is_yielding(RoomUse use) { return use > RoomUse::recording; }

// What one node must keep free for the trains that `run` has yet to record on `nodes` nodes.
double bytes_to_come(const Config& config, const Run& run, unsigned node, unsigned nodes);
// The same for all open runs.
struct Forecast {
  double bytes = 0;
  RunId endless{};  // One that would go on until the disks are full.
};
Forecast forecast_of(const Config& config, const Catalog& catalog, unsigned node, unsigned nodes);

// What a node has yet to store of the runs so far, beside their trains.
struct Dues {
  std::uint64_t values = 0;  // Of devices. They come with the ledgers.
  std::uint64_t constants = 0;
  std::uint64_t indexes = 0;     // Of ranges that wait to be sealed, beyond the usual ones.
  bool are_last_trains = false;  // Some are on their way, and no more will be triggered.
};
Dues dues_of(const Config& config, const Catalog& catalog, unsigned node, StorageSet nodes,
             WallTime now);

// Keeps count of a storage node's free space between two looks at its disk, and rations it.
//
//   |  for trains  |  for closing a run  |  for indexes  |  hall.keep_free_bytes  |  no space
//
// The last part is left to other nodes on this disk. The second grows with the node's dues, and a
// run's last trains may use the rest of it.
class Room {
 public:
  // While it lives, the room asks for its dues at each measurement.
  class Debtor {
   public:
    Debtor(Room& room, std::function<Dues()> dues) : room_(room) {
      room_.look_at_dues_ = std::move(dues);
    }
    Debtor(const Debtor&) = delete;
    Debtor& operator=(const Debtor&) = delete;
    ~Debtor() { room_.look_at_dues_ = nullptr; }

   private:
    Room& room_;
  };

  Room(const Config& config, NodeId self);

  // `spent_before` is the part of spent() that had been written when the disk was asked.
  void measured(std::uint64_t free_bytes, std::uint64_t spent_before);
  // False if there is too little for that use.
  bool take(RoomUse use, std::uint64_t bytes, const Forecast& to_come = {});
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
  [[nodiscard]] std::uint64_t for_recording() const;
  [[nodiscard]] std::uint64_t kept(std::uint64_t at_least) const;  // For closing.
  [[nodiscard]] std::uint64_t kept_from_trains() const;
  [[nodiscard]] double likely_writers() const { return writers_are_known_ ? writers_ : 1; }
  [[nodiscard]] std::uint64_t left_for(RoomUse use, const Forecast& to_come) const;
  [[nodiscard]] std::uint64_t for_anything(double writers) const;
  [[nodiscard]] std::uint64_t for_pieces(double writers) const;

  std::uint64_t for_others_;
  std::uint64_t for_indexes_;
  std::uint64_t only_for_closing_;
  std::uint64_t largest_piece_;
  unsigned neighbours_ = 0;  // The host's storage nodes, which may all be writing to this disk.
  double writers_ = 1;       // How many of them do, to judge by the last two measurements.
  bool writers_are_known_ = false;
  std::uint64_t free_ = UINT64_MAX;
  std::uint64_t spent_ = 0;
  std::uint64_t spent_at_measurement_ = 0;
  std::function<Dues()> look_at_dues_;
  Dues dues_;
  std::uint64_t spent_on_constants_ = 0;  // Of those that are due.
  RunId endless_{};
  std::uint64_t moved_in_ = 0;  // Beside that run.
  bool full_ = false;
};

}  // namespace trainline
