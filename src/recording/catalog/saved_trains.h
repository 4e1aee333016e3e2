#pragma once

#include <cstdint>
#include <vector>

#include "catalog/verdict.h"

// Where the ledger rows of a verdict have their frames, at far less cost than the rows themselves.
// `step` is Run::step().
namespace trainline {

// The trains whose rows are not lost, rising.
std::vector<TrainId> saved_trains(const Verdict& verdict, std::uint64_t step);
std::uint64_t count_saved_trains(const LedgerBlock& verdicts);

// Replaces its trimming.
void count_only_for(Verdict& verdict, const std::vector<bool>& by_offset);
// Makes it count only for trains from `first` to `last`. False if it then saves none.
bool narrow(Verdict& verdict, TrainId first, TrainId last, std::uint64_t step);

// Consecutive trains whose frames of one module lie in one piece. Seals store it.
struct PieceStretch {
  TrainId block{};  // This and the next are as in the piece's key.
  AttemptId attempt{};
  BlockSpan trains;
  std::uint64_t step = 1;
  bool is_out_of_step = false;

  [[nodiscard]] TrainId train_at(std::uint32_t offset) const { return block + offset * step; }
  [[nodiscard]] TrainId first() const { return train_at(trains.offset); }
  [[nodiscard]] TrainId last() const { return train_at(trains.offset + trains.count - 1); }
  [[nodiscard]] PieceKey key(FileKey file) const { return {file.range, block, attempt, file.part}; }
  bool operator==(const PieceStretch&) const = default;
};

// Of the rows that have the module, rising.
std::vector<PieceStretch> stretches_of(const Verdict& verdict, unsigned module, std::uint64_t step);

}  // namespace trainline
