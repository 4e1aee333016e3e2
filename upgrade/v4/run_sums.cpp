#include "v4/run_sums.h"

#include <algorithm>

namespace trainline::v4 {
namespace {

constexpr unsigned kNotesNewestSavedFrom = 5;  // Snapshots of earlier formats lack it.

}  // namespace

void count(Run& run, const Verdict& verdict, int times) {
  const auto add = [times](std::uint64_t& sum, std::uint64_t amount = 1) {
    sum = times < 0 ? sum - amount : sum + amount;
  };
  if (verdict.outcome == Outcome::complete) {
    add(run.tally.complete);
  } else {
    add(verdict.saved() ? run.tally.partial : run.tally.lost);
    add(run.by_reason[verdict.reason]);
    if (run.by_reason[verdict.reason] == 0) run.by_reason.erase(verdict.reason);
  }
  if (verdict.saved() && run.settings.ledger_format >= kNotesNewestSavedFrom) {
    run.newest_saved = std::max(run.newest_saved, verdict.train);
  }
  for (unsigned module = 0; module < verdict.pieces.size(); ++module) {
    add(run.stored_bytes, verdict.pieces[module].size);
    if (verdict.pieces[module].size == 0) add(run.missing_by_module[module]);
  }
  if (run.tuning_of(verdict).revision != run.tuning_at(verdict.train).revision) {
    add(run.filtered_by_older_tuning);
  }
  if (!verdict.result) return;
  add(run.harvest.frames, verdict.result->frames);
  add(run.harvest.hits, verdict.result->hits);
  add(run.harvest.clipped, verdict.result->clipped);
  add(run.harvest.uncalibrated, verdict.result->uncalibrated);
  add(run.harvest.invalid, verdict.result->invalid);
  for (const StageResult& stage : verdict.result->stages) {
    if (stage.state != StageResult::State::done) add(run.harvest.stage_misses[stage.name]);
  }
}

}  // namespace trainline::v4
