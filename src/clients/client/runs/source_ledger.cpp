#include "client/runs/source_ledger.h"

#include <algorithm>

#include "catalog/required.h"

namespace trainline {

void SourceLedger::add(const LedgerRow& row) {
  decided_[row.train] = {row.outcome, row.reason, row.good()};
}

SourceLedger::Row SourceLedger::row(TrainId train) const {
  if (!is_due(track_, train)) return {"not_due"};
  if (!track_.contains(train)) return {"missing", "its recording ended before the run's"};
  const auto found = decided_.find(train);
  if (found == decided_.end()) return {"pending"};
  const auto& [outcome, reason, good] = found->second;
  if (outcome != Outcome::partial)
    return {outcome_in_track(outcome == Outcome::complete), explain(reason)};
  return {"partial", explain(reason), ModuleSet::first(track_.settings.shape.modules) - good};
}

LedgerRow with_required(LedgerRow row, const std::vector<SourceLedger>& sources) {
  const auto is_lacking = [&](const SourceLedger& source) {
    if (!source.is_required()) return false;
    const std::string_view outcome = source.row(row.train).outcome;
    return outcome == "missing" || outcome == "partial";
  };
  if (row.outcome == Outcome::complete && std::ranges::any_of(sources, is_lacking)) {
    row.outcome = Outcome::partial;
    row.reason = Reason::source_missing;
  }
  return row;
}

}  // namespace trainline
