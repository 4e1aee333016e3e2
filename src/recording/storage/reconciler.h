#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/mirror/proposer.h"
#include "storage/freeing_proofs.h"
#include "storage/loss_watch.h"
#include "storage/range_repair.h"
#include "storage/scrubber.h"
#include "storage/spare_time.h"
#include "storage/unsettled_shares.h"

namespace trainline {

// Makes a storage node hold what the catalog says it should. Sealing a range, fetching pieces that
// landed elsewhere, rebuilding a lost disk, taking over a dead node's share and deleting are all
// one operation: a pass over the range (range_repair.h). This class decides which ranges get a
// pass, and when.
class Reconciler {
 public:
  Reconciler(Host& host, const Config& config, CatalogMirror& mirror, CatalogGuard& guard,
             Shelf& shelf, PieceStore& store, RangeReader& reader, ConstantsBorrower& borrower,
             Rebuilder& rebuilder, SpareTime& spare);

  void on_command(const Command& command);
  void on_beat(const ControlBeat& beat) { proofs_.on_beat(beat); }
  // True if the message was for the reconciler.
  bool on_message(NodeId from, const Message& message) {
    return handover_.on_message(from, message);
  }
  void on_link(NodeId peer, bool up) {
    handover_.on_link(peer, up);
    losses_.on_link(peer, up);
  }
  // Goes over every range in the catalog or on the shelf.
  void check_everything();
  // Pieces may be gone from the shelf.
  void doubt_disks() { unsettled_.doubt_disks(); }
  void suspect(RangeKey range);
  void set_departure(Departure departure) { context_.departure = departure; }
  [[nodiscard]] Departure departure() const { return context_.departure; }

  // Call once the mirror is synced, and then often unless it can rest.
  void advance();
  // Call instead while the folder may not be changed. Passes end, and what they found is dropped.
  void wind_down();
  // How long it has nothing to do, unless it is told something.
  [[nodiscard]] Duration rest() const;

  [[nodiscard]] bool is_working() const { return !passes_.empty(); }
  [[nodiscard]] std::size_t ranges_to_check() const;
  // The runs of which it may lack pieces that the catalog says it holds. `doubts_all` is for while
  // `check_everything` is due.
  [[nodiscard]] std::size_t exposed_runs(bool doubts_all) const;
  // A range that has never been sealed has been out of reach for long.
  [[nodiscard]] bool blocked() const;
  [[nodiscard]] std::vector<std::string> warnings() const;
  // Of its share, by dark run.
  [[nodiscard]] const std::map<RunId, ModuleSet>& lacking_constants() const {
    return lacking_constants_;
  }
  [[nodiscard]] bool is_checking_constants() const;
  [[nodiscard]] const UnlistedAccount& unlisted() const { return unlisted_; }
  [[nodiscard]] std::uint64_t repaired_bytes() const { return repaired_bytes_; }
  [[nodiscard]] std::uint64_t scrubbed_bytes() const { return scrubber_.scrubbed_bytes(); }

 private:
  // Each has its own queue, and its own passes at once.
  enum class Lane : std::uint8_t {
    sealing,    // Never sealed: `run wait` is waiting.
    constants,  // They are small, and whole runs depend on them.
    routine,
    recheck,
  };
  struct Pass {
    std::shared_ptr<RangeRepair> repair;
    Lane lane = Lane::routine;
    bool deleted = false;  // When it began.
  };
  struct Obstacle {
    Instant since;
    std::string cause;
    bool is_loss = false;  // So no other node could do better.
  };
  struct Proposal {
    std::vector<Command> commands;
    Proposer proposer;
  };

  void queue(RangeKey range);
  void queue_unplaced();
  void collect_ended();
  void conclude(RangeKey range, const RangeRepair::Result& result);
  void retry_later(RangeKey range, const RangeRepair::Result& result);
  void propose(RangeKey range, std::vector<Command> commands);
  void start_from(Lane lane);
  [[nodiscard]] bool must_wait(RangeKey range) const;
  [[nodiscard]] bool is_closing(RangeKey range) const;
  [[nodiscard]] bool is_queued(RangeKey range) const;
  [[nodiscard]] bool is_noting_a_loss(RangeKey range) const;
  void note_damage(const std::vector<std::string>& problems);
  void repeat_proposals();
  [[nodiscard]] unsigned trains_at_once(RangeKey range) const;

  Host& host_;
  CatalogMirror& mirror_;
  const SpareTime& spare_;
  RangeRepair::Context context_;
  Handover handover_;
  LossWatch losses_;
  UnsettledShares unsettled_;
  std::array<std::set<RangeKey>, raw(Lane::recheck) + 1> queues_;
  std::map<RunId, ModuleSet> lacking_constants_;
  std::set<RangeKey> doubted_;           // Until a pass has found the whole share.
  std::map<RangeKey, Instant> closing_;  // Placed at that time, but not yet sealed by all.
  std::map<RangeKey, Instant> delayed_;
  FreeingProofs proofs_{host_};
  std::set<RangeKey> unconfirmed_;  // They get another pass once their freeing is confirmed.
  std::map<RangeKey, Pass> passes_;
  std::map<RangeKey, Obstacle> obstacles_;
  std::map<RangeKey, Proposal> proposals_;
  std::optional<Instant> search_again_at_;  // For unplaced ranges, after the disk failed to say.
  UnlistedAccount unlisted_;
  Scrubber scrubber_;
  std::string last_damage_;
  Instant damage_at_{};
  std::uint64_t repaired_bytes_ = 0;
};

}  // namespace trainline
