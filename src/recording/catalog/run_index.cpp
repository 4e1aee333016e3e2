#include "catalog/run_index.h"

#include <algorithm>
#include <ranges>

namespace trainline {
namespace {

// The last time for which has_triggers_left holds.
WallTime triggers_end(const Run& run) {
  if (!run.last) return WallTime::max();
  if (run.settings.has_own_ids()) {
    const bool goes_on = run.end_cause == EndCause::none && run.newest_decided < *run.last;
    return goes_on ? WallTime::max() : WallTime::min();
  }
  return *run.last >= run.first ? run.settings.beat.trigger_of(*run.last) : WallTime::min();
}

}  // namespace

RunIndex::RunIndex(const std::map<RunId, Run>& runs) {
  for (const Run& run : runs | std::views::values) update(run);
}

void RunIndex::update(const Run& run) {
  const auto list = [&](Group group, bool is_in) {
    if (is_in) {
      groups_.at(raw(group)).insert(run.id);
    } else {
      groups_.at(raw(group)).erase(run.id);
    }
  };
  const bool is_open = !run.deleted && !run.all_decided();
  list(Group::open_with_tracks, is_open);
  list(Group::exporting,
       std::ranges::count(run.exports, Export::State::writing, &Export::state) != 0);
  if (run.settings.source) return;
  list(Group::open_with_detectors, is_open);
  list(Group::dark, run.settings.dark);
  if (is_track(run.id)) {
    std::set<RunId>& open = open_tracks_[run.settings.shape.detector];
    if (is_open) {
      open.insert(run.id);
    } else {
      open.erase(run.id);
    }
    return;
  }
  list(Group::open, is_open);
  list(Group::unread,
       !run.deleted && run.contains(run.unread) &&
           !(run.all_decided() && run.is_placed(run.range_of(run.newest_decided).index)));

  const WallTime end = triggers_end(run);
  const auto [known, is_new] = ends_.try_emplace(run.id, end);
  if (is_new) by_request_[run.request] = run.id;
  if (!is_new && known->second == end) return;
  by_end_.erase({std::exchange(known->second, end), run.id});
  by_end_.emplace(end, run.id);
}

const std::set<RunId>& RunIndex::open_of(DetectorId detector) const {
  static const std::set<RunId> kNone;
  if (detector == DetectorId{}) return in(Group::open);
  const auto found = open_tracks_.find(detector);
  return found == open_tracks_.end() ? kNone : found->second;
}

std::optional<RunId> RunIndex::started_by(std::uint64_t request) const {
  const auto found = by_request_.find(request);
  return found == by_request_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<RunId> RunIndex::triggering_at(WallTime time) const {
  std::optional<RunId> newest;
  for (auto it = by_end_.lower_bound({time, RunId{}}); it != by_end_.end(); ++it) {
    newest = std::max(newest.value_or(RunId{}), it->second);
  }
  return newest;
}

}  // namespace trainline
