#include "catalog/run_sums.h"

#include <algorithm>

#include "catalog/ledger_row.h"
#include "catalog/trigger_time.h"

namespace trainline {
namespace {

constexpr std::uint32_t kWaitSamples = 8;

void count_outcome(Run& run, const LedgerRow& row, std::uint64_t trains) {
  if (row.outcome == Outcome::complete) {
    run.tally.complete += trains;
  } else if (row.reason == Reason::no_trigger) {
    run.tally.unused += trains;
  } else {
    (row.saved() ? run.tally.partial : run.tally.lost) += trains;
    run.by_reason[row.reason] += trains;
  }
  for (const unsigned module : (ModuleSet::first(row.pieces.size()) - row.good()).members()) {
    run.missing_by_module[module] += trains;
  }
}

void count(Harvest& harvest, const TrainResult& result) {
  harvest.frames += result.frames;
  harvest.hits += result.hits;
  harvest.clipped += result.clipped;
  harvest.uncalibrated += result.uncalibrated;
  harvest.invalid += result.invalid;
  harvest.clipped_for_stages += result.clipped_for_stages;
  for (const unsigned chips : result.by_frame.doubtful_chips) harvest.doubtful_chips += chips;
  for (const StageResult& stage : result.stages) {
    if (stage.state != StageResult::State::done) ++harvest.stage_misses[stage.name];
  }
}

bool is_filtered_by_older_tuning(const Run& run, const Verdict& verdict, std::uint32_t offset) {
  if (!run.settings.judges_frames()) return false;
  const TrainId train = verdict.train + offset * run.step();
  return run.tuning_of(train, verdict.attempt).revision != run.tuning_at(train).revision &&
         verdict.at(offset).frames < run.settings.frames();
}

}  // namespace

void count(Run& run, const Verdict& verdict) {
  run.stored_bytes += stored_bytes(verdict);
  for (const auto [first, trains] : verdict.alike()) {
    const LedgerRow row = row_of(verdict, first, run.step());
    count_outcome(run, row, trains);
    for (std::uint32_t offset = first; row.saved() && offset < first + trains; ++offset) {
      if (is_filtered_by_older_tuning(run, verdict, offset)) ++run.filtered_by_older_tuning;
      run.harvest.shed_frames += verdict.at(offset).shed_frames;
      if (const TrainResult* result = verdict.result_at(offset)) count(run.harvest, *result);
    }
  }
}

std::vector<WaitSample> sample_waits(const Run& run, const Decide& decide, WallTime decided_at) {
  std::vector<WaitSample> samples;
  if (decide.times.began == WallTime{}) return samples;
  const Verdict& verdict = decide.verdict;
  const std::uint32_t most = (verdict.trains() + kWaitSamples - 1) / kWaitSamples;
  for (const auto [first, trains] : verdict.alike()) {
    if (!verdict.block.gaps.empty() && !row_of(verdict, first, run.step()).saved()) continue;
    for (std::uint32_t done = 0; done < trains; done += most) {
      const WallTime triggered = trigger_time(run.settings, verdict, first + done);
      samples.push_back(
          {waits_of(decide.times, triggered, decided_at), std::min(most, trains - done)});
    }
  }
  return samples;
}

}  // namespace trainline
