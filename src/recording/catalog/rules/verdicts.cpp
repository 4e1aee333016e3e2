// How verdicts, delays and device values enter a run.

#include <algorithm>
#include <utility>

#include "catalog/catalog.h"
#include "catalog/margin.h"
#include "catalog/phase_sums.h"
#include "catalog/run_sums.h"
#include "catalog/trigger_time.h"

namespace trainline {

namespace {

bool is_well_formed(const Verdict& verdict, unsigned modules) {
  if (!verdict.saved()) return verdict.pieces.empty() && verdict.out_of_step.empty();
  const unsigned present = verdict.present().size();
  const unsigned good = verdict.out_of_step.empty() ? present : verdict.good().size();
  return verdict.pieces.size() == modules && present > 0 &&
         verdict.layout.parity.size() <= kMostParityRows &&
         good + verdict.out_of_step.size() == present &&
         verdict.outcome == (good == modules ? Outcome::complete : Outcome::partial);
}

}  // namespace

bool Catalog::execute(const Decide& command) {
  const Verdict& verdict = command.verdict;
  Run* run = live_run(command.run);
  if (run == nullptr || !run->contains(verdict.train) ||
      !is_well_formed(verdict, run->settings.shape.modules)) {
    return false;
  }
  if (run->has_verdict(verdict.train) || !run->is_in_tune(verdict)) return false;
  if (is_track(run->id) && verdict.train > find(main_of(run->id))->newest_decided) return false;
  if (!meets_floor(*this, *run, verdict)) return false;
  run->verdicts[verdict.train] = verdict;
  count(*run, verdict);
  run->newest_decided = std::max(run->newest_decided, verdict.train);
  note_reached(verdict.train);
  while (run->has_verdict(run->undecided)) run->undecided = run->undecided + run->step();
  follow_verdict(*run, verdict);
  if (command.times.began != WallTime{}) {
    count(run->phases,
          waits_of(command.times, trigger_time(run->settings, verdict), verdict.decided_at));
  }
  close_what_is_decided(*run, verdict.train);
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
    const auto first = run.verdicts.find(run.range_first(range));
    const auto last = run.verdicts.find(run.range_last(range));
    if (!run.placements.contains(range) && first != run.verdicts.end() &&
        last != run.verdicts.end() &&
        static_cast<std::uint64_t>(std::distance(first, last)) ==
            (last->first - first->first) / run.step()) {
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
