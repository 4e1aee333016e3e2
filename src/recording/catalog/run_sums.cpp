#include "catalog/run_sums.h"

namespace trainline {

void count(Run& run, const Verdict& verdict) {
  if (verdict.outcome == Outcome::complete) {
    ++run.tally.complete;
  } else if (verdict.reason == Reason::no_trigger) {
    ++run.tally.unused;
  } else {
    ++(verdict.saved() ? run.tally.partial : run.tally.lost);
    ++run.by_reason[verdict.reason];
  }
  for (unsigned module = 0; module < verdict.pieces.size(); ++module) {
    run.stored_bytes += verdict.pieces[module].size;
    if (verdict.pieces[module].size == 0 || verdict.out_of_step.contains(module)) {
      ++run.missing_by_module[module];
    }
  }
  if (run.tuning_of(verdict).revision != run.tuning_at(verdict.train).revision &&
      verdict.frames < run.settings.frames()) {
    ++run.filtered_by_older_tuning;
  }
  if (!verdict.result) return;
  run.harvest.frames += verdict.result->frames;
  run.harvest.hits += verdict.result->hits;
  run.harvest.clipped += verdict.result->clipped;
  run.harvest.uncalibrated += verdict.result->uncalibrated;
  run.harvest.invalid += verdict.result->invalid;
  run.harvest.clipped_for_stages += verdict.result->clipped_for_stages;
  for (const unsigned chips : verdict.result->by_frame.doubtful_chips) {
    run.harvest.doubtful_chips += chips;
  }
  for (const StageResult& stage : verdict.result->stages) {
    if (stage.state != StageResult::State::done) ++run.harvest.stage_misses[stage.name];
  }
}

}  // namespace trainline
