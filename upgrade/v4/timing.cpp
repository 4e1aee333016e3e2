// How the catalog follows the train IDs of a facility's timing system.

#include <algorithm>

#include "v4/catalog.h"

namespace trainline::v4 {
namespace {

constexpr std::size_t kMostAnchors = 4096;  // Of the hall. A run keeps all of its own.

// The IDs that tunings were set for mean nothing after a jump, so the newest holds from the start.
// But a train that a user has named is still waited for, if it is ahead and within reach.
void carry_tunings_over(const FollowTiming& jump, std::vector<Tuning>& tunings,
                        std::set<TrainId>& named) {
  if (tunings.empty() || tunings.back().from == TrainId{}) return;
  const TrainId horizon = tuning_horizon({jump.period, {}, jump.step}, jump.anchor.train);
  const bool may_wait =
      jump.moves_tunings && jump.last != TrainId{} && tunings.back().from <= horizon;
  const TrainId reached = may_wait ? std::max(jump.last, jump.anchor.train) : kNoHorizon;
  named.erase(named.begin(), named.upper_bound(reached));
  const auto waiting =
      std::ranges::find_if(tunings, [&](const Tuning& it) { return named.contains(it.from); });
  if (waiting != tunings.begin()) tunings.erase(tunings.begin(), std::prev(waiting))->from = {};
}

}  // namespace

bool Catalog::follows_timing(const Run& run) const {
  const Beat& own = run.settings.beat;
  const Beat& hall = state_.timing.beat;
  return !own.anchors.empty() && !hall.anchors.empty() && own.period == hall.period &&
         own.step == hall.step && own.anchors.back() == hall.anchors.back();
}

// A tuning is due at a time, unless it waits for a train that a user has named. So if the IDs have
// fallen behind, it begins at a lower one.
void Catalog::bring_tunings_forward(const Beat& before, const Beat& after, TrainId earliest) {
  for (Tuning& tuning : state_.tunings) {
    if (state_.named_trains.contains(tuning.from)) return;
    if (tuning.from <= earliest) continue;
    const TrainId due = after.train_at(before.trigger_of(tuning.from) + after.period / 2);
    tuning.from = std::clamp(due, earliest, tuning.from);
  }
}

bool Catalog::execute(const FollowTiming& command) {
  using enum FollowTiming::Event;
  HallTiming& timing = state_.timing;
  if (command.revision != timing.revision + 1 || command.period <= 0ns || command.step == 0)
    return false;
  const bool is_break = command.event == jumped || command.event == stopped;
  std::vector<Run*> runs;
  for (const RunId id : open_runs_) {
    if (Run& run = state_.runs.at(id); follows_timing(run)) runs.push_back(&run);
  }
  const auto end_pause = [&](Beat& beat) {
    if (timing.paused && beat.anchors.size() > 1) beat.anchors.pop_back();
  };
  end_pause(timing.beat);

  // A train that has a verdict keeps the time that was shown with it.
  Anchor anchor = command.anchor;
  const Beat new_beat{command.period, {anchor}, command.step};
  for (Run* run : runs) {
    end_pause(run->settings.beat);
    if (is_break || run->tally.total() == 0) continue;
    const WallTime decided = run->settings.beat.trigger_of(run->newest_decided);
    anchor.train = std::max({anchor.train, run->newest_decided + command.step,
                             new_beat.train_at(decided) + command.step});
    anchor.time = new_beat.trigger_of(anchor.train);
  }
  for (Run* run : runs) {
    run->last_change = log_end();
    if (is_break) {
      execute(StopRun{run->id, command.last,
                      command.event == jumped ? EndCause::ids_jumped : EndCause::ids_stopped});
    } else {
      run->settings.beat.add(anchor);
    }
  }
  if (command.event == moved && command.moves_tunings) {
    // An open run keeps to the trains that were announced.
    TrainId earliest = anchor.train;
    for (const Run* run : runs)
      earliest = std::max(earliest, run->last ? *run->last + 1 : kNoHorizon);
    note_reached(command.anchor.train);
    bring_tunings_forward(timing.beat, new_beat, earliest);
  }
  if (is_break || timing.beat.period != command.period)
    timing.beat = {command.period, {}, command.step};
  timing.beat.add(anchor);
  if (timing.beat.anchors.size() > kMostAnchors) {
    timing.beat.anchors.erase(timing.beat.anchors.begin());
  }
  timing.paused = command.event == paused;
  timing.revision = command.revision;
  if (command.event == jumped) carry_tunings_over(command, state_.tunings, state_.named_trains);
  return true;
}

}  // namespace trainline::v4
