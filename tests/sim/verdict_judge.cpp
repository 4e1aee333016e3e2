#include "sim/verdict_judge.h"

#include <algorithm>

#include "catalog/dark_runs.h"
#include "catalog/ledger_row.h"
#include "sim/below_the_floor.h"
#include "sim/show.h"
#include "sim/true_rows.h"

namespace trainline::sim {
namespace {

constexpr Duration kUntilNextSign = 250ms;
// A control node takes a silent node to be up for a second after its last report has arrived.
constexpr Duration kSilenceShowsAfter = 1500ms;

}  // namespace

void VerdictJudge::on_sent(NodeId from, const Message& message) {
  const WallTime now = hall_.world.wall();
  const auto* report = std::get_if<Report>(&message);
  if (from.role == Role::builder &&
      (report != nullptr ? !report->served : std::holds_alternative<CatalogQuery>(message))) {
    builder_in_doubt_until_ = now + kUntilNextSign;
  }
  if (from.role == Role::storage) storage_heard_at_[from.index] = now;
}

void VerdictJudge::on_verdict(const Run& run, const Verdict& verdict) const {
  const bool has_constants = hall_.catalog().find(run.settings.dark_run) != nullptr;
  for (const LedgerRow& row : true_rows(verdict, run.step())) {
    if (!row.saved()) check_more_than_parity_is_lacking(run, row);
    if (row.saved() && has_constants) check_blanks_are_dropped(run, row);
  }
  if (verdict.saved() && has_constants) check_constants_are_in_reach(run, verdict);
}

// A builder may keep frames that it knows are no hits only if it is out of touch with the catalog.
void VerdictJudge::check_blanks_are_dropped(const Run& run, const LedgerRow& row) const {
  // A module without constants could make any frame a hit.
  if (run.settings.keep == Keep::all || !row.result ||
      !modules_without_dark(*hall_.catalog().find(run.settings.dark_run)).empty()) {
    return;
  }
  const auto excused = std::ranges::count_if(row.result->by_frame.reasons, [](FrameReason it) {
    return it == FrameReason::audit || it == FrameReason::bad_readout ||
           it == FrameReason::crowded || it == FrameReason::no_constants;
  });
  if (row.outcome == Outcome::complete && row.frames == run.settings.shape.frames &&
      row.result->hits + (run.settings.has_frame_notes() ? excused : 0) < row.frames &&
      run.settings.beat.trigger_of(row.train) > builder_in_doubt_until_) {
    hall_.world.fail("{} keeps all frames, though no builder was in doubt of the tuning",
                     show(TrainKey{run.id, row.train}));
  }
}

// A copy counts if its node has shown life since just before the trigger.
void VerdictJudge::check_constants_are_in_reach(const Run& run, const Verdict& verdict) const {
  const bool are_folders_mixed =
      std::ranges::any_of(hall_.disks, [](const Disk& it) { return it.exchanged || it.aside; });
  if (run.settings.processing == Processing::raw || are_folders_mixed) return;
  const WallTime since = run.settings.beat.trigger_of(verdict.train) - kSilenceShowsAfter;
  const Protection protection = hall_.catalog().protection_of(run.settings);
  const Tolerance floor = run.settings.redundancy ? protection.floor : Tolerance{};
  for (const unsigned module : verdict.present().members()) {
    const PieceKey key = constants_key(run.settings.dark_run, module);
    StorageSet copies;
    for (const auto& [node, heard] : storage_heard_at_) {
      const Disk& disk = hall_.disks[node];
      if (heard > since && (disk.intact(key) != nullptr || disk.destroyed.contains(key))) {
        copies.insert(node);
      }
    }
    if (protection.domains(floor.of, copies).size() <= floor.any) {
      return hall_.world.fail(
          "{} is saved while its constants are below the floor: {} copies of {}",
          show(TrainKey{run.id, verdict.train}), copies.size(), show(key));
    }
  }
}

void VerdictJudge::check_more_than_parity_is_lacking(const Run& run, const LedgerRow& row) const {
  if (!run.gives_up_on(row.train) &&
      have_all_modules(hall_, row.more_on - row.maybe_more_on, run, row.train)) {
    hall_.world.fail("{} is lost, though it lacks only parity and was not given up",
                     show(TrainKey{run.id, row.train}));
  }
}

}  // namespace trainline::sim
