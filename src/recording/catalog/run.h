#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "catalog/export.h"
#include "catalog/identity.h"
#include "catalog/keys.h"
#include "catalog/module_constants.h"
#include "catalog/phases.h"
#include "catalog/placement.h"
#include "catalog/run_settings.h"
#include "catalog/scan.h"
#include "catalog/verdict.h"

namespace trainline {

// Why a run's last train was lowered. Stored: add only at the end.
enum class EndCause : std::uint8_t {
  none,            // It has not been: the run goes on, or ends as planned.
  hall_down,       // The whole hall went down during it.
  stopped,         // Somebody asked.
  storage_full,    // The storage nodes had room for no more.
  ids_jumped,      // The detector's train IDs went back, or far ahead.
  ids_stopped,     // None came for a long time.
  constants_lost,  // Storage no longer had the constants that its trains need.
  series_ended,    // The detector sent all that it would of the series that the run was armed for.
};

struct LedgerRow;

struct Run {
  RunId id{};
  std::uint64_t request = 0;  // Makes a repeated start harmless.
  RunSettings settings;
  TrainId first{};
  std::optional<TrainId> last;  // first - 1 if it was stopped before its first trigger.
  EndCause end_cause = EndCause::none;
  bool deleted = false;  // Only its constants are left.

  Tally tally;
  std::uint64_t stored_bytes = 0;                // Compressed, without parity.
  std::vector<std::uint64_t> missing_by_module;  // In partial trains.
  std::map<Reason, std::uint64_t> by_reason;     // Partial and lost trains.
  TrainId undecided{};                           // The oldest train with no verdict.
  TrainId newest_decided{};                      // first - 1 if there is none.
  // By the first train for which each counts, until storage has their range's ledger.
  std::map<TrainId, Verdict> verdicts;
  std::map<std::uint32_t, Placement> placements;  // One for each range that is wholly decided.
  std::vector<ModuleConstants> constants;         // Dark runs only.

  TrainId unread{};                                     // Devices' values are recorded up to it.
  std::map<TrainId, Readings> readings;                 // By first train. They leave with verdicts.
  std::map<std::string, std::uint64_t> silent_devices;  // For how many trains.

  std::vector<Tuning> tunings;  // Oldest first. The first may be from before the run.
  Harvest harvest;
  std::uint64_t filtered_by_older_tuning = 0;  // Trains that a late retuning came too late for.

  RunUid uid{};
  std::uint64_t finished_at = 0;  // The catalog's changes() then. 0 up to release 0.4.0.
  DarkChoice choice;
  std::vector<StorageTable> tables;  // Oldest first, back to the oldest range that is undecided.

  // Set if the run was open as an epoch began. A train up to this one may have had a verdict that
  // the catalog has lost.
  std::optional<TrainId> in_doubt_through;
  bool gives_up = false;               // An operator has said not to wait for absent storage nodes.
  std::vector<Export> exports;         // Oldest first. See exports.h.
  std::vector<RunId> deleted_sources;  // Deleted dark runs, of whose constants it may have parts.
  // The modules that are out of step in the newest trains that have them, and since which.
  std::map<std::uint32_t, TrainId> out_of_step;
  std::optional<TrainId> given_up_through;  // The last that `gives_up` is meant for, if not all.
  RunPhases phases;
  Scan scan;
  bool was_queued = false;  // Behind a run that still had triggers to come (run_queue.h).

  // See required.h.
  std::map<TrainId, TrainId> flawed;  // Stretches of trains that are not complete: first, last.
  TrainId compared{};                 // The first train that has yet to be.
  std::uint64_t lacking_required =
      0;  // Trains that are complete in `tally`, and lack such a track.

  // Null if the coordinator has not published one.
  [[nodiscard]] const StorageTable* table_at(TrainId train) const;
  [[nodiscard]] const Tuning& tuning_at(TrainId train) const {
    return trainline::tuning_at(tunings, train);
  }
  // The train's tuning, or else the older one that chose its stored frames. Each train of a block
  // has its own, and the attempt and the verdict go by that of the last.
  [[nodiscard]] const Tuning& tuning_of(const Verdict& verdict) const;
  [[nodiscard]] const Tuning& tuning_of(const LedgerRow& row) const;
  [[nodiscard]] const Tuning& tuning_of(TrainId saved, AttemptId attempt) const;
  // A result must come from its train's tuning. Frames that an older one chose are accepted
  // without a result, because their builder may have the only copy. So are those of a train in
  // doubt, whose tuning the catalog may have lost.
  [[nodiscard]] bool is_in_tune(const Verdict& verdict) const;
  [[nodiscard]] bool contains(TrainId train) const {
    return train >= first && (!last || train <= *last) && (train - first) % step() == 0;
  }
  [[nodiscard]] bool gives_up_on(TrainId train) const {
    return gives_up && (!given_up_through || train <= *given_up_through);
  }
  // From one train's ID to the next. The IDs between them are no trains.
  [[nodiscard]] std::uint64_t step() const { return settings.beat.step; }
  // How many trains it has before this ID, were it never to end.
  [[nodiscard]] std::uint64_t trains_before(TrainId id) const {
    return id <= first ? 0 : (id - first - 1) / step() + 1;
  }
  [[nodiscard]] TrainId train_number(std::uint64_t number) const { return first + number * step(); }
  // Likewise, its first train with this ID or a higher one.
  [[nodiscard]] TrainId train_from(TrainId id) const { return train_number(trains_before(id)); }
  // The cell of one of its trains (RunSettings::block_trains). Its last may lie past the run's end.
  [[nodiscard]] std::uint64_t cell_of(TrainId train) const {
    return trains_before(train) / settings.cell_trains();
  }
  [[nodiscard]] TrainId cell_first(TrainId train) const {
    return train_number(cell_of(train) * settings.cell_trains());
  }
  [[nodiscard]] TrainId cell_last(TrainId train) const {
    return cell_first(train) + (settings.cell_trains() - 1) * step();
  }
  // The last train of a block, or the train itself.
  [[nodiscard]] TrainId last_of(TrainKey key) const {
    return key.count == 0 ? key.train : key.train + (key.count - 1) * step();
  }
  [[nodiscard]] TrainId last_of(const Verdict& verdict) const {
    return last_of(verdict.train_key(id));
  }
  [[nodiscard]] std::uint32_t offset_in(const Verdict& verdict, TrainId train) const {
    return static_cast<std::uint32_t>((train - verdict.train) / step());
  }

  [[nodiscard]] bool has_verdict(TrainId train) const;
  // The one that counts for the train. Null if it has none, or its range is archived.
  [[nodiscard]] const Verdict* verdict_of(TrainId train) const;
  // The same in the ledger of its range.
  [[nodiscard]] const Verdict* verdict_of(TrainId train, const LedgerBlock& ledger) const;
  // The verdict in that ledger that names the piece's attempt, or null.
  [[nodiscard]] const Verdict* verdict_of(const PieceKey& piece, const LedgerBlock& ledger) const;
  // The oldest train without a verdict from `from`, which is one of its trains, up to `through`.
  [[nodiscard]] std::optional<TrainId> first_open(TrainId from, TrainId through) const;
  // The trains of the block that have a verdict, or lie past its end. It has the block's first.
  [[nodiscard]] std::vector<BlockSpan> closed_in(TrainKey block) const;
  [[nodiscard]] bool all_decided() const { return last && undecided > *last; }
  // All trains are decided and all files sealed. For a dark run, its constants are stored too.
  [[nodiscard]] bool finished() const;
  [[nodiscard]] bool has_constants() const;

  [[nodiscard]] RangeKey range_of(TrainId train) const;
  [[nodiscard]] TrainId range_first(std::uint32_t index) const;
  [[nodiscard]] TrainId range_last(std::uint32_t index) const;
  [[nodiscard]] const Placement* placement(std::uint32_t index) const;
  // Whether the range's verdicts have left `verdicts` for storage.
  [[nodiscard]] bool archived(std::uint32_t index) const;
  void archive(std::uint32_t index);
  // The range's verdicts that are still in `verdicts`.
  [[nodiscard]] LedgerBlock ledger_block(std::uint32_t index) const;
  [[nodiscard]] std::vector<Readings> readings_of(std::uint32_t index) const;
  // Those two, as storage keeps them. They no longer change once the range is placed.
  [[nodiscard]] Bytes ledger_bytes(std::uint32_t index) const;
  [[nodiscard]] bool is_placed(std::uint32_t index) const {
    return placement(index) != nullptr && placement(index)->version != 0;
  }
};

}  // namespace trainline
