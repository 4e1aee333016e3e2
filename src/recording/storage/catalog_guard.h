#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "protocol/mirror/catalog_copy.h"
#include "protocol/mirror/catalog_mirror.h"
#include "storage/shelf.h"

namespace trainline {

// Keeps a storage node from acting on a catalog that lacks something which its disk has seen. Run
// numbers and verdicts might repeat in that one, and acting on it would destroy saved data. It
// also keeps the node's side of the epochs (control/log/catalog_check.h).
class CatalogGuard {
 public:
  CatalogGuard(Host& host, CatalogMirror& mirror, LabelledShelf& disk, Shelf& shelf)
      : host_(host),
        mirror_(mirror),
        disk_(disk),
        copy_(host, shelf, mirror.catalog(), [&disk] { disk.back_up_catalog(); }) {}

  // Calls `done` once the disk remembers the catalog as it is now. After that, even a restart
  // cannot make this node act on an older one. It is not called if an epoch begins without that.
  void remember(std::function<void()> done);
  // Answers once all the node's disks have the change, or it is clear that they will not.
  void on_request(NodeId from, const CopyRequest& request);
  // The node's report is the answer.
  void on_request(const PromiseRequest& request);
  // These three follow the mirror's hooks.
  void on_command(const Command& command);
  void on_entry(std::string_view entry);
  void on_replaced();
  // Another folder has taken the place of the node's. What waited to be remembered is dropped.
  void reread();
  // A disk has come or gone, and may have had files of runs that are open.
  void on_disks_changed() { is_stale_ = true; }
  void on_tick(bool is_own_folder);

  [[nodiscard]] CatalogCopy& copy() { return copy_; }
  // Nothing until the disk has been read.
  [[nodiscard]] std::optional<CatalogPosition> position() const;
  [[nodiscard]] FolderState folder_state() const;
  // The node once held a share of the run, and its present folder is older than the run. So the
  // folder that it had then may still exist.
  [[nodiscard]] bool has_forgotten(RunId run) const {
    return found_ && found_->forgotten.contains(run);
  }
  // For the label of a folder that has none yet.
  [[nodiscard]] BlankUntil blank_until() const;
  // How long the disk has been busy with the copy.
  [[nodiscard]] Duration backlog() const { return copy_.backlog(); }
  // The catalog is known to have all that the disk has seen.
  [[nodiscard]] bool trusted() const { return can_compare() && !alarmed(); }
  // No control node has served it since it started, or is in reach. It has its hall's catalog from
  // a peer, by which the folder is still in use.
  [[nodiscard]] bool goes_by_peers() const;
  [[nodiscard]] bool alarmed() const { return (can_compare() && knows_more()) || is_written_off(); }
  // An operator has had the hall go on without this folder. It is only read from then on.
  [[nodiscard]] bool is_written_off() const;
  // The range is deleted or freed, by an order that a later epoch may still lack.
  [[nodiscard]] bool awaits_confirmation(RangeKey range) const;

 private:
  struct Found {
    Stamp mark;  // Counts only on a disk that has no copy yet.
    FolderState report;
    Instant at;
    BlankUntil blank_until;  // As its label says.
    unsigned owner = 0;      // Likewise.
    std::set<RunId> forgotten;
  };

  struct Asker {
    Stamp change;
    Instant since;
    bool is_served = false;  // The live catalog has the change, which is on its way to the disks.
  };

  [[nodiscard]] bool can_compare() const { return found_ && copy_.is_loaded() && mirror_.synced(); }
  [[nodiscard]] bool knows_more() const { return copy_.is_ahead() || has_later_mark(); }
  [[nodiscard]] bool has_later_mark() const;
  [[nodiscard]] bool is_own_by_label(HallId hall) const;
  void recall_blankness(Found& found) const;
  void serve_askers();

  Host& host_;
  CatalogMirror& mirror_;
  LabelledShelf& disk_;
  CatalogCopy copy_;
  std::optional<Found> found_;
  std::map<std::pair<NodeId, std::uint64_t>, Asker> askers_;  // By their request.
  Watermark last_order_;                    // Of a deletion, or of whatever a snapshot has brought.
  std::map<RangeKey, Watermark> freeings_;  // Until they are confirmed.
  Epoch announced_{};  // Its first copy has been reported, or will be once it is written.
  bool reading_ = false;
  bool is_stale_ = false;
  unsigned folder_ = 0;  // Counts rereadings, to tell which folder a finished job was for.
};

}  // namespace trainline
