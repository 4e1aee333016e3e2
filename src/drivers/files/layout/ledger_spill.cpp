#include "files/layout/ledger_spill.h"

#include <algorithm>
#include <utility>

namespace trainline {

void LedgerSpill::add(const LedgerBlock& verdicts) {
  ranges_.push_back(SpillFile::add(encode_ledger(verdicts).span()));
}

void LedgerSpill::read_verdicts(const std::function<void(const Verdict&)>& take) const {
  for (const Place& range : ranges_) {
    const Bytes bytes = Bytes::allocate(range.size);
    copy(range, bytes.data());
    const LedgerBlock verdicts = decode_ledger(bytes).value();
    std::ranges::for_each(verdicts, take);
  }
}

// Verdicts are in the order of their first rows, but the rows of two blocks may interleave.
void LedgerSpill::read(const Run& run,
                       const std::function<void(const LedgerRows&, bool are_last)>& take) const {
  LedgerRows rows;
  read_verdicts([&](const Verdict& verdict) {
    LedgerRows own = rows_of(verdict, run.step());
    std::erase_if(own, [&](const LedgerRow& row) { return !run.contains(row.train); });
    if (own.empty()) return;
    const bool interleave = !rows.empty() && own.front().train < rows.back().train;
    if (!interleave && rows.size() >= rows_at_once_) {
      take(rows, false);
      rows.clear();
    }
    for (LedgerRow& row : own) rows.push_back(std::move(row));
    if (interleave) std::ranges::sort(rows, {}, &LedgerRow::train);
  });
  take(rows, true);
}

}  // namespace trainline
