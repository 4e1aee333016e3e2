#pragma once

#include <map>

#include "catalog/ledger_row.h"
#include "sim/hall.h"

namespace trainline::sim {

// The checks of a verdict that go by what the nodes have sent, and not only by the log and disks.
class VerdictJudge {
 public:
  explicit VerdictJudge(Hall& hall) : hall_(hall) {}

  void on_sent(NodeId from, const Message& message);
  void on_verdict(const Run& run, const Verdict& verdict) const;

 private:
  void check_blanks_are_dropped(const Run& run, const LedgerRow& row) const;
  void check_constants_are_in_reach(const Run& run, const Verdict& verdict) const;
  void check_more_than_parity_is_lacking(const Run& run, const LedgerRow& row) const;

  Hall& hall_;
  WallTime builder_in_doubt_until_{};
  std::map<unsigned, WallTime> storage_heard_at_;
};

}  // namespace trainline::sim
