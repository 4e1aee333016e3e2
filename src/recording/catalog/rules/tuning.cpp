// Which tuning each train of each detector has.

#include <algorithm>
#include <set>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "catalog/catalog.h"

namespace trainline {

namespace {

constexpr std::size_t kMostTunings = 64;

template <class Owner>
auto parts_of(Owner& owner) {
  return std::tie(owner.tunings, owner.cancelled_tuning, owner.named_trains);
}

auto tunings_in(Catalog::State& state, DetectorId detector) {
  return detector == DetectorId{} ? parts_of(state) : parts_of(state.further_tunings[detector]);
}

auto tunings_in(const Catalog::State& state, DetectorId detector) {
  static const Catalog::Tunings kNone;
  if (detector == DetectorId{}) return parts_of(state);
  const auto found = state.further_tunings.find(detector);
  return parts_of(found == state.further_tunings.end() ? kNone : found->second);
}

// How many of the tunings wait for no named train.
std::size_t count_due(const std::vector<Tuning>& tunings, const std::set<TrainId>& named,
                      TrainId now) {
  const auto waits = [&](const Tuning& it) { return it.from > now && named.contains(it.from); };
  return std::ranges::find_if(tunings, waits) - tunings.begin();
}

}  // namespace

const std::vector<Tuning>& Catalog::tunings(DetectorId detector) const {
  return std::get<0>(tunings_in(state_, detector));
}

TrainId Catalog::cancelled_tuning(DetectorId detector) const {
  return std::get<1>(tunings_in(state_, detector));
}

const Tuning& Catalog::tuning_at(TrainId train, TrainId horizon, DetectorId detector) const {
  const Tuning& newest = newest_tuning(detector);
  return newest.from > horizon ? newest : trainline::tuning_at(tunings(detector), train);
}

void Catalog::prepare_tunings(const StartRun& start, const RunSettings& settings) {
  const DetectorId detector = settings.shape.detector;
  if (settings.has_own_ids() && !start.is_queued) {
    execute(FollowIds{newest_tuning(detector).revision, start.first, start.first, start.horizon,
                      detector});
  }
  forget_tunings_beyond(start.horizon, detector);
}

void Catalog::take_tunings(Run& run) const {
  const DetectorId detector = run.settings.shape.detector;
  run.tunings = {tuning_at(run.first, kNoHorizon, detector)};
  std::ranges::copy_if(tunings(detector), std::back_inserter(run.tunings), [&](const Tuning& it) {
    return it.from > run.first && run.contains(run.train_from(it.from));
  });
}

// After train IDs have been lowered, only the newest tuning matters, and it holds for every train.
void Catalog::forget_tunings_beyond(TrainId horizon, DetectorId detector) {
  if (newest_tuning(detector).from <= horizon) return;
  auto [tunings, cancelled, named] = tunings_in(state_, detector);
  tunings.erase(tunings.begin(), std::prev(tunings.end()));
  tunings.front().from = {};
  named.clear();
}

void Catalog::note_reached(TrainId train, DetectorId detector) {
  auto [tunings, cancelled, named] = tunings_in(state_, detector);
  named.erase(named.begin(), named.upper_bound(train));
}

bool Catalog::would_change(const FollowIds& command) const {
  const auto [tunings, cancelled, named] = tunings_in(state_, command.detector);
  const std::size_t due = count_due(tunings, named, command.now);
  return command.revision == newest_tuning(command.detector).revision &&
         ((due != 0 && tunings[due - 1].from > command.soon) ||
          (!named.empty() && (*named.begin() <= command.now || *named.rbegin() > command.horizon)));
}

bool Catalog::execute(const FollowIds& command) {
  if (!would_change(command)) return false;
  auto [tunings, cancelled, named] = tunings_in(state_, command.detector);
  note_reached(command.now, command.detector);
  const std::span due = std::span(tunings).first(count_due(tunings, named, command.now));
  if (!due.empty() && due.back().from > command.soon) {
    for (Tuning& tuning : due) tuning.from = std::min(tuning.from, command.now);
  }

  const auto out_of_reach = named.upper_bound(command.horizon);
  if (out_of_reach == named.end()) return true;
  cancelled = *out_of_reach;
  named.erase(out_of_reach, named.end());
  std::erase_if(tunings, [from = cancelled](const Tuning& it) { return it.from >= from; });
  Tuning staying = newest_tuning(command.detector);
  staying.revision = command.revision + 1;  // No revision is used twice.
  tunings.push_back(std::move(staying));
  return true;
}

// A change may share its first train with the last one, unless a user chose that train for it.
TrainId Catalog::retunable_from(TrainId horizon, DetectorId detector) const {
  const auto [tunings, cancelled, named] = tunings_in(state_, detector);
  const TrainId newest = newest_tuning(detector).from;
  TrainId first = newest > horizon ? TrainId{} : newest;
  if (first == TrainId{} || named.contains(first)) ++first;
  for (const RunId run : open_runs(detector)) {
    if (find(run)->tally.total() != 0) first = std::max(first, find(run)->newest_decided + 1);
  }
  return first;
}

bool Catalog::execute(const Retune& command) {
  const Tuning& tuning = command.tuning;
  const DetectorId detector = command.detector;
  if (tuning.revision != newest_tuning(detector).revision + 1 ||
      tuning.from < retunable_from(command.horizon, detector) || !tuning.flaw().empty() ||
      (!command.now && tuning.from == newest_tuning(detector).from)) {
    return false;
  }
  forget_tunings_beyond(command.horizon, detector);
  auto [tunings, cancelled, named] = tunings_in(state_, detector);
  // The oldest goes only once the next has taken its place.
  while (tunings.size() >= kMostTunings && tunings[1].from <= command.now.value_or(kNoHorizon)) {
    tunings.erase(tunings.begin());
  }
  if (command.names_train) named.insert(tuning.from);
  cancelled = {};
  tunings.push_back(tuning);
  for (const RunId id : open_runs(detector)) {
    Run& run = state_.runs.at(id);
    if (!run.last || tuning.from <= *run.last) run.tunings.push_back(tuning);
  }
  return true;
}

}  // namespace trainline
