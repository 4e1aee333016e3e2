#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "salvage/stored_pieces.h"

namespace trainline {

// The ledger of one range as the folders bear it out. A row has a module only if that can be read
// or rebuilt, whatever the hall decided, and its detail says so where the two differ.
struct Reckoning {
  LedgerBlock verdicts;  // In the order of their first rows, which are one for each train.
  std::vector<Readings> readings;
  std::optional<Digest> stored_as;  // If a stored ledger says just this.
  std::uint64_t unconfirmed = 0;    // Trains with modules that no verdict calls saved.
  std::uint64_t damaged = 0;        // Trains that lack modules which a verdict calls saved.
  std::uint64_t unknown =
      0;  // Trains that the hall had decided, and that lack a verdict and modules.
  std::uint64_t freed = 0;  // Trains that are only in the archive.
};

// `known` is the run as each copy of the catalog has it. The range must have been checked.
Reckoning reckon(const Run& run, RangeKey range, std::span<const Run* const> known,
                 StoredPieces& pieces);

// The run's newest train of which the range has a piece or a row. `known` has the newest first.
std::optional<TrainId> newest_train(const Run& run, RangeKey range,
                                    std::span<const Run* const> known, StoredPieces& pieces);

}  // namespace trainline
