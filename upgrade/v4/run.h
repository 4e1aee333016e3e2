#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "v4/beat.h"
#include "v4/constants_part.h"
#include "v4/export.h"
#include "v4/format.h"
#include "v4/geometry.h"
#include "v4/identity.h"
#include "v4/ids.h"
#include "v4/keys.h"
#include "v4/run_labels.h"
#include "v4/shape.h"
#include "v4/verdict.h"

namespace trainline::v4 {

// What is fixed when a run starts. Later changes to the configuration do not touch it.
struct RunSettings {
  Shape shape;
  Beat beat;
  bool dark = false;
  Processing processing = Processing::raw;
  Keep keep = Keep::all;
  RunId dark_run{};  // Whose constants the run applies. For a dark run, those that it renews.
  std::uint32_t trains_per_file = 256;
  std::uint32_t builders = 0;
  std::uint32_t storage = 0;
  bool redundancy = true;
  Conversion conversion;
  std::uint8_t ledger_format = kCatalogFormat;  // The format in which the run began.
  std::string detector_name{kDefaultDetectorName};
  std::optional<Geometry> geometry;
  bool imported = false;        // A dark run without trains, whose constants came from a file.
  std::uint8_t dark_stage = 0;  // The gain stage that an AGIPD was held in for its dark run.
  RunLabels labels;             // Only these can be changed later.
  Pulses pulses;
  std::vector<StorageSet> machines;  // Groups of storage nodes, whose loss together it survives.
  RunId measured_with{};      // Whose constants give the results of a run that does not need any.
  bool gains_misfit = false;  // Its constants' gains are of another wavelength, as its files say.

  [[nodiscard]] unsigned frames() const { return frames_of(shape, pulses); }
  [[nodiscard]] std::size_t fragment_bytes() const { return frames() * shape.frame_bytes(); }
  [[nodiscard]] bool subtracts_common_mode() const {
    return processing == Processing::photons && conversion.common_mode;
  }
  [[nodiscard]] bool needs_constants() const {
    return processing != Processing::raw || keep == Keep::hits || (!dark && dark_run != RunId{});
  }
};

// Which storage nodes keep a range. With its ledger, that places each of its pieces (layout.h).
struct Placement {
  std::uint32_t version = 0;  // 0 until the range is placed.
  StorageSet nodes;
  StorageSet holding;    // Those that hold all that this version gives them.
  bool sealed = false;   // This or an earlier version has settled.
  Digest ledger;         // Of its ledger block. Unused for constants.
  Homes homes;           // Empty for constants, and if a release up to 0.2.0 placed the range.
  StorageSet takers;     // Those that are given the parity that cannot stay where it landed.
  ExportId freed_for{};  // Set once the frames are only in that export. The nodes keep the ledger.
  std::optional<std::vector<StorageSet>> machines;  // That it is laid out for. If none, the run's.

  [[nodiscard]] bool is_freed() const { return freed_for != ExportId{}; }
  [[nodiscard]] bool settled() const { return version != 0 && holding == nodes; }
};

struct Tally {
  std::uint64_t complete = 0;
  std::uint64_t partial = 0;
  std::uint64_t lost = 0;
  [[nodiscard]] std::uint64_t total() const { return complete + partial + lost; }
};

// Of the saved trains that have a result.
struct Harvest {
  std::uint64_t frames = 0;
  std::uint64_t hits = 0;
  std::uint64_t clipped = 0;
  std::map<std::string, std::uint64_t> stage_misses;  // Trains that were saved without the stage.
  std::uint64_t uncalibrated = 0;  // This and the next are among the clipped values.
  std::uint64_t invalid = 0;
};

struct ModuleConstants {
  static constexpr std::uint8_t kNoCell = 255;

  Digest digest;                  // Size 0 until they are computed.
  std::uint32_t dark_trains = 0;  // 0 if the dark run lacks the module.
  std::optional<float> noise;     // In ADU, that most pixels stay within. Unknown from one train.
  std::uint32_t gain_crc = 0;     // Of all modules' gains, as the computing node read them. Or 0.
  std::string gain_error;         // Why that node could not read them.
  std::vector<ConstantsPart> parts;  // Empty without stage maps, and from releases up to 0.2.0.
  bool noise_in_high_gain = false;
  bool only_fixed_gain = false;  // All the dark run's frames were in a mode that has no constants.
  std::vector<std::uint8_t> cells;  // Of each row of offsets. Empty unless the detector named them.
  bool offsets_in_high_gain = false;
  LaterNoise later_noise;
};

// An operator has put a dark run in use.
struct DarkChoice {
  std::uint32_t number = 0;  // Counts the hall's choices. 0 if the run was never chosen.
  RunId over{};              // No dark run up to this one replaces it.
};

// Why a run's last train was lowered. Stored: add only at the end.
enum class EndCause : std::uint8_t {
  none,          // It has not been: the run goes on, or ends as planned.
  hall_down,     // The whole hall went down during it.
  stopped,       // Somebody asked.
  storage_full,  // The storage nodes had room for no more.
  ids_jumped,    // The detector's train IDs went back, or far ahead.
  ids_stopped,   // None came for a long time.
};

struct Run {
  RunId id{};
  std::uint64_t request = 0;  // Makes a repeated start harmless.
  RunSettings settings;
  TrainId first{};
  std::optional<TrainId> last;  // first - 1 if it was stopped before its first trigger.
  EndCause end_cause = EndCause::none;
  bool deleted = false;  // Only its constants are left.

  Tally tally;
  std::uint64_t stored_bytes = 0;                 // Compressed, without parity.
  std::vector<std::uint64_t> missing_by_module;   // In partial trains.
  std::map<Reason, std::uint64_t> by_reason;      // Partial and lost trains.
  TrainId undecided{};                            // The oldest train with no verdict.
  TrainId newest_decided{};                       // first - 1 if there is none.
  std::map<TrainId, Verdict> verdicts;            // Until storage has their range's ledger.
  std::map<std::uint32_t, Placement> placements;  // One for each range that is wholly decided.
  std::vector<ModuleConstants> constants;         // Dark runs only.

  TrainId unread{};                                     // Devices' values are recorded up to it.
  std::map<TrainId, Readings> readings;                 // By first train. They leave with verdicts.
  std::map<std::string, std::uint64_t> silent_devices;  // For how many trains.

  std::vector<Tuning> tunings;  // Oldest first. The first may be from before the run.
  Harvest harvest;
  std::uint64_t filtered_by_older_tuning = 0;  // Trains that a late retuning came too late for.

  RunUid uid{};
  Stamp last_change;
  DarkChoice choice;
  std::vector<StorageTable> tables;  // Oldest first, back to the oldest range that is undecided.

  // Set if the run was open when the control nodes regained their catalog. A train up to this one
  // may have had a verdict that the catalog has lost.
  std::optional<TrainId> in_doubt_through;
  bool gives_up = false;        // An operator has said not to wait for absent storage nodes.
  std::vector<Export> exports;  // Oldest first. See exports.h.
  // The newest that this catalog, or one that was merged into it, has called saved. The run never
  // ends before it. 0 for runs that began under release 0.3.1 or earlier.
  TrainId newest_saved{};
  std::vector<RunId> deleted_sources;  // Deleted dark runs, of whose constants it may have parts.

  // Null if the coordinator has not published one.
  [[nodiscard]] const StorageTable* table_at(TrainId train) const;
  [[nodiscard]] const Tuning& tuning_at(TrainId train) const {
    return trainline::v4::tuning_at(tunings, train);
  }
  // The train's tuning, or else the older one that chose its stored frames.
  [[nodiscard]] const Tuning& tuning_of(const Verdict& verdict) const;
  // A result must come from its train's tuning. Frames that an older one chose are accepted
  // without a result, because their builder may have the only copy. So are those of a train in
  // doubt, whose tuning the catalog may have lost.
  [[nodiscard]] bool is_in_tune(const Verdict& verdict) const;
  [[nodiscard]] bool contains(TrainId train) const {
    return train >= first && (!last || train <= *last) && (train - first) % step() == 0;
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
  [[nodiscard]] bool has_verdict(TrainId train) const;
  // It is called lost or partial, but only until storage turns out to have more of it.
  [[nodiscard]] bool is_given_up(TrainId train) const;
  // It was cut short without the word of enough storage nodes.
  [[nodiscard]] bool may_be_longer() const {
    return gives_up && end_cause == EndCause::hall_down &&
           !placements.contains(RangeKey::kConstants);
  }
  // The run cannot grow to `newest_saved` until this range's ledger is back in the catalog.
  [[nodiscard]] std::optional<RangeKey> range_to_reopen() const;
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
  // Whether the range's ledger may yet change, because trains were given up.
  [[nodiscard]] bool may_change(std::uint32_t index) const;
  // The range's verdicts that are still in `verdicts`.
  [[nodiscard]] LedgerBlock ledger_block(std::uint32_t index) const;
  [[nodiscard]] std::vector<Readings> readings_of(std::uint32_t index) const;
  // Those two, as storage keeps them. They no longer change once the range is placed.
  [[nodiscard]] Bytes ledger_bytes(std::uint32_t index) const;
  [[nodiscard]] bool is_placed(std::uint32_t index) const {
    return placement(index) != nullptr && placement(index)->version != 0;
  }
};

}  // namespace trainline::v4
