#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "v4/run.h"

namespace trainline::v4 {

// Every change to the catalog. Each is conditional, so it may be repeated or arrive late.
// They are stored in the log: add only at the end of the variant.

// Changes nothing. Whoever sees its own barrier has seen all that came before it.
struct Barrier {
  std::uint64_t token = 0;
};

// Refused while another run has triggers at or after `first`, or if its dark run is gone.
struct StartRun {
  std::uint64_t request = 0;
  RunSettings settings;
  TrainId first{};
  std::optional<TrainId> last;
  TrainId horizon = kNoHorizon;  // See tuning_horizon.
  // A dark run is refused if it would not renew the newest constants. False up to release 0.3.1.
  bool checks_renewal = false;
};

// Lowers the run's last train, but never below one that has a verdict.
struct StopRun {
  RunId run{};
  TrainId last{};
  EndCause cause = EndCause::stopped;
};

// Refused until every train has its verdict. Constants stay for as long as a run needs them.
struct DeleteRun {
  RunId run{};
  std::optional<RunUid> uid;  // A merge of catalogs can give the number to another run.
};

// The compare-and-swap: it takes effect only if the train has no verdict yet.
struct Decide {
  RunId run{};
  Verdict verdict;
};

// Replaces placement `version - 1`.
struct Place {
  RangeKey range;
  std::uint32_t version = 0;
  StorageSet nodes;
  Homes homes;
  StorageSet takers;
  std::optional<std::vector<StorageSet>> machines;
};

// A storage node has fsynced and sealed all that this version of the placement gives it.
struct Hold {
  RangeKey range;
  std::uint32_t version = 0;
  std::uint32_t node = 0;
};

struct RecordConstants {
  RunId run{};
  std::uint32_t module = 0;
  ModuleConstants constants;
};

// Takes effect only for trains that have no readings yet, in a range that has not been placed.
struct RecordReadings {
  RunId run{};
  Readings readings;
};

// Takes effect only as the next revision, and not before Catalog::retunable_from.
struct Retune {
  Tuning tuning;
  TrainId horizon = kNoHorizon;  // See tuning_horizon.
  std::optional<TrainId> now;    // The newest train when it was made. Up to 0.3.1 none was given.
  bool names_train = false;      // The user chose its first train. Otherwise it is due at a time.
};

// Takes effect only if the request has started no run. From then on it never will.
struct WithdrawStart {
  std::uint64_t request = 0;
};

// Puts a dark run's constants in use. Takes effect only as the next choice, and if they are usable.
struct UseConstants {
  RunId run{};
  std::uint32_t choice = 0;
};

// One part of another node's copy of the catalog, as a snapshot. With the last part, the catalog
// takes in all that the copy knows and it does not. It takes effect only then.
struct Restore {
  Digest whole;
  std::uint64_t offset = 0;
  std::string part;
  // Where the two disagree, saved trains decide. In logs of release 0.2.0, clocks did.
  bool by_proof = false;
  WallTime at{};  // A tuning that joins the two sides' changes begins soon after.
};

// The witnesses know nothing that the catalog lacks, so it may be served. It gets a new identity,
// by which a mirror of an earlier, longer log notices. The open runs' trains so far are in doubt.
struct Confirm {
  std::uint64_t identity = 0;   // It takes effect only on the catalog that has this one.
  std::vector<Stamp> given_up;  // Forgotten for good, by an operator's decision.
  WallTime at{};
  HallId hall{};  // For a catalog that has none yet. Release 0.2.0 gave none, and doubted nothing.
  // Not 0 if the catalog is provisional: the whole hall has been down, and too few storage nodes
  // are back to be sure of it. The next run then skips this many numbers, which it may have missed.
  std::uint32_t run_number_gap = 0;
  WallTime restarted_at{};       // A provisional catalog ends its open runs at this time.
  bool keeps_constants = false;  // And sets State::may_lack_runs. False up to release 0.3.1.
};

// Enough storage nodes are back, so the catalog lacks no run, and the next leaves no such gap.
struct CancelRunNumberGap {};

// The open runs no longer wait for absent storage nodes (Run::gives_up).
struct GiveUp {
  std::optional<RunId> through;  // Later runs are not meant.
};

// Storage has trains beyond the end of a run that was closed by giving up. They are open again.
struct LengthenRun {
  RunId run{};
  TrainId last{};
  bool is_final = false;  // Instead, every storage node has said that it has none beyond `last`.
};

// Storage has more of a train that was given up, after all.
struct ReviseVerdict {
  RunId run{};
  Verdict verdict;
  bool is_final = false;  // Instead, every storage node has said that it has no more.
};

// No run will get a number up to this one.
struct SkipRunNumbers {
  RunId through{};
};

// Adds a dark run without trains, for constants that a client is about to send to storage nodes.
struct BeginImport {
  std::uint64_t request = 0;
  RunSettings settings;
  TrainId now{};
  std::vector<Digest> constants;         // By module.
  std::vector<ModuleConstants> records;  // The same, but for their digests. 0.2.0 gave none.
};

// Storage nodes have those constants. They are now placed, like those of any dark run.
// Refused if those that they renew are no longer in use, or are being renewed by another.
struct FinishImport {
  RunId run{};
  std::optional<RunId> renewed;  // 0 if none were in use. 0.2.0 did not say.
};

// The detector's own train IDs have changed their timing. Takes effect only as the next revision.
struct FollowTiming {
  enum class Event : std::uint8_t {
    moved,    // Trains follow the anchor.
    paused,   // None comes. The anchor puts off the next, until a later one takes its place.
    jumped,   // Trains follow the anchor, but the open runs end at `last`.
    stopped,  // The pause has lasted too long, so they end likewise.
  };
  std::uint64_t revision = 0;
  Event event{};
  Duration period{};
  Anchor anchor;
  TrainId last{};
  std::uint32_t step = 1;
  bool moves_tunings = false;  // False up to release 0.3.1.
};

// Takes effect only as the next revision. It replaces the tables for later trains too.
struct SetTable {
  RunId run{};
  StorageTable table;
};

// Takes effect only as the run's next edit.
struct EditLabels {
  RunId run{};
  RunLabels labels;
};

// Has the storage nodes write the run to a folder. An operator's order replaces an earlier one for
// that folder, once that has ended. A run has one export to each archive, whose path may change.
struct BeginExport {
  RunId run{};
  ExportId id{};
  std::string folder;
  ArchiveId archive{};
  bool reads_all = false;  // An order for an archive's folder is an export of its own.
};

// What an exporter has found of a range's files. It takes effect only while the range has the
// ledger that they were checked against.
struct NoteExport {
  enum class Finding : std::uint8_t { written, listed, missing };
  RangeKey range;
  ExportId id{};
  Digest ledger;
  Finding finding{};
  ModuleSet modules;
};

// The folder has all that the hall can give it, of a run with this tally.
struct FinishExport {
  RunId run{};
  ExportId id{};
  Tally tally;
};

// Ends an operator's export that has not finished. Its files stay.
struct WithdrawExport {
  RunId run{};
  ExportId id{};
};

// The order on which storage removes a range's frames. An exporter gives it when it has just found
// their verified files in the archive, with the pieces that this ledger names. Nothing undoes it.
struct FreeRange {
  RangeKey range;
  ExportId id{};
  Digest ledger;
};

// One part of the ledger block of Run::range_to_reopen. With the last part, the run is lengthened.
struct ReopenRange {
  RangeKey range;
  std::uint64_t offset = 0;
  std::string part;
};

using Command =
    std::variant<Barrier, StartRun, StopRun, DeleteRun, Decide, Place, Hold, RecordConstants,
                 RecordReadings, Retune, WithdrawStart, UseConstants, Restore, Confirm,
                 SkipRunNumbers, BeginImport, FinishImport, FollowTiming, SetTable,
                 CancelRunNumberGap, GiveUp, ReviseVerdict, LengthenRun, EditLabels, BeginExport,
                 NoteExport, FinishExport, WithdrawExport, FreeRange, ReopenRange>;

// One append to the replicated log.
struct LogEntry {
  std::uint64_t nonce = 0;  // Random. The catalog's history is a hash of these.
  std::vector<Command> commands;
  std::uint64_t writer = 0;  // Random. Its control node has read all of its earlier entries.
  Stamp basis;  // The last entry that its writer had read. A log that lacks it ignores this one.
  std::uint64_t last_restore = 0;  // Likewise, with a basis, if the log has had another since.
};

}  // namespace trainline::v4
