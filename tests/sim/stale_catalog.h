#pragma once

#include "sim/control_loss.h"

namespace trainline::sim {

// The story in which the only nodes that know how a run went on are the last to come back.
//
// Some storage nodes die, and the hall records on without them. Then all power fails. The control
// nodes come back with no disks, or with those of the moment of that death, and at first only with
// the storage nodes that died. Sometimes the others' copies of the catalog are as old, so that only
// their pieces prove what was saved.
class StaleCatalog {
 public:
  // The hall must have three storage nodes or more, all up.
  explicit StaleCatalog(Hall& hall);

  // The late nodes get old copies of the catalog, and the operator is sure to give trains up.
  [[nodiscard]] bool proves_by_pieces() const { return by_pieces_; }

  void kill_early_nodes();
  void cut_power_and_start_early_nodes();
  // The late nodes are back for only as long as it takes to begin an epoch. The operator may then
  // give trains up.
  void lose_late_nodes_again();
  void start_late_nodes();
  // The operator goes on without the late nodes. Nothing but their folders is checked after that.
  void write_off_late_nodes();
  void check_that_late_folders_are_left_alone();
  [[nodiscard]] bool can_record() const;

 private:
  Hall& hall_;
  bool by_pieces_;
  StorageSet early_;
  StorageSet late_;
  ControlBackup backup_;
  std::map<unsigned, std::vector<std::string>> old_copies_;  // Of the late nodes' catalogs.
  Fault wrong_clock_;
};

// As `trainline recover --without` does. Fails the world if the catalog is not served after that.
void recover(Hall& hall, StorageSet without);
// Gives that order if the hall asks for it, and has lost more folders than it can do without. Gives
// a node whose folder is written off an empty one.
void write_off_lost_folders(Hall& hall);
// As `trainline recover --give-up` does, once the catalog is served.
void give_up(Hall& hall);
// The coordinator asks for that, as a run waits for storage nodes.
bool asks_to_give_up(Hall& hall);

}  // namespace trainline::sim
