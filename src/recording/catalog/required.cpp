#include "catalog/required.h"

#include <algorithm>
#include <vector>

#include "catalog/ledger_row.h"
#include "catalog/tracks.h"

namespace trainline {
namespace {

bool is_flawed(const Run& run, TrainId train) {
  const auto next = run.flawed.upper_bound(train);
  return next != run.flawed.begin() && train <= std::prev(next)->second;
}

void add_flaw(Run& run, TrainId first, TrainId last) {
  const auto next = run.flawed.upper_bound(first);
  if (next != run.flawed.begin() && std::prev(next)->second + run.step() == first) {
    std::prev(next)->second = last;
  } else {
    run.flawed[first] = last;
  }
}

}  // namespace

void note_flaws(Run& run, const Verdict& verdict) {
  for (const auto [offset, trains] : verdict.alike()) {
    if (row_of(verdict, offset, run.step()).outcome == Outcome::complete) continue;
    const TrainId first = verdict.train + offset * run.step();
    add_flaw(run, first, first + (trains - 1) * run.step());
  }
}

void compare_with_required(Run& run, std::map<RunId, Run>& runs) {
  std::vector<Run*> tracks;
  TrainId end = run.undecided;
  for (const RunId id : track_ids(run)) {
    Run& track = runs.at(id);
    if (!track.settings.required) continue;
    tracks.push_back(&track);
    if (!track.all_decided()) end = std::min(end, track.undecided);
  }
  TrainId train = std::max(run.compared, run.first);
  for (; train < end; train = train + run.step()) {
    const auto lacks_it = [train](const Run* track) {
      return is_due(*track, train) && (!track->contains(train) || is_flawed(*track, train));
    };
    if (!is_flawed(run, train) && std::ranges::any_of(tracks, lacks_it)) ++run.lacking_required;
  }
  run.compared = train;
  tracks.push_back(&run);
  for (Run* part : tracks) {
    while (!part->flawed.empty() && part->flawed.begin()->second < train) {
      part->flawed.erase(part->flawed.begin());
    }
  }
}

}  // namespace trainline
