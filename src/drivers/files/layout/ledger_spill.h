#pragma once

#include <cstddef>
#include <functional>
#include <vector>

#include "catalog/ledger_row.h"
#include "catalog/run.h"
#include "files/layout/spill_file.h"

namespace trainline {

// Keeps a run's ledger until its tables are written.
class LedgerSpill : public SpillFile {
 public:
  explicit LedgerSpill(std::size_t rows_at_once = 1 << 12) : rows_at_once_(rows_at_once) {}

  // The next range's. It never waits for the disk.
  void add(const LedgerBlock& verdicts);

  void read_verdicts(const std::function<void(const Verdict&)>& take) const;
  // Gives the rows of the run's trains in order, some at a time, and says which are the last.
  // It calls `take` at least once.
  void read(const Run& run,
            const std::function<void(const LedgerRows&, bool are_last)>& take) const;

 private:
  std::size_t rows_at_once_;
  std::vector<Place> ranges_;
};

}  // namespace trainline
