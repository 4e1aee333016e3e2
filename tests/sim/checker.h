#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/ledger_row.h"
#include "config/config.h"
#include "sim/confirmed.h"
#include "sim/disk.h"
#include "sim/saved_trains.h"
#include "sim/world.h"

namespace trainline::sim {

void count_in(Tally& tally, const Verdict& verdict);
// Also if their results are unknown, which is NaN.
bool is_same(const Verdict& one, const Verdict& other);

// Watches the log and the disks, and fails the world the moment that a promise is broken.
// It counts pieces for itself, and trusts neither the layout nor what any node says.
class Checker {
 public:
  // A train, or a block of them, as it was when its verdict was committed.
  struct Train {
    Verdict verdict;
    WallTime committed;
    std::vector<Bytes> pieces;  // By module, each checked against the detector's pixels.
    std::vector<LedgerRow> rows;

    // Null if the verdict does not count for that ID.
    [[nodiscard]] const LedgerRow* row(TrainId train) const;
  };

  Checker(World& world, const Config& config, std::deque<Disk>& disks)
      : saved(world, disks), world_(world), config_(config), disks_(disks) {}

  SavedTrains saved;
  // The script destroys more than parity covers. Removals are then judged by `saved` alone.
  bool expects_losses = false;
  // The story has a fault or an overload. Otherwise no frame may be shed.
  bool expects_shortage = false;

  void on_proposed(const Propose& propose);
  void on_commit(std::string_view entry);
  // The log is now only this. The catalog that is next served must have `known_changes`. If the
  // hall sees that it has lost something, it must also wait for the nodes that are still starting.
  void on_roll_back(const std::deque<std::string>& entries);
  std::uint64_t known_changes = 0;
  std::uint64_t known_to_starting_nodes = 0;
  // More storage nodes are old, or have been written off, than the hall is to survive.
  bool may_forget = false;
  // A node has deleted pieces of the range, of which these were sound.
  void on_dropped(unsigned node, RangeKey range, const std::vector<PieceInfo>& sound);
  void on_visible(unsigned node, FileKey name, const Disk::File& file);
  std::function<void(const Run&, const Verdict&)> on_decided;
  // What a client was told.
  void on_started(std::uint64_t request, RunId run);
  void on_refused(std::uint64_t request);
  void on_confirmed(Stamp change);
  void on_shown(RunId run, const Verdict& verdict);
  void on_fetched(TrainKey key, unsigned module, const Bytes& piece);

  [[nodiscard]] const Catalog& catalog() const { return catalog_; }
  [[nodiscard]] bool is_confirmed() const { return !unconfirmed_; }
  [[nodiscard]] const Catalog& catalog_in_log() const {
    return unconfirmed_ ? *unconfirmed_ : catalog_;
  }
  // By the ID of the first row.
  [[nodiscard]] const std::map<TrainKey, Train>& trains() const { return trains_; }
  // The one that has a row for this ID, and the one that names this attempt. Null if there is none.
  [[nodiscard]] const Train* deciding(TrainKey key) const;
  [[nodiscard]] const Train* saved_with(const PieceKey& piece) const;
  // In any log.
  [[nodiscard]] bool has_saved(const std::string& source, TrainId train) const {
    return saved_of_sources_.contains({source, train});
  }
  [[nodiscard]] Duration last_start() const { return last_start_; }  // When it was committed.
  [[nodiscard]] Duration start_of(RunId run) const { return starts_.at(run); }
  // Control nodes that have restarted serve no catalog until then.
  [[nodiscard]] Duration last_confirmation() const { return last_confirmation_; }
  [[nodiscard]] bool has_given_up() const { return has_given_up_; }  // In any log.
  [[nodiscard]] std::vector<const Train*> trains_of(RangeKey range) const;

  // Why the storage nodes that are `up` are not yet as they should finally be, or "" if they are:
  // all runs finished, all redundancy real, each file visible once, and nothing left over.
  [[nodiscard]] std::string unrest(StorageSet up) const;

 private:
  enum class Count : std::uint8_t { intact, also_destroyed };

  void on_command(const Command& command);
  void on_unconfirmed_commit(std::string_view entry);
  void check_nothing_is_forgotten();
  void follow_restored_catalog();
  void remember_ledger(RangeKey range);
  [[nodiscard]] std::optional<Verdict> verdict_in_catalog(const Run& run, TrainId train) const;
  void on_epoch();
  void on_given_up();
  void on_start(const Run& run);
  [[nodiscard]] TrainKey key_of(RunId run, const Verdict& verdict) const;
  [[nodiscard]] const Train* find_near(TrainKey key,
                                       const std::function<bool(const Train&)>& is_it) const;
  void check_rows(const Run& run, const Train& train);
  void on_verdict(const Run& run, const Verdict& verdict);
  void on_constants(const RecordConstants& record);
  void on_loss(const NoteLoss& note);
  void on_finished(const Run& run);
  void read_pieces(const Run& run, Train& train);
  void check_frames(const Run& run, const Train& train);
  void check_frames(const Run& run, const Train& train, const LedgerRow& row);
  void check_parity(const Run& run, const Train& train);
  void check_range(RangeKey range);

  // What its saved trains must survive at all times. Less once an operator has moved their pieces.
  [[nodiscard]] Tolerance floor_of(const Run& run) const;
  [[nodiscard]] bool was_rearranged(const Run& run) const;
  // The floor, or a machine if that is more, the run aims at it, and the train lies on several.
  [[nodiscard]] Tolerance due_at_verdict(const Run& run, const Verdict& verdict) const;
  [[nodiscard]] StorageSet holders(const PieceKey& key, Count count) const;
  [[nodiscard]] const Piece* any_copy(const PieceKey& key, Digest digest) const;
  [[nodiscard]] std::string exposure(const Run& run, const Train& train, StorageSet up, Count count,
                                     Tolerance due) const;
  [[nodiscard]] std::string exposure(RangeKey range, StorageSet up, Count count) const;
  [[nodiscard]] std::string misfiled(const Run& run, std::uint32_t range, StorageSet up,
                                     ModuleSet excused = {}) const;
  [[nodiscard]] bool is_sealed_in(unsigned node, const PieceKey& key) const;
  [[nodiscard]] bool has_lost(const Run& run, const PieceInfo& piece) const;
  [[nodiscard]] std::string leftover(unsigned node, StorageSet up) const;

  World& world_;
  const Config& config_;
  std::deque<Disk>& disks_;
  Catalog catalog_;
  std::optional<Catalog> unconfirmed_;  // Of a log that has gone back.
  Confirmed confirmed_;
  std::map<TrainKey, Train> trains_;
  std::multimap<TrainKey, Train> forgotten_;  // Verdicts that a log has given, and no longer does.
  std::map<Digest, LedgerBlock> ledgers_;
  std::vector<Tuning> tunings_;              // Of every log.
  std::map<RangeKey, Loss> losses_;          // All that any log has ever noted.
  std::map<RangeKey, unsigned> placings_;    // By any log.
  std::set<RunId> deleted_;                  // Also those whose deletion the catalog has forgotten.
  std::map<std::uint64_t, RunId> requests_;  // RunId{} if the client heard a refusal.
  std::set<RunId> finished_;
  std::set<std::string> notes_of_harm_;  // Those of losses that were sent while a disk was harmed.
  std::set<std::pair<std::string, TrainId>> saved_of_sources_;
  RunId newest_run_{};
  std::map<RunId, Duration> starts_;
  std::map<RunId, std::uint64_t> steps_;  // Of those with a verdict, which may since be deleted.
  unsigned longest_cell_ = 1;
  Duration last_start_{};
  Duration last_confirmation_{};
  bool has_given_up_ = false;
};

}  // namespace trainline::sim
