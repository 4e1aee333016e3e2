#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "catalog/verdict.h"

namespace trainline {

struct RunSettings;

// What the ledger says of one train, whether it travelled singly or in a block. Clients and file
// layouts take only these. The first fields are as in the Verdict of a single train.
struct LedgerRow {
  TrainId train{};
  Outcome outcome = Outcome::lost;
  Reason reason = Reason::none;
  AttemptId attempt{};
  std::uint32_t frames = 0;
  std::vector<Digest> pieces;  // Of the whole block, so also of modules that lack this train.
  WallTime decided_at{};
  std::optional<TrainResult> result;
  std::map<std::uint32_t, std::uint32_t> lost_packets;
  std::string detail;
  Layout layout;
  WallTime triggered_at{};
  TimeQuality time_quality = TimeQuality::scheduled;
  FrameHeaders out_of_step;
  StorageSet more_on;
  StorageSet maybe_more_on;

  TrainId block_first{};          // The ID in the keys of its pieces.
  std::uint32_t block_count = 1;  // How many trains those pieces are for.
  std::uint32_t offset = 0;       // Chunk::train of its frames.
  ModuleSet modules;              // Those whose frames of it are stored.
  std::uint32_t shed_frames = 0;

  [[nodiscard]] bool saved() const { return outcome != Outcome::lost; }
  [[nodiscard]] ModuleSet present() const { return modules; }
  // Those of them whose frames are of this train's trigger.
  [[nodiscard]] ModuleSet good() const;
  [[nodiscard]] PieceKey key(RangeKey range, Part part) const {
    return {range, block_first, attempt, part};
  }
  bool operator==(const LedgerRow&) const = default;
};

using LedgerRows = std::vector<LedgerRow>;

// Of the train at this offset of the verdict's block. `step` is Run::step().
LedgerRow row_of(const Verdict& verdict, std::uint32_t offset, std::uint64_t step);
// Of each train for which the verdict counts, in order.
std::vector<LedgerRow> rows_of(const Verdict& verdict, std::uint64_t step);
// Of a range's verdicts, in train order, although their blocks may interleave.
std::vector<LedgerRow> rows_of(const std::vector<Verdict>& verdicts, std::uint64_t step);

// As those of a Verdict.
std::string_view outcome_name(const LedgerRow& row);
std::string explain(const LedgerRow& row);
WallTime trigger_time(const RunSettings& run, const LedgerRow& row);
// A train of a block has an even share of the block's.
std::uint64_t stored_bytes(const LedgerRow& row);

}  // namespace trainline
