#include "files/layout/ledger_spill.h"

#include <utility>

namespace trainline {

void LedgerSpill::add(const LedgerBlock& verdicts) {
  ranges_.push_back(SpillFile::add(encode_ledger(verdicts).span()));
}

void LedgerSpill::read(const Run& run,
                       const std::function<void(const LedgerRows&, bool are_last)>& take) const {
  LedgerRows rows;
  for (const Place& range : ranges_) {
    const Bytes bytes = Bytes::allocate(range.size);
    copy(range, bytes.data());
    for (LedgerRow& row : rows_of(decode_ledger(bytes).value(), run.step())) {
      if (!run.contains(row.train)) continue;
      if (rows.size() == rows_at_once_) take(std::exchange(rows, {}), false);
      rows.push_back(std::move(row));
    }
  }
  take(rows, true);
}

}  // namespace trainline
