#pragma once

#include <array>
#include <map>
#include <optional>
#include <utility>

#include "delivery/intake_meter.h"
#include "protocol/transfer/piece_sender.h"

namespace trainline {

// Sends a builder's pieces, and times how long each waits for its storage node. The builder draws
// no conclusion from that. It tells the coordinator, which sees all builders' times.
//
// Until a piece has left, the time in which this builder's own link is busy is no wait for storage,
// unless the node is silent. The link is taken to send as fast as it receives. Nor is the time that
// grants and acknowledgements usually spend in the network's queues.
class StorageTimer {
 public:
  // A trial's piece is given up after `patience`.
  StorageTimer(Host& host, PieceSender& sender, const IntakeMeter& meter, Duration patience)
      : host_(host), sender_(sender), meter_(meter), patience_(patience) {}

  void offer(unsigned node, const PieceOffer& offer, Bytes so_far);
  void cancel(unsigned node, const PieceKey& key);
  void heard_from(unsigned node) { heard_at_work_.at(node) = work_; }
  void on_pull(unsigned node, const PiecePull& pull);
  void on_ended(unsigned node, const PieceKey& key, bool accepted);
  void on_tick();

  WaitsByNode take_waits();

 private:
  using Id = std::pair<unsigned, PieceKey>;
  // Of a piece that is whole.
  struct Wait {
    Instant since;
    std::uint32_t size = 0;
    Duration began_at_work{};
    std::optional<Duration> leaves_at_work;  // Once all of it has been granted.
  };

  // `pieces` is how many it stands for.
  void note(unsigned node, const Wait& wait, unsigned pieces = 1);

  Host& host_;
  PieceSender& sender_;
  const IntakeMeter& meter_;
  Duration patience_;
  Duration work_{};  // What the link needs for all the bytes that were ever granted.
  Instant busy_until_{};
  std::array<Duration, StorageSet::kCapacity> heard_at_work_{};
  std::map<unsigned, std::map<PieceKey, Wait>> waiting_;  // By node.
  std::map<Id, Instant> trials_;  // When each last grew. They outlast their attempts.
  WaitsByNode waits_;
};

}  // namespace trainline
