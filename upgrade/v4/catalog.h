#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "v4/commands.h"
#include "v4/run.h"

namespace trainline::v4 {

// How the train IDs of a detector that gives its own map to time, since they last jumped.
struct HallTiming {
  std::uint64_t revision = 0;
  Beat beat;
  bool paused = false;  // The last anchor only puts off a train that has not come.
};

// All that the hall has agreed on: runs, verdicts and placements. It is a pure function of a prefix
// of the log in etcd, so every node that has applied entry n holds the same catalog.
class Catalog {
 public:
  struct State {
    std::uint64_t identity = 0;  // Changes with each Confirm.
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
    std::map<RunId, RunUid> deleted_runs;     // The orders on which storage deletes, kept for ever.
    Stamp last_change;                        // The last entry that did more than pass a barrier.
    std::uint64_t changes = 0;                // How many such there have been.
    std::uint64_t era = 0;                    // Only for replaying logs of release 0.2.0.
    std::uint64_t last_restore = 0;           // `history` when a copy was last taken in.
    std::map<Digest, std::string> restoring;  // The parts so far of copies that are on their way.
    HallTiming timing;
    WallTime confirmed_at{};
    std::uint32_t run_number_gap = 0;  // See Confirm.
    std::set<TrainId> named_trains;    // That users chose for tunings, and that are still to come.
    // Absent storage nodes may know of more runs, so deleted dark runs keep their constants.
    bool may_lack_runs = false;
  };
  // Told of each command that took effect, and of each barrier.
  using Observer = std::function<void(const Command&)>;

  // Applies the log's next entry. One that cannot be decoded is a broken invariant.
  void apply(std::string_view entry, const Observer& observer = {});

  [[nodiscard]] std::string snapshot() const;
  static std::optional<Catalog> from_snapshot(std::string_view snapshot);

  [[nodiscard]] const State& state() const { return state_; }
  [[nodiscard]] std::uint64_t identity() const { return state_.identity; }
  [[nodiscard]] HallId hall() const { return state_.hall; }
  [[nodiscard]] std::uint64_t index() const { return state_.index; }
  [[nodiscard]] std::uint64_t history() const { return state_.history; }
  [[nodiscard]] std::uint64_t writer() const { return state_.writer; }
  // Whether this catalog continues one whose entry `index` was `writer`'s. A log that has gone back
  // soon passes its old length again, but with other writers.
  [[nodiscard]] bool continues(std::uint64_t writer, std::uint64_t index) const;
  [[nodiscard]] bool continues(Stamp stamp) const { return continues(stamp.writer, stamp.index); }
  // Whether this catalog has all that `other` has.
  [[nodiscard]] bool covers(const Catalog& other) const;
  // The last entry that was not ignored.
  [[nodiscard]] Stamp log_end() const;
  [[nodiscard]] Stamp last_change() const { return state_.last_change; }
  [[nodiscard]] std::uint64_t last_restore() const { return state_.last_restore; }
  [[nodiscard]] bool leaves_gap() const { return state_.run_number_gap != 0; }
  [[nodiscard]] bool may_lack_runs() const { return leaves_gap() || state_.may_lack_runs; }
  [[nodiscard]] RunId next_run() const;
  [[nodiscard]] std::uint64_t changes() const { return state_.changes; }
  // How much of this copy or ledger block has come so far, with Restore or ReopenRange.
  [[nodiscard]] std::size_t restored_bytes(Digest whole) const;
  [[nodiscard]] RunId newest_run() const { return state_.newest_run; }
  [[nodiscard]] const std::map<RunId, Run>& runs() const { return state_.runs; }
  [[nodiscard]] const std::map<RunId, RunUid>& deleted_runs() const { return state_.deleted_runs; }
  // The runs that have a train without a verdict, or no last train yet.
  [[nodiscard]] const std::set<RunId>& open_runs() const { return open_runs_; }

  [[nodiscard]] const Tuning& tuning_at(TrainId train, TrainId horizon = kNoHorizon) const;
  [[nodiscard]] const std::vector<Tuning>& tunings() const { return state_.tunings; }
  [[nodiscard]] const Tuning& newest_tuning() const {
    return trainline::v4::tuning_at(state_.tunings, kNoHorizon);
  }
  // The first train from which a Retune can still take effect.
  [[nodiscard]] TrainId retunable_from(TrainId horizon) const;

  [[nodiscard]] const HallTiming& timing() const { return state_.timing; }
  // How this detector's train IDs map to time now. It takes a DetectorConfig.
  [[nodiscard]] const Beat& beat_of(const auto& detector) const {
    const Beat& seen = state_.timing.beat;
    return detector.gives_train_ids() && seen.period == detector.beat.period &&
                   seen.step == detector.beat.step
               ? seen
               : detector.beat;
  }
  // Whether the run's train IDs are those that the detector gives now.
  [[nodiscard]] bool follows_timing(const Run& run) const;

  [[nodiscard]] const Run* find(RunId run) const;
  [[nodiscard]] const Run* started_by(std::uint64_t request) const;
  [[nodiscard]] bool is_withdrawn(std::uint64_t request) const;
  // A run that has triggers at or after `time`.
  [[nodiscard]] const Run* triggering_at(WallTime time) const;
  [[nodiscard]] const Placement* placement(RangeKey range) const;
  // The train has a verdict, or has been cut from its run. Only a Restore can undo that.
  [[nodiscard]] bool is_closed(TrainKey key) const;
  // It is not closed, or has only been given up.
  [[nodiscard]] bool may_be_saved(TrainKey key) const;

 private:
  static bool execute(const Barrier& command);
  bool execute(const StartRun& command);
  bool execute(const StopRun& command);
  bool execute(const DeleteRun& command);
  bool execute(const EditLabels& command);
  bool execute(const Decide& command);
  bool execute(const Place& command);
  bool execute(const Hold& command);
  bool execute(const SetTable& command);
  bool execute(const RecordConstants& command);
  bool execute(const RecordReadings& command);
  bool execute(const Retune& command);
  bool execute(const WithdrawStart& command);
  bool execute(const Restore& command);
  bool execute(const Confirm& command);
  bool execute(const SkipRunNumbers& command);
  bool execute(const FollowTiming& command);
  bool execute(const CancelRunNumberGap& command);
  bool execute(const GiveUp& command);
  bool execute(const ReviseVerdict& command);
  bool execute(const LengthenRun& command);
  bool execute(const BeginExport& command);
  bool execute(const NoteExport& command);
  bool execute(const FinishExport& command);
  bool execute(const WithdrawExport& command);
  bool execute(const FreeRange& command);
  bool execute(const ReopenRange& command);

  void note_change();
  void note_change(const Command& command);
  // The whole, if this was its last part and it is intact.
  std::optional<std::string> add_part(Digest whole, std::uint64_t offset, std::string_view part);
  // `as_of_old` is for copies of release 0.3.1 or earlier, whose logs must give what they gave
  // then.
  void take_in(const Catalog& other, bool by_proof, bool as_of_old);
  void put_in_force(Tuning tuning, WallTime at);
  void settle_run_numbers(State& theirs);
  void merge_run(Run& run, Run other, bool as_of_old);
  void doubt_open_runs();
  void overrule(Run& run, const Verdict& verdict);
  bool execute(const UseConstants& command);
  bool execute(const BeginImport& command);
  bool execute(const FinishImport& command);
  Run& add_run(std::uint64_t request, const RunSettings& settings, TrainId first,
               std::optional<TrainId> last);

  [[nodiscard]] bool is_spent(std::uint64_t request) const;
  void forget_tunings_beyond(TrainId horizon);
  void note_reached(TrainId train);
  void bring_tunings_forward(const Beat& before, const Beat& after, TrainId earliest);
  Run* live_run(RunId run);
  Placement* find_placement(RangeKey range);
  void close_what_is_decided(Run& run, TrainId train);

  State state_;
  std::set<RunId> open_runs_;
};

inline CatalogPosition position_of(const Catalog& catalog) {
  return {catalog.hall(), catalog.last_change(), catalog.changes(), catalog.newest_run()};
}

std::string encode_entry(const LogEntry& entry);

}  // namespace trainline::v4
