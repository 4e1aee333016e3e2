// Which tuning each train has.

#include <algorithm>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "catalog/catalog.h"

namespace trainline {

namespace {

constexpr std::size_t kMostTunings = 64;

}  // namespace

const Tuning& Catalog::tuning_at(TrainId train, TrainId horizon) const {
  const Tuning& newest = newest_tuning();
  return newest.from > horizon ? newest : trainline::tuning_at(state_.tunings, train);
}

// After train IDs have been lowered, only the newest tuning matters, and it holds for every train.
void Catalog::forget_tunings_beyond(TrainId horizon) {
  if (newest_tuning().from <= horizon) return;
  state_.tunings.erase(state_.tunings.begin(), std::prev(state_.tunings.end()));
  state_.tunings.front().from = {};
  state_.named_trains.clear();
}

void Catalog::note_reached(TrainId train) {
  state_.named_trains.erase(state_.named_trains.begin(), state_.named_trains.upper_bound(train));
}

// How many of the tunings wait for no named train.
std::size_t Catalog::tunings_due(TrainId now) const {
  const auto waits = [&](const Tuning& it) {
    return it.from > now && state_.named_trains.contains(it.from);
  };
  return std::ranges::find_if(state_.tunings, waits) - state_.tunings.begin();
}

bool Catalog::would_change(const FollowIds& command) const {
  const std::set<TrainId>& named = state_.named_trains;
  const std::size_t due = tunings_due(command.now);
  return command.revision == newest_tuning().revision &&
         ((due != 0 && state_.tunings[due - 1].from > command.soon) ||
          (!named.empty() && (*named.begin() <= command.now || *named.rbegin() > command.horizon)));
}

bool Catalog::execute(const FollowIds& command) {
  if (!would_change(command)) return false;
  std::vector<Tuning>& tunings = state_.tunings;
  note_reached(command.now);
  const std::span due = std::span(tunings).first(tunings_due(command.now));
  if (!due.empty() && due.back().from > command.soon) {
    for (Tuning& tuning : due) tuning.from = std::min(tuning.from, command.now);
  }

  std::set<TrainId>& named = state_.named_trains;
  const auto out_of_reach = named.upper_bound(command.horizon);
  if (out_of_reach == named.end()) return true;
  state_.cancelled_tuning = *out_of_reach;
  named.erase(out_of_reach, named.end());
  std::erase_if(tunings, [&](const Tuning& it) { return it.from >= state_.cancelled_tuning; });
  Tuning staying = newest_tuning();
  staying.revision = command.revision + 1;  // No revision is used twice.
  tunings.push_back(std::move(staying));
  return true;
}

// A change may share its first train with the last one, unless a user chose that train for it.
TrainId Catalog::retunable_from(TrainId horizon) const {
  TrainId first = newest_tuning().from > horizon ? TrainId{} : newest_tuning().from;
  if (first == TrainId{} || state_.named_trains.contains(first)) ++first;
  for (const RunId run : open_runs()) {
    if (find(run)->tally.total() != 0) first = std::max(first, find(run)->newest_decided + 1);
  }
  return first;
}

bool Catalog::execute(const Retune& command) {
  const Tuning& tuning = command.tuning;
  if (tuning.revision != newest_tuning().revision + 1 ||
      tuning.from < retunable_from(command.horizon) || !tuning.flaw().empty() ||
      (!command.now && tuning.from == newest_tuning().from)) {
    return false;
  }
  forget_tunings_beyond(command.horizon);
  // The oldest goes only once the next has taken its place.
  while (state_.tunings.size() >= kMostTunings &&
         state_.tunings[1].from <= command.now.value_or(kNoHorizon)) {
    state_.tunings.erase(state_.tunings.begin());
  }
  if (command.names_train) state_.named_trains.insert(tuning.from);
  state_.cancelled_tuning = {};
  state_.tunings.push_back(tuning);
  for (const RunId id : open_runs()) {
    Run& run = state_.runs.at(id);
    if (!run.last || tuning.from <= *run.last) run.tunings.push_back(tuning);
  }
  return true;
}

}  // namespace trainline
