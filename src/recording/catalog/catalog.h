#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/commands.h"
#include "catalog/run.h"
#include "catalog/run_index.h"

namespace trainline {

namespace v4 {
class Catalog;
}
using OldCatalog = std::shared_ptr<const v4::Catalog>;

// All that the hall has agreed on: runs, verdicts and placements. It is a pure function of a prefix
// of the log in etcd, so every node that has applied entry n holds the same catalog.
class Catalog {
 public:
  // Of a further detector, as State has them of the main one.
  struct Tunings {
    std::vector<Tuning> tunings;
    TrainId cancelled_tuning{};
    std::set<TrainId> named_trains;
  };
  struct State {
    std::uint64_t identity = 0;  // Changes as each epoch is called, and as it begins.
    std::uint64_t index = 0;     // How many entries have been applied.
    std::uint64_t history = 0;   // A hash of those entries' nonces.
    std::uint64_t writer = 0;    // Of the last entry.
    std::map<std::uint64_t, std::uint64_t> last_index_by_writer;
    RunId newest_run{};
    std::map<RunId, Run> runs;
    std::vector<std::uint64_t> deleted_requests;  // So that a late start cannot revive a run.
    std::vector<std::uint64_t> withdrawn_requests;
    std::vector<Tuning> tunings;  // Oldest first: the last few, and all that are still to come.
    HallId hall{};
    Roster roster;
    std::map<RunId, RunUid> deleted_runs;     // The orders on which storage deletes, kept for ever.
    Stamp last_change;                        // The last entry that did more than pass a barrier.
    std::uint64_t changes = 0;                // How many such there have been.
    std::map<Digest, std::string> restoring;  // The parts so far of copies that are on their way.
    TrainId cancelled_tuning{};  // The named train that the IDs left behind, until the next tuning.
    std::set<TrainId> named_trains;  // That users chose for tunings, and that are still to come.
    Epoch epoch{};
    Epoch called{};                              // The same, or the one that is to follow.
    Epoch promised{};                            // Only in a storage node's copy.
    std::map<std::uint32_t, Epoch> written_off;  // By storage node: its folders of earlier epochs.
    std::uint64_t last_order = 0;                // See BeginEpoch.
    std::map<DetectorId, Tunings> further_tunings;
  };
  // Told of each command that took effect, and of each barrier. A verdict comes as it was trimmed.
  using Observer = std::function<void(const Command&)>;

  // Applies the log's next entry. One that cannot be decoded is a broken invariant.
  void apply(std::string_view entry, const Observer& observer = {});
  // The same for entries of releases up to 0.4.0. Each call converts the whole catalog.
  void apply_old(std::span<const std::string> entries);

  [[nodiscard]] std::string snapshot() const;
  [[nodiscard]] std::string snapshot_with_promise(Epoch epoch) const;
  // For clients, without the device values of other runs. Only a range's ledger digest depends on
  // those, so such a catalog must be told it with `take_ledger` as the range is placed.
  [[nodiscard]] std::string snapshot_with_values_of(RunId run) const;
  void take_ledger(RangeKey range, Digest ledger);
  static std::optional<Catalog> from_snapshot(std::string_view snapshot);

  [[nodiscard]] std::uint64_t identity() const { return state_.identity; }
  [[nodiscard]] HallId hall() const { return state_.hall; }
  [[nodiscard]] std::uint64_t index() const { return state_.index; }
  [[nodiscard]] std::uint64_t history() const { return state_.history; }
  [[nodiscard]] std::uint64_t writer() const { return state_.writer; }
  // Whether this catalog continues one whose entry `index` was `writer`'s. A log that has gone back
  // soon passes its old length again, but with other writers.
  [[nodiscard]] bool continues(std::uint64_t writer, std::uint64_t index) const;
  [[nodiscard]] bool continues(Stamp stamp) const { return continues(stamp.writer, stamp.index); }
  // Whether it has all of the other that can have been confirmed: it continues that one, or is of a
  // later epoch.
  [[nodiscard]] bool covers(const CatalogPosition& other) const;
  [[nodiscard]] bool covers(const Catalog& other) const;
  // The last entry that was not ignored.
  [[nodiscard]] Stamp log_end() const;
  [[nodiscard]] Stamp last_change() const { return state_.last_change; }
  [[nodiscard]] Epoch epoch() const { return state_.epoch; }
  [[nodiscard]] Epoch called() const { return state_.called; }
  [[nodiscard]] bool is_between_epochs() const { return called() != epoch(); }
  [[nodiscard]] Epoch promised() const { return state_.promised; }
  [[nodiscard]] Watermark watermark() const { return {epoch(), changes()}; }
  // The node's folder is written off if its copy of the catalog is from before this epoch.
  [[nodiscard]] Epoch written_off_in(unsigned storage_node) const;
  [[nodiscard]] std::uint64_t last_order() const { return state_.last_order; }
  [[nodiscard]] RunId next_run() const { return RunId{raw(state_.newest_run) + 1}; }
  [[nodiscard]] std::uint64_t changes() const { return state_.changes; }
  // How much of this copy has come so far, with RestorePart.
  [[nodiscard]] std::size_t restored_bytes(Digest whole) const;
  [[nodiscard]] RunId newest_run() const { return state_.newest_run; }
  // With their tracks.
  [[nodiscard]] const std::map<RunId, Run>& runs() const { return state_.runs; }
  [[nodiscard]] const std::map<RunId, RunUid>& deleted_runs() const { return state_.deleted_runs; }
  // The runs that have a train without a verdict, or no last train yet.
  [[nodiscard]] const std::set<RunId>& open_runs() const {
    return index_.in(RunIndex::Group::open);
  }
  // Those for the main detector, and for a further one its tracks that are so (tracks.h).
  [[nodiscard]] const std::set<RunId>& open_runs(DetectorId detector) const {
    return index_.open_of(detector);
  }
  [[nodiscard]] const std::set<RunId>& open_runs_of_all_detectors() const {
    return index_.in(RunIndex::Group::open_with_detectors);
  }
  // With the tracks of programs too.
  [[nodiscard]] const std::set<RunId>& open_runs_and_tracks() const {
    return index_.in(RunIndex::Group::open_with_tracks);
  }
  // Oldest first.
  [[nodiscard]] std::vector<std::reference_wrapper<const Run>> runs(RunIndex::Group group) const;
  [[nodiscard]] bool is_indexed_rightly() const { return index_ == RunIndex(state_.runs); }

  [[nodiscard]] const Tuning& tuning_at(TrainId train, TrainId horizon = kNoHorizon,
                                        DetectorId detector = {}) const;
  [[nodiscard]] const std::vector<Tuning>& tunings(DetectorId detector = {}) const;
  [[nodiscard]] const Tuning& newest_tuning(DetectorId detector = {}) const {
    return trainline::tuning_at(tunings(detector), kNoHorizon);
  }
  // The first train from which a Retune can still take effect.
  [[nodiscard]] TrainId retunable_from(TrainId horizon, DetectorId detector = {}) const;

  [[nodiscard]] TrainId cancelled_tuning(DetectorId detector = {}) const;
  [[nodiscard]] bool would_change(const FollowIds& command) const;

  [[nodiscard]] const Roster& roster() const { return state_.roster; }
  // The run's, with the machines and racks as they are now, and the hall's aim if that is higher.
  [[nodiscard]] Protection protection_of(const RunSettings& run) const;
  // Its settings with that. Whatever places, deletes or judges pieces gives these to layout.h.
  [[nodiscard]] RunSettings rule_for(RunSettings run) const;
  // Constants are kept as well as any run that uses or may use them. The run must be here.
  [[nodiscard]] RunSettings rule_for(RangeKey range) const;

  [[nodiscard]] const Run* find(RunId run) const;
  [[nodiscard]] const Run* started_by(std::uint64_t request) const;
  [[nodiscard]] bool is_withdrawn(std::uint64_t request) const;
  // A run that may have triggers at or after `time` (trigger_time.h).
  [[nodiscard]] const Run* triggering_at(WallTime time) const;
  [[nodiscard]] const Placement* placement(RangeKey range) const;
  // The train, or each of the block's, has a verdict or has been cut from its run.
  [[nodiscard]] bool is_closed(TrainKey key) const;

 private:
  static bool execute(const Barrier& command);
  bool execute(const StartRun& command);
  bool execute(const StopRun& command);
  bool execute(const TakeSeries& command);
  bool execute(const DeleteRun& command);
  bool execute(const EditLabels& command);
  bool execute(const AddSteps& command);
  bool execute(Decide& command);
  bool execute(const NoteDelay& command);
  bool execute(const Place& command);
  bool execute(const Hold& command);
  bool execute(const NoteLoss& command);
  bool execute(const SetTable& command);
  bool execute(const SetRoster& command);
  bool execute(const SetDuty& command);
  bool execute(const RecordConstants& command);
  bool execute(const RecordReadings& command);
  bool execute(const Retune& command);
  bool execute(const WithdrawStart& command);
  bool execute(const CallEpoch& command);
  bool execute(const RestorePart& command);
  bool execute(const BeginEpoch& command);
  bool execute(const SkipRunNumbers& command);
  bool execute(const FollowIds& command);
  bool execute(const GiveUp& command);
  bool execute(const BeginExport& command);
  bool execute(const NoteExport& command);
  bool execute(const FinishExport& command);
  bool execute(const WithdrawExport& command);
  bool execute(const FreeRange& command);
  bool execute(const NoteLeftovers& command);

  void index_all_runs() { index_ = RunIndex(state_.runs); }
  void index_runs_of(const Command& command);
  void note_change(const Command& command);
  bool become(Digest copy);
  void doubt_open_runs(WallTime at);
  bool execute(const UseConstants& command);
  bool execute(const BeginImport& command);
  bool execute(const FinishImport& command);
  Run& add_run(std::uint64_t request, const RunSettings& settings, TrainId first,
               std::optional<TrainId> last);

  bool lower_end(Run& run, TrainId last, EndCause cause);
  [[nodiscard]] bool is_spent(std::uint64_t request) const;
  [[nodiscard]] bool has_its_constants(const RunSettings& settings, bool checks_renewal) const;
  void prepare_tunings(const StartRun& start, const RunSettings& settings);
  void take_tunings(Run& run) const;
  void mark_deleted(Run& run, bool has_uid);
  void forget_tunings_beyond(TrainId horizon, DetectorId detector);
  void note_reached(TrainId train, DetectorId detector);
  Run* live_run(RunId run);
  Placement* find_placement(RangeKey range);
  void close_what_is_decided(Run& run, TrainId train);

  State state_;
  RunIndex index_;  // Of the runs as they were after the last whole command.
  OldCatalog old_;  // Only while all entries so far are of an old format. `state_` is made from it.
};

inline CatalogPosition position_of(const Catalog& catalog) {
  return {catalog.hall(), catalog.last_change(), catalog.changes(), catalog.newest_run(),
          catalog.epoch()};
}

std::string encode_entry(const LogEntry& entry);
// See Catalog::snapshot_with_values_of. The entry is of the present format.
std::string entry_without_values(std::string_view entry);

}  // namespace trainline
