// How verdicts, delays and device values enter a run.

#include <algorithm>
#include <utility>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/ledger_row.h"
#include "catalog/margin.h"
#include "catalog/phase_sums.h"
#include "catalog/required.h"
#include "catalog/run_sums.h"
#include "catalog/trigger_time.h"

namespace trainline {

namespace {

bool is_well_formed(const Verdict& verdict, unsigned modules) {
  if (!verdict.saved()) return verdict.pieces.empty() && verdict.out_of_step.empty();
  const unsigned present = verdict.present().size();
  const unsigned good = verdict.out_of_step.empty() ? present : verdict.good().size();
  const bool is_complete = good == modules && verdict.block.gaps.empty();
  return verdict.pieces.size() == modules && present > 0 &&
         verdict.layout.parity.size() <= kMostParityRows &&
         good + verdict.out_of_step.size() == present &&
         verdict.outcome == (is_complete ? Outcome::complete : Outcome::partial);
}

bool has_a_sound_block(const Run& run, const Verdict& verdict) {
  const TrainBlock& block = verdict.block;
  const auto is_sound = [&](const BlockGap& gap) {
    return gap.trains.count != 0 && gap.trains.count <= block.count &&
           gap.trains.offset <= block.count - gap.trains.count && !gap.modules.empty() &&
           gap.modules.width() <= run.settings.shape.modules &&
           (gap.headers.empty() || gap.headers.size() == gap.trains.count);
  };
  return run.last_of(verdict) <= run.cell_last(verdict.train) &&
         (block.trains.size() == block.count || (block.trains.empty() && !verdict.saved())) &&
         (verdict.results.empty() || verdict.results.size() == block.count) &&
         (block.count == 0 || (!verdict.result && verdict.out_of_step.empty())) &&
         std::ranges::all_of(block.gaps, is_sound);
}

// Trimming may leave only trains that every module lacks. Storage then owes it nothing.
void drop_pieces_of_no_train(const Run& run, Verdict& verdict) {
  const auto is_saved = [&](BlockSpan it) {
    return row_of(verdict, it.offset, run.step()).saved();
  };
  if (verdict.block.gaps.empty() || std::ranges::any_of(verdict.alike(), is_saved)) return;
  verdict.outcome = Outcome::lost;
  verdict.attempt = {};
  verdict.frames = 0;
  verdict.pieces.clear();
  verdict.layout = {};
  verdict.results.clear();
}

}  // namespace

bool Catalog::execute(Decide& command) {
  Verdict& verdict = command.verdict;
  Run* run = live_run(command.run);
  if (run == nullptr || !run->contains(verdict.train) ||
      !is_well_formed(verdict, run->settings.shape.modules) || !has_a_sound_block(*run, verdict)) {
    return false;
  }
  verdict.trimmed = run->closed_in(verdict.train_key(run->id));
  const std::vector<BlockSpan> live = verdict.live();
  if (live.empty() || !run->is_in_tune(verdict)) return false;
  const TrainId first = verdict.train + live.front().offset * run->step();
  const TrainId last = verdict.train + (live.back().offset + live.back().count - 1) * run->step();
  if (run->settings.source && last > find(main_of(run->id))->newest_decided) return false;
  if (!meets_floor(*this, *run, verdict)) return false;
  drop_pieces_of_no_train(*run, verdict);
  if (verdict.block.count != 0) estimate_time(*run, verdict);  // Of trains that no module has.
  run->verdicts[first] = verdict;
  count(*run, verdict);
  run->newest_decided = std::max(run->newest_decided, last);
  note_reached(last, run->settings.shape.detector);
  run->undecided = run->first_open(run->undecided, run->newest_decided)
                       .value_or(run->newest_decided + run->step());
  follow_verdict(*run, verdict);
  for (const auto& [waits, trains] : sample_waits(*run, command, verdict.decided_at)) {
    count(run->phases, waits, trains);
  }
  close_what_is_decided(*run, first);
  if (run->settings.required) {
    note_flaws(*run, verdict);
    compare_with_required(state_.runs.at(main_of(run->id)), state_.runs);
  }
  return true;
}

bool Catalog::execute(const NoteDelay& command) {
  Run* run = live_run(command.run);
  return run != nullptr && !run->all_decided() && count(run->phases, command.delay);
}

// Hands the range of `train`, and then a dark run's constants, over to placement.
void Catalog::close_what_is_decided(Run& run, TrainId train) {
  if (run.contains(train)) {
    const std::uint32_t range = run.range_of(train).index;
    const TrainId last = run.range_last(range);
    if (!run.placements.contains(range) && run.has_verdict(last) &&
        !run.first_open(run.range_first(range), last)) {
      run.placements[range].ledger = digest_of(run.ledger_bytes(range));
    }
  }
  if (run.all_decided()) {
    conclude(run.phases);
    if (run.tables.size() > 1) run.tables.erase(run.tables.begin(), run.tables.end() - 1);
    // The saved trains of a run that was given up may be out of reach for good.
    if (run.settings.dark && run.tally.complete + run.tally.partial != 0 &&
        !run.by_reason.contains(Reason::given_up)) {
      run.placements.try_emplace(RangeKey::kConstants);
    }
  }
}

bool Catalog::execute(const RecordReadings& command) {
  const Readings& readings = command.readings;
  Run* run = live_run(command.run);
  if (run == nullptr || readings.first < run->unread || readings.last < readings.first ||
      !run->contains(readings.first) || !run->contains(readings.last)) {
    return false;
  }
  const RangeKey range = run->range_of(readings.first);
  if (range != run->range_of(readings.last) || run->is_placed(range.index)) return false;
  run->unread = readings.last + run->step();
  run->readings.emplace(readings.first, readings);
  for (const auto& [device, trains] : readings.silences) run->silent_devices[device] += trains;
  if (Placement* placement = find_placement(range)) {
    placement->ledger = digest_of(run->ledger_bytes(range.index));
  }
  return true;
}

}  // namespace trainline
