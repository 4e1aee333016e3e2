#pragma once

#include <array>

#include "catalog/catalog.h"
#include "catalog/layout.h"
#include "protocol/node.h"
#include "protocol/schedule_times.h"
#include "protocol/usual_time.h"

namespace trainline {

// Which storage nodes a builder can send pieces to. Which of them are slow is not for it to judge:
// the run's table says that.
class StorageView {
 public:
  StorageView(Host& host, const Config& config, const Catalog& catalog)
      : host_(host), catalog_(catalog), times_(config) {}

  [[nodiscard]] const Run* run(RunId id) const { return catalog_.find(id); }
  [[nodiscard]] RunSettings rule_for(const RunSettings& run) const {
    return catalog_.rule_for(run);
  }

  void on_link(unsigned node, bool up);
  void heard_from(unsigned node);
  // Takes a node's word that it drains or is full, or that its disk lags. False for any other.
  bool on_message(unsigned node, const Message& message);

  // These nodes have been offered pieces, and have yet to acknowledge them. One that says nothing
  // is asked for a sign of life, which tells a long queue from a dead node.
  void await(StorageSet nodes);
  // The nodes that have not given one, although most others are alive.
  [[nodiscard]] StorageSet silent() const { return silent_; }
  // Most have not given one: all of storage has stalled, or this builder is cut off from it.
  [[nodiscard]] bool is_stalled() const { return stalled_ && 2 * pinged_.size() > linked_.size(); }

  // The nodes that have just said that pieces queue for their disks.
  [[nodiscard]] StorageSet with_lagging_disks() const;

  [[nodiscard]] StorageSet linked() const { return linked_; }
  // The linked nodes that have room for new trains.
  [[nodiscard]] StorageSet with_room() const { return linked_ - full_; }
  // The linked nodes, without those that are full, silent or draining if enough are left.
  [[nodiscard]] StorageSet preferred(const RunSettings& run) const;

  // Storage has taken a train that had been waiting since `ready`.
  void note_stored(Instant ready) {
    stored_at_ = host_.now();
    if (!std::exchange(parked_, false)) storing_time_ = stored_at_ - ready;
    latest_stored_ = std::max(latest_stored_, ready);
  }
  // How long the last train that needed no parking waited.
  [[nodiscard]] Duration storing_time() const { return storing_time_; }
  // For how long a train that has waited since `ready` has made no way: storage has taken nothing,
  // or has gone on to later trains. Time in a moving queue does not count. Otherwise, in a long
  // overload, every train would be given up just as its turn came.
  [[nodiscard]] Duration neglected_for(Instant ready) const {
    return std::max(host_.now() - std::max(ready, stored_at_), latest_stored_ - ready);
  }

  void note_parking() {
    ++parkings_;
    parked_ = true;
  }
  [[nodiscard]] std::uint64_t parkings() const { return parkings_; }

 private:
  struct Peer {
    Instant heard{};
    Instant pinged{};
    Instant disk_lags_until{};
  };

  [[nodiscard]] StorageSet unanswered_for(Duration span) const;

  Host& host_;
  const Catalog& catalog_;
  ScheduleTimes times_;
  StorageSet linked_;
  StorageSet draining_;
  StorageSet full_;
  StorageSet pinged_;  // And not heard since.
  StorageSet silent_;
  bool stalled_ = false;
  UsualTime answer_time_;  // To a ping.
  Duration storing_time_{};
  bool parked_ = false;  // Since a train was last stored.
  std::array<Peer, StorageSet::kCapacity> peers_{};
  Instant stored_at_{};
  Instant latest_stored_{};
  std::uint64_t parkings_ = 0;
};

}  // namespace trainline
