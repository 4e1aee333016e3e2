// How the catalog goes from one epoch to the next, and what an operator can overrule.

#include <algorithm>
#include <utility>

#include "catalog/catalog.h"

namespace trainline {

bool Catalog::covers(const CatalogPosition& other) const {
  if (other.hall == HallId{}) return continues(other.last_change);
  return other.hall == hall() && (other.epoch < epoch() || continues(other.last_change));
}

bool Catalog::covers(const Catalog& other) const { return covers(position_of(other)); }

Epoch Catalog::written_off_in(unsigned storage_node) const {
  const auto found = state_.written_off.find(storage_node);
  return found == state_.written_off.end() ? Epoch{} : found->second;
}

std::size_t Catalog::restored_bytes(Digest whole) const {
  const auto found = state_.restoring.find(whole);
  return found == state_.restoring.end() ? 0 : found->second.size();
}

bool Catalog::execute(const CallEpoch& command) {
  if (command.after != state_.called || command.epoch <= state_.called ||
      (command.unless_it_covers && covers(*command.unless_it_covers))) {
    return false;
  }
  state_.called = command.epoch;
  state_.identity = state_.history | 1U;
  return true;
}

bool Catalog::execute(const RestorePart& command) {
  if (!is_between_epochs() || command.offset != restored_bytes(command.whole)) return false;
  state_.restoring[command.whole] += command.part;
  return true;
}

bool Catalog::execute(const BeginEpoch& command) {
  if (command.epoch != state_.called || !is_between_epochs()) return false;
  if (command.copy && !become(*command.copy)) return false;
  state_.epoch = state_.called = command.epoch;
  state_.promised = {};
  state_.identity = state_.history | 1U;
  state_.restoring.clear();
  if (state_.hall == HallId{}) state_.hall = command.hall;
  if (command.order != 0) state_.last_order = command.order;
  for (const Stamp& mark : command.forgotten_marks) {
    std::uint64_t& known = state_.last_index_by_writer[mark.writer];
    known = std::max(known, mark.index);
  }
  if (!command.written_off.empty()) execute(SetRoster{command.roster});
  for (const unsigned node : command.written_off.members()) {
    state_.written_off[node] = command.epoch;
    execute(SetDuty{roster().revision + 1, storage_node(node), Duty::gone});
  }
  execute(SkipRunNumbers{RunId{raw(newest_run()) + command.skipped_runs}});
  doubt_open_runs(command.at);
  for (const RunId id : open_runs_and_tracks()) state_.runs.at(id).gives_up = false;
  if (!command.written_off.empty()) execute(GiveUp{.at = command.at});
  return true;
}

// It keeps only its place in the log. The entry's writer is new since the call, so the catalog does
// not seem to continue any change that only the log had.
bool Catalog::become(Digest copy) {
  const auto found = state_.restoring.find(copy);
  if (found == state_.restoring.end() || digest_of(Bytes::copy_of(found->second)) != copy) {
    return false;
  }
  std::optional<Catalog> restored = from_snapshot(found->second);
  if (!restored) return false;
  State& next = restored->state_;
  next.index = next.last_index_by_writer[state_.writer] = state_.index;
  next.history = state_.history;
  next.writer = state_.writer;
  state_ = std::move(next);
  index_all_runs();
  return true;
}

void Catalog::doubt_open_runs(WallTime at) {
  for (const RunId id : open_runs_and_tracks()) {
    Run& run = state_.runs.at(id);
    run.in_doubt_through =
        std::max<std::optional<TrainId>>(run.in_doubt_through, run.settings.beat.train_at(at));
  }
}

bool Catalog::execute(const GiveUp& command) {
  bool any = false;
  for (const RunId id : open_runs_and_tracks()) {
    if (command.through && id > *command.through) continue;
    Run& run = state_.runs.at(id);
    std::optional<TrainId> last;
    if (command.at) {
      last = std::max({run.settings.beat.train_at(*command.at), run.newest_decided,
                       run.in_doubt_through.value_or(TrainId{})});
    }
    if (run.gives_up_on(last.value_or(kNoHorizon))) continue;
    run.given_up_through = last;
    any = run.gives_up = true;
  }
  return any;
}

bool Catalog::execute(const SkipRunNumbers& command) {
  if (command.through <= state_.newest_run) return false;
  state_.newest_run = main_of(command.through);
  return true;
}

}  // namespace trainline
