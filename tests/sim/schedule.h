#pragma once

#include <list>
#include <optional>

#include "sim/faults.h"

namespace trainline::sim {

// Draws faults at random, and begins and heals them. It keeps within what the promises cover, by
// destroying data on one disk only. It must outlast the hall's simulation.
class Schedule {
 public:
  explicit Schedule(Hall& hall);

  // Call at rest. Forgets what earlier faults allowed, and picks another disk to destroy.
  void begin_round(Duration span);
  // One fault, some time in the next `span`. Half of them lie in wait for a message of one kind and
  // strike its sender or receiver, since chance alone seldom hits the moments that matter.
  void add(Duration span);
  // Likewise, but this fault, for up to 3 s.
  void add_passing(Duration span, const std::function<Fault()>& begin);
  // This round's fault is of one node, and stays until `relent`.
  void persist() { persists_ = true; }
  void relent();
  [[nodiscard]] bool persists() const { return persists_; }
  // For a round that begins with a disk already lost.
  void spare_disks() { may_destroy_ = false; }

  [[nodiscard]] bool healed() const { return ongoing_ == 0; }
  [[nodiscard]] unsigned count() const { return count_; }
  // What this round's faults may cost, if each came alone.
  [[nodiscard]] const Fault& allowed() const { return allowed_; }

 private:
  struct Ambush {
    std::size_t kind = 0;  // Of message.
    unsigned let_pass = 0;
    bool sprung = false;
  };

  void spring(Ambush& ambush, std::optional<NodeId> target);
  void strike(std::optional<NodeId> target);
  NodeId any(Role role);
  Fault draw(std::optional<NodeId> target, Duration lasts);
  Fault on_node(NodeId node, Duration lasts);
  Fault on_storage(StorageSet nodes);
  // All that the hall is to survive, with this node among it. None if it could then not record.
  StorageSet draw_loss(unsigned node);
  Fault on_disk(unsigned node);
  Fault on_hall();

  Hall& hall_;
  Random& random_;
  std::vector<NodeId> nodes_;  // Those that were up when the round began.
  unsigned doomed_disk_ = 0;
  bool may_destroy_ = false;
  bool may_skew_far_ = false;
  bool persists_ = false;
  Action heal_lasting_;
  Disk::Image old_image_;
  std::list<Ambush> ambushes_;
  std::uint64_t start_request_ = 0;
  Duration start_requested_{};
  Fault allowed_;
  unsigned ongoing_ = 0;
  unsigned count_ = 0;
};

}  // namespace trainline::sim
