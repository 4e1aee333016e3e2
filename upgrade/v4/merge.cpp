// How a catalog that has forgotten something gets it back from another node's copy.

#include <algorithm>
#include <ranges>
#include <tuple>

#include "v4/catalog.h"
#include "v4/exports.h"
#include "v4/format.h"
#include "v4/joined_tuning.h"
#include "v4/reopening.h"

namespace trainline::v4 {
namespace {

// The format of the copy. Logs of earlier releases must give the catalog that they gave then.
constexpr unsigned kMergedAsTodayFrom = 5;
constexpr Duration kNotice = 1s;  // For builders to hear of a tuning.

void add_missing(std::vector<std::uint64_t>& requests, const std::vector<std::uint64_t>& others) {
  for (const std::uint64_t request : others) {
    if (std::ranges::count(requests, request) == 0) requests.push_back(request);
  }
}

std::uint64_t saved_trains(const Run& run) { return run.tally.complete + run.tally.partial; }

// Of two accounts of one run, the greater prevails. What a client may have been told is saved
// outranks what was only inferred, and that outranks what was given up. Above all come the trains
// that one side has freed: unlike the other's, they could not be found on storage again.
// Constants outrank sealed files: runs may have used them, and their frames may have been freed.
auto weight_of(const Run& run, const Run& rival) {
  const auto given_up = run.by_reason.find(Reason::given_up);
  return std::tuple(
      freed_unknown_to(run, rival), saved_trains(run), run.tally.complete,
      run.tally.total() - (given_up == run.by_reason.end() ? 0 : given_up->second),
      run.has_constants(),
      std::ranges::count(run.placements | std::views::values, true, &Placement::sealed));
}

// No later train of the run can be saved.
TrainId newest_maybe_saved(const Run& run) {
  TrainId newest = run.first - 1;
  for (const auto& [train, verdict] : run.verdicts) {
    if (verdict.saved()) newest = train;
  }
  for (const std::uint32_t range : run.placements | std::views::keys) {
    if (range != RangeKey::kConstants && run.archived(range)) {
      newest = std::max(newest, run.range_last(range));
    }
  }
  return newest;
}

// Up to release 0.3.1, a run did not grow if that changed a freed range, or once it had constants.
bool could_grow_of_old(const Run& run) {
  return run.last && !run.placements.contains(RangeKey::kConstants) &&
         freed_to(run, run.range_of(run.train_from(*run.last + 1)).index) == nullptr;
}

bool is_needed_by_any(const std::map<RunId, Run>& runs, RunId dark) {
  return std::ranges::any_of(runs | std::views::values, [dark](const Run& run) {
    return !run.deleted && run.settings.dark_run == dark;
  });
}

// Those that runs of `side` have used must stay, though more trains would give other ones.
void keep_used_constants(Run& run, const Catalog& side) {
  const Run& other = *side.find(run.id);
  if (run.has_constants() || !other.has_constants() ||
      run.constants.size() != other.constants.size() || !is_needed_by_any(side.runs(), run.id)) {
    return;
  }
  run.constants = other.constants;
  Placement& placement = run.placements[RangeKey::kConstants];
  const std::uint32_t used = placement.version;
  placement = other.placements.at(RangeKey::kConstants);
  placement.version = std::max(placement.version, used + 1);
  placement.holding = {};
}

// Both sides may have used one number for different placements, and nodes hold or promise by it.
void renumber_placements(Run& run, const Run& other) {
  for (auto& [range, placement] : run.placements) {
    const Placement* rival = other.placement(range);
    if (placement.version == 0 || rival == nullptr || rival->version < placement.version) continue;
    placement.version = rival->version + 1;
    placement.holding = {};
  }
}

// A side may have deleted a dark run whose constants a run of the other needs. This takes those
// back from the other, and returns them.
std::vector<RunId> take_back_dark_runs(std::map<RunId, Run>& runs,
                                       const std::map<RunId, Run>& other) {
  std::vector<RunId> taken;
  for (const auto& [id, run] : other) {
    const auto kept = runs.find(id);
    const auto dark = other.find(run.settings.dark_run);
    if (kept != runs.end() && kept->second.uid == run.uid && !kept->second.deleted &&
        dark != other.end() && runs.insert(*dark).second) {
      taken.push_back(dark->first);
    }
  }
  return taken;
}

// Deleted dark runs that were kept only in case, and whose constants the other side has removed.
void drop_spent_dark_runs(std::map<RunId, Run>& runs, const Catalog& other) {
  std::erase_if(runs, [&](const auto& entry) {
    const RunId id = entry.first;
    return entry.second.deleted && other.deleted_runs().contains(id) && other.find(id) == nullptr &&
           !is_needed_by_any(runs, id);
  });
}

}  // namespace

bool Catalog::covers(const Catalog& other) const {
  return (other.hall() == HallId{} || other.hall() == hall()) && continues(other.last_change());
}

std::size_t Catalog::restored_bytes(Digest whole) const {
  const auto found = state_.restoring.find(whole);
  return found == state_.restoring.end() ? 0 : found->second.size();
}

std::optional<std::string> Catalog::add_part(Digest whole, std::uint64_t offset,
                                             std::string_view part) {
  if (offset != restored_bytes(whole)) return std::nullopt;
  state_.restoring[whole] += part;
  if (restored_bytes(whole) < whole.size) return std::nullopt;
  std::string bytes = std::move(state_.restoring.extract(whole).mapped());
  if (digest_of(Bytes::copy_of(bytes)) != whole) return std::nullopt;
  return bytes;
}

bool Catalog::execute(const Restore& command) {
  const auto snapshot = add_part(command.whole, command.offset, command.part);
  if (!snapshot) return false;
  std::optional<Catalog> other = from_snapshot(*snapshot);
  const bool as_of_old = format_of(*snapshot) < kMergedAsTodayFrom;
  if (!other || covers(*other)) return false;
  if (other->hall() != hall() && newest_run() != RunId{}) return false;

  // Usually the copy has all that this catalog has, and takes its place. Otherwise both have
  // changed since they parted, and are merged.
  const State own_log = state_;
  const bool have_parted = other->hall() == hall() && !other->covers(*this);
  const auto age = [](const State& state) { return std::pair(state.era, state.changes); };
  if (!have_parted || (!command.by_proof && age(other->state_) > age(state_))) {
    std::swap(*this, *other);
  }
  if (have_parted && command.by_proof) settle_run_numbers(other->state_);
  state_.may_lack_runs |= other->state_.may_lack_runs;
  const Tuning joined = joined_tuning(tunings(), other->tunings());
  if (have_parted) take_in(*other, command.by_proof, as_of_old);
  if (have_parted && !as_of_old) {
    for (const RunId dark : take_back_dark_runs(state_.runs, other->runs()))
      execute(DeleteRun{dark});
    drop_spent_dark_runs(state_.runs, *other);
  }
  for (const auto& [writer, index] : other->state_.last_index_by_writer) {
    std::uint64_t& known = state_.last_index_by_writer[writer];
    known = std::max(known, index);
  }
  state_.identity = own_log.identity;
  state_.index = own_log.index;
  state_.history = state_.last_restore = own_log.history;
  state_.writer = own_log.writer;
  state_.restoring.clear();
  state_.era = std::max(state_.era, other->state_.era);
  state_.confirmed_at = own_log.confirmed_at;
  if (own_log.run_number_gap != 0) state_.run_number_gap = own_log.run_number_gap;
  if (have_parted) note_change();
  if (command.by_proof) doubt_open_runs();
  if (have_parted && !as_of_old) put_in_force(joined, command.at);
  return true;
}

// Unless the hall and the run that is recording have these values already.
void Catalog::put_in_force(Tuning tuning, WallTime at) {
  const Run* recording = triggering_at(at + kNotice);
  if (recording != nullptr && recording->all_decided()) recording = nullptr;
  if (have_same_values(tuning, newest_tuning()) &&
      (recording == nullptr || have_same_values(tuning, recording->tuning_at(kNoHorizon)))) {
    return;
  }
  if (recording != nullptr) {
    Run& run = state_.runs.at(recording->id);
    const TrainId soon = run.settings.beat.train_at(at + kNotice);
    forget_tunings_beyond(tuning_horizon(run.settings.beat, soon));
    tuning.from = run.train_from(std::max(
        {soon, run.newest_decided + 1, run.tuning_at(kNoHorizon).from, newest_tuning().from}));
    if (run.contains(tuning.from)) run.tunings.push_back(tuning);
    run.last_change = state_.last_change;
  }
  state_.tunings.push_back(std::move(tuning));
}

// If the two sides have given one number to different runs, the side that saved more in them keeps
// the numbers. The other's runs are forgotten, with those that use their constants. Their files
// stay.
void Catalog::settle_run_numbers(State& theirs) {
  std::set<RunId> contested;
  std::uint64_t saved_here = 0;
  std::uint64_t saved_there = 0;
  for (const auto& [id, run] : theirs.runs) {
    const Run* own = find(id);
    if (own == nullptr || own->uid == run.uid) continue;
    contested.insert(id);
    saved_here += saved_trains(*own);
    saved_there += saved_trains(run);
  }
  std::erase_if((saved_there > saved_here ? state_ : theirs).runs, [&](const auto& entry) {
    return contested.contains(entry.first) || contested.contains(entry.second.settings.dark_run);
  });
}

// For a run that has changed on both sides. The weightier account stands, with what the other
// saved. Where that is only in a ledger block, the trains are opened, and are found on storage.
void Catalog::merge_run(Run& run, Run other, bool as_of_old) {
  if (weight_of(other, run) > weight_of(run, other)) std::swap(run, other);
  run.newest_saved = std::max(run.newest_saved, other.newest_saved);
  if (!as_of_old || could_grow_of_old(run)) {
    lengthen(run, std::max(newest_maybe_saved(other), run.newest_saved));
  }
  renumber_placements(run, other);
  for (const auto& [train, verdict] : other.verdicts) {
    const auto own = run.verdicts.find(train);
    if (!verdict.saved()) continue;
    if (own == run.verdicts.end()) {
      if (!as_of_old && run.contains(train) && !run.has_verdict(train)) {
        splice_tuning(run, train, other.tuning_of(verdict));
      }
      execute(Decide{run.id, verdict});
    } else if (verdict.has_more_than(own->second) &&
               freed_to(run, run.range_of(train).index) == nullptr) {
      const std::uint64_t filtered = run.filtered_by_older_tuning;
      overrule(run, verdict);
      if (as_of_old) continue;
      splice_tuning(run, train, other.tuning_of(verdict));
      run.filtered_by_older_tuning = std::min(filtered, run.filtered_by_older_tuning);
    }
  }
  merge_exports(run, other);
  if (!as_of_old) contest_lost_trains(run, other);
  // Where the other side thought that the hall went down, it may have gone on until it came back.
  if (other.end_cause != EndCause::none) {
    const TrainId back = run.settings.beat.train_at(state_.confirmed_at);
    const bool is_inferred = other.end_cause == EndCause::hall_down;
    execute(
        StopRun{run.id, is_inferred ? std::max(*other.last, back) : *other.last, other.end_cause});
  }
  if (other.settings.labels.edits > run.settings.labels.edits)
    run.settings.labels = other.settings.labels;
  if (other.choice.number > run.choice.number) run.choice = other.choice;
  run.in_doubt_through = std::max<std::optional<TrainId>>(
      {run.in_doubt_through, other.in_doubt_through, other.newest_decided});
  run.last_change = log_end();
}

// A run that comes back from a copy may not know that another has begun since.
void Catalog::doubt_open_runs() {
  for (const RunId id : std::set(open_runs_)) {
    Run& run = state_.runs.at(id);
    const Beat& beat = run.settings.beat;
    run.in_doubt_through =
        std::max<std::optional<TrainId>>(run.in_doubt_through, beat.train_at(state_.confirmed_at));
    // After a merge, runs need not be in the order of their numbers.
    for (const Run& other : state_.runs | std::views::values) {
      const WallTime begins = other.settings.beat.trigger_of(other.first);
      if (other.last != other.first - 1 && begins > beat.trigger_of(run.first)) {
        execute(StopRun{id, beat.train_at(begins - 1ns), EndCause::hall_down});
      }
    }
  }
}

void Catalog::take_in(const Catalog& other, bool by_proof, bool as_of_old) {
  const State& theirs = other.state_;
  const auto is_deleted_in = [](const State& state, const Run& run) {
    const auto tombstone = state.deleted_runs.find(run.id);
    return (tombstone != state.deleted_runs.end() && tombstone->second == run.uid) ||
           std::ranges::count(state.deleted_requests, run.request) != 0;
  };
  for (const auto& [id, run] : theirs.runs) {
    const Run* own = find(id);
    const bool is_news = own == nullptr
                             ? !is_deleted_in(state_, run) && !state_.deleted_runs.contains(id)
                             : own->uid == run.uid && !continues(run.last_change);
    if (!is_news) continue;
    if (own == nullptr || other.continues(own->last_change)) {
      state_.runs[id] = run;
    } else if (by_proof && !own->deleted && !run.deleted) {
      Run account = run;
      if (!as_of_old) {
        keep_used_constants(account, *this);
        keep_used_constants(state_.runs.at(id), other);
      }
      merge_run(state_.runs.at(id), std::move(account), as_of_old);
    }
  }
  std::vector<RunId> deleted;
  open_runs_.clear();
  for (const auto& [id, run] : state_.runs) {
    if (!run.all_decided()) open_runs_.insert(id);
    if (is_deleted_in(theirs, run)) deleted.push_back(id);
  }
  for (const RunId id : deleted) {
    // Trains that are open here were decided there, or it could not have been deleted.
    if (by_proof && open_runs_.erase(id) != 0) {
      Run& run = state_.runs.at(id);
      run.last = run.newest_decided;
      run.undecided = run.newest_decided + 1;
    }
    execute(DeleteRun{id});
  }
  for (const auto& tombstone : theirs.deleted_runs) {
    const Run* run = find(tombstone.first);
    if (run == nullptr || run->deleted) state_.deleted_runs.insert(tombstone);
  }
  if (other.newest_tuning().revision > newest_tuning().revision) state_.tunings = theirs.tunings;
  add_missing(state_.deleted_requests, theirs.deleted_requests);
  add_missing(state_.withdrawn_requests, theirs.withdrawn_requests);
  state_.newest_run = std::max(state_.newest_run, theirs.newest_run);
  state_.changes = std::max(state_.changes, theirs.changes);
}

bool Catalog::execute(const Confirm& command) {
  if (command.identity != state_.identity) return false;
  state_.identity = state_.history | 1U;
  state_.restoring.clear();
  for (const Stamp& stamp : command.given_up) {
    std::uint64_t& known = state_.last_index_by_writer[stamp.writer];
    known = std::max(known, stamp.index);
  }
  if (command.hall == HallId{}) {  // From release 0.2.0.
    const std::int64_t at_ms = command.at.time_since_epoch() / 1ms;
    state_.era = std::max<std::uint64_t>(state_.era + 1, std::max<std::int64_t>(at_ms, 0));
    if (state_.hall == HallId{}) state_.hall = HallId{state_.identity};
    return true;
  }
  if (state_.hall == HallId{}) state_.hall = command.hall;
  state_.confirmed_at = command.at;
  for (const RunId id : open_runs_) state_.runs.at(id).gives_up = false;
  doubt_open_runs();
  if (command.run_number_gap == 0) return true;
  state_.run_number_gap = command.run_number_gap;
  state_.may_lack_runs = command.keeps_constants;
  note_change();
  for (const RunId id : std::set(open_runs_)) {
    Run& run = state_.runs.at(id);
    run.last_change = state_.last_change;
    execute(StopRun{id, run.settings.beat.train_at(command.restarted_at), EndCause::hall_down});
  }
  return true;
}

bool Catalog::execute(const CancelRunNumberGap& /*command*/) {
  const bool was_provisional = may_lack_runs();
  state_.run_number_gap = 0;
  state_.may_lack_runs = false;
  return was_provisional;
}

bool Catalog::execute(const LengthenRun& command) {
  Run* run = live_run(command.run);
  if (run == nullptr || !run->may_be_longer()) return false;
  if (command.is_final) {
    if (run->last != command.last || !run->all_decided()) return false;
    run->gives_up = false;
    close_what_is_decided(*run, command.last);
    return true;
  }
  if (!could_grow_of_old(*run) || !lengthen(*run, command.last)) return false;
  run->in_doubt_through = std::max(run->in_doubt_through, run->last);
  open_runs_.insert(run->id);
  return true;
}

bool Catalog::execute(const ReopenRange& command) {
  Run* run = live_run(command.range.run);
  if (run == nullptr || !awaits_ledger(*run, command.range.index)) return false;
  const auto block = add_part(placement(command.range)->ledger, command.offset, command.part);
  if (!block) return false;
  const auto verdicts = decode_ledger(Bytes::copy_of(*block));
  const auto readings = decode_readings(Bytes::copy_of(*block));
  if (!verdicts || !readings) return false;
  const bool grows = run->range_to_reopen() == command.range;
  find_placement(command.range)->sealed = true;
  for (const Verdict& verdict : *verdicts) run->verdicts[verdict.train] = verdict;
  if (grows) {
    run->in_doubt_through = std::max(run->in_doubt_through, std::optional(run->newest_saved));
    lengthen(*run, run->newest_saved);
  }
  if (reopen_lost_trains(*run, command.range.index) || grows) {
    for (const Readings& some : *readings) run->readings[some.first] = some;
    open_runs_.insert(run->id);
  } else {
    for (const Verdict& verdict : *verdicts) run->verdicts.erase(verdict.train);
  }
  return true;
}

bool Catalog::execute(const GiveUp& command) {
  bool any = false;
  for (const RunId id : open_runs_) {
    if (command.through && id > *command.through) continue;
    any |= !std::exchange(state_.runs.at(id).gives_up, true);
  }
  return any;
}

bool Catalog::execute(const SkipRunNumbers& command) {
  if (command.through <= state_.newest_run) return false;
  state_.newest_run = command.through;
  return true;
}

}  // namespace trainline::v4
