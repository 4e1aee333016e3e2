#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "base/trigger.h"
#include "base/tuning.h"
#include "catalog/keys.h"
#include "catalog/places.h"
#include "catalog/readings.h"

namespace trainline {

enum class Outcome : std::uint8_t { complete, partial, lost };

std::string_view outcome_name(Outcome outcome);
std::string_view explain(Reason reason);

// The one decision on a train, or on a block of them. It never changes. What it says of each train
// is a LedgerRow (ledger_row.h).
struct Verdict {
  TrainId train{};
  Outcome outcome = Outcome::lost;
  Reason reason = Reason::none;
  AttemptId attempt{};
  std::uint32_t frames = 0;
  std::vector<Digest> pieces;  // By module, with size 0 if it is missing. Empty if lost.
  WallTime decided_at{};
  std::optional<TrainResult> result;  // None if there were no constants, or its builder died.
  std::map<std::uint32_t, std::uint32_t>
      lost_packets;         // By module, where that is why it is missing.
  std::string detail;       // What a front-end saw, where that is the reason.
  Layout layout;            // Where its builder put the pieces. Empty if that is not known.
  WallTime triggered_at{};  // Read it with trigger_time (trigger_time.h).
  TimeQuality time_quality = TimeQuality::scheduled;
  // Modules that are stored and protected like the others, but count as missing for every reader.
  std::map<std::uint32_t, FrameHeader> out_of_step;

  // If the coordinator calls a train lost or partial: the storage nodes that had further pieces of
  // it, and those that could not say. Such pieces stay until the run is deleted.
  StorageSet more_on;
  StorageSet maybe_more_on;

  // If it is of a block, `train` is the first. `outcome` is then `lost` if nothing is stored, and
  // `complete` if nothing is missing. `reason` and `detail` are for modules that have no piece and
  // no gap, `frames` is the sum over its trains, and the other fields of one train are empty.
  TrainBlock block;
  std::vector<std::optional<TrainResult>> results;  // By offset. Empty if no train has one.
  // The block's trains for which it does not count: they had a verdict already, or lie past the end
  // of the run. Only the catalog sets this.
  std::vector<BlockSpan> trimmed;
  bool parity_is_copy = false;    // As in PieceInfo.
  std::uint32_t shed_frames = 0;  // Of a single train: those with FrameReason::shed.

  [[nodiscard]] bool saved() const { return outcome != Outcome::lost; }
  // With those that are trimmed.
  [[nodiscard]] std::uint32_t trains() const { return block.count == 0 ? 1 : block.count; }
  [[nodiscard]] TrainKey train_key(RunId run) const { return {run, train, block.count}; }
  [[nodiscard]] bool counts_for(std::uint32_t offset) const;
  // The trains for which it counts, in order.
  [[nodiscard]] std::vector<BlockSpan> live() const;
  // The same, cut wherever a gap begins or ends. So the trains of each have one outcome.
  [[nodiscard]] std::vector<BlockSpan> alike() const;
  // These two are of its train at this offset, also if that is a single one.
  [[nodiscard]] BlockTrain at(std::uint32_t offset) const;
  [[nodiscard]] const TrainResult* result_at(std::uint32_t offset) const;
  // The modules that have a piece, and those of them whose frames are of this train's trigger.
  [[nodiscard]] ModuleSet present() const;
  [[nodiscard]] ModuleSet good() const;
  // Whether the train is saved, and each of these is one of its modules or a row of parity.
  [[nodiscard]] bool has(const std::vector<Part>& parts) const;
  [[nodiscard]] PieceKey key(RangeKey range, Part part) const {
    return {range, train, attempt, part};
  }
  // Of a piece that is made anew.
  [[nodiscard]] PieceInfo info(RangeKey range, Part part, Digest digest) const;
  bool operator==(const Verdict&) const = default;
};

// As above, or "unused" for an ID that no trigger had.
std::string_view outcome_name(const Verdict& verdict);
// Its reason, with the detail.
std::string explain(const Verdict& verdict);

// The compressed size of a train's frames.
std::uint64_t stored_bytes(const Verdict& verdict);

// A range's verdicts in the order of Run::verdicts, as storage keeps them once the catalog lets go.
using LedgerBlock = std::vector<Verdict>;
Bytes encode_ledger(const LedgerBlock& block, const std::vector<Readings>& readings = {});
std::optional<LedgerBlock> decode_ledger(const Bytes& bytes);
std::optional<std::vector<Readings>> decode_readings(const Bytes& ledger);

}  // namespace trainline
