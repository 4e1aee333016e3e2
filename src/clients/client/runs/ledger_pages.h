#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include "catalog/ledger_row.h"
#include "client/stubborn_read.h"

namespace trainline {

struct LedgerPage {
  RangeKey range;
  std::optional<LedgerBlock> verdicts;  // Nothing if no storage node could give them.
};

// Reads a run's ledger, range by range and in order, well ahead of its user.
class LedgerPages {
 public:
  LedgerPages(Session& session, RunId run, std::uint32_t first_range, std::uint32_t end_range)
      : session_(session), run_(run), next_(first_range), end_(end_range) {}

  // The next page, if it has come.
  std::optional<LedgerPage> next();
  [[nodiscard]] bool finished() const { return next_ >= end_; }

 private:
  Session& session_;
  RunId run_;
  std::uint32_t next_;
  std::uint32_t end_;
  std::deque<StubbornRead<LedgerBlock>> reads_;  // From `next_` on.
};

std::string describe_unreadable_ledger(const Run& run, std::uint32_t range);

// Adds to `rows` those of the last `most` train IDs before `end`, or up to the newest verdict
// if that is older. It needs a synced session.
Session::Step ledger_before_step(Session& session, RunId run, TrainId end, std::uint64_t most,
                                 LedgerRows& rows);

}  // namespace trainline
