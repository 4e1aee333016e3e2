#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "protocol/mirror/catalog_mirror.h"
#include "protocol/mirror/proposer.h"
#include "storage/catalog_guard.h"
#include "storage/guarded_shelf.h"

namespace trainline {

// Keeps track of whose folder a storage node has. It tells the guarded shelf what the catalog says,
// watches for another folder taking the node's path, and has each one examined before it is used.
class FolderOwnership {
 public:
  struct Hooks {
    // Whether work that began on the previous folder is still under way. The next one waits for it.
    std::function<bool()> is_busy;
    // The folder has turned out to be the node's own, or has ceased to be.
    std::function<void()> on_changed;
  };

  FolderOwnership(Host& host, CatalogMirror& mirror, CatalogGuard& guard, LabelledShelf& disk,
                  GuardedShelf& shelf, Hooks hooks);

  void on_command(const Command& command);
  // The catalog has jumped to a snapshot.
  void on_replaced();
  // A disk has come or gone, with its run folders.
  void on_disks_changed() { examine_at_ = {}; }
  void on_tick();

  [[nodiscard]] Standing standing() const { return found_.standing; }
  // The node must leave the folder as it is.
  [[nodiscard]] bool is_somebody_elses() const { return standing() >= Standing::misplaced; }
  // Also true of a folder without a label, of which neither the catalog mark nor any run is known.
  [[nodiscard]] bool is_wrong_folder() const {
    return is_somebody_elses() || (!label() && guard_.alarmed() && found_.run_folders != 0 &&
                                   found_.unrecognised.size() == found_.run_folders);
  }
  [[nodiscard]] const std::optional<DiskLabel>& label() const { return found_.mount.label; }
  // The highest run number that has a folder, whether it is recognised or not.
  [[nodiscard]] RunId highest_run() const { return found_.highest_run; }
  // Of the run folders that are not of the catalog's runs. Empty if there is none.
  [[nodiscard]] std::string say_unrecognised() const;
  // Whether the shelf would store this piece of a train.
  [[nodiscard]] bool has_place_for(const PieceKey& key) const;
  [[nodiscard]] std::vector<std::string> warnings() const;

 private:
  void learn_catalog();
  void look();
  void on_looked(const Mount& mount);
  bool can_vouch();
  bool void_earlier_holds();
  [[nodiscard]] std::map<RunId, RunLabel> runs_to_rejoin() const;
  void examine(bool is_vouched_for);
  void on_examined(GuardedShelf::Findings found);
  void lose_standing();
  [[nodiscard]] std::string say_whose() const;

  Host& host_;
  CatalogMirror& mirror_;
  CatalogGuard& guard_;
  LabelledShelf& disk_;
  GuardedShelf& shelf_;
  Hooks hooks_;

  bool knows_catalog_ = false;
  HallId hall_{};
  std::optional<Mount> seen_;  // The guard's mark was read after this was.
  GuardedShelf::Findings found_;
  bool was_vouched_for_ = false;    // At the last examination.
  std::optional<DiskId> own_disk_;  // The last that was the node's own.
  std::optional<DiskId> hidden_disk_;
  std::optional<std::vector<Command>> renumberings_;  // That the catalog does not show yet.
  Proposer proposer_{host_, mirror_};
  bool went_by_peers_ = false;
  bool busy_ = false;
  Instant look_at_{};
  Instant examine_at_{};
};

}  // namespace trainline
