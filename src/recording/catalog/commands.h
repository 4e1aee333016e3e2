#pragma once

#include <cstdint>
#include <variant>
#include <vector>

#include "catalog/commands/constants.h"
#include "catalog/commands/exports.h"
#include "catalog/commands/placement.h"
#include "catalog/commands/recovery.h"
#include "catalog/commands/roster.h"
#include "catalog/commands/runs.h"
#include "catalog/commands/verdicts.h"

namespace trainline {

// Every change to the catalog. Each is conditional, so it may be repeated or arrive late.
// They are stored in the log: add only at the end of the variant.

// Changes nothing. Whoever sees its own barrier has seen all that came before it.
struct Barrier {
  std::uint64_t token = 0;
  bool asks_frontends = false;  // To report as soon as they see it.
};

using AnyCommand =
    std::variant<Barrier, StartRun, StopRun, DeleteRun, Decide, Place, Hold, RecordConstants,
                 RecordReadings, Retune, WithdrawStart, UseConstants, CallEpoch, RestorePart,
                 BeginEpoch, SkipRunNumbers, BeginImport, FinishImport, FollowIds, SetTable, GiveUp,
                 EditLabels, BeginExport, NoteExport, FinishExport, WithdrawExport, FreeRange,
                 NoteLoss, SetRoster, SetDuty, NoteLeftovers, NoteDelay, AddSteps, TakeSeries>;

// Copying or moving so large a variant takes a compiler many seconds, in each file that does it.
struct Command : AnyCommand {
  using AnyCommand::AnyCommand;
  Command();
  Command(const Command& other);
  Command(Command&& other) noexcept;
  Command& operator=(const Command& other);
  Command& operator=(Command&& other) noexcept;
  ~Command();
};

// Anything may have changed, as if the catalog had jumped to a snapshot.
inline bool replaces_the_catalog(const Command& command) {
  const auto* begin = std::get_if<BeginEpoch>(&command);
  return begin != nullptr && begin->copy;
}

// One append to the replicated log.
struct LogEntry {
  std::uint64_t nonce = 0;  // Random. The catalog's history is a hash of these.
  std::vector<Command> commands;
  std::uint64_t writer = 0;  // Random. Its control node has read all of its earlier entries.
  Stamp basis;  // The last entry that its writer had read. A log that lacks it ignores this one.
  std::uint64_t identity = 0;  // Likewise, with a basis, if the catalog's is no longer this.
};

}  // namespace trainline
