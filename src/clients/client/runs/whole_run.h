#pragma once

#include <algorithm>
#include <span>

#include "catalog/damage.h"
#include "catalog/exports.h"
#include "client/runs/run_facts.h"

// What holds for a run and its tracks together, which is how users see it.
namespace trainline {

inline RunState state_of(const Run& run, std::span<const Run> tracks, WallTime now) {
  const RunState own = state_of(run, now);
  if (own == RunState::recording && run.was_queued && run.tally.total() == 0 &&
      run.settings.beat.trigger_of(run.first) > now) {
    return RunState::queued;
  }
  return std::ranges::all_of(tracks, &Run::finished) ? own : std::min(own, RunState::draining);
}

inline bool is_damaged(const Run& run, std::span<const Run> tracks) {
  return damage_of(run).exists() ||
         std::ranges::any_of(tracks, [](const Run& it) { return damage_of(it).exists(); });
}

// Whether this export of the run is complete, and its folder has each track too.
inline bool is_whole(const Export& copy, std::span<const Run> tracks) {
  const auto is_there = [&copy](const Export& it) {
    return it.state == Export::State::complete && it.folder == copy.folder;
  };
  return is_there(copy) && std::ranges::all_of(tracks, [&](const Run& track) {
           return std::ranges::any_of(track.exports, is_there);
         });
}

inline bool is_archived(const Run& run, std::span<const Run> tracks) {
  return std::ranges::any_of(run.exports,
                             [tracks](const Export& it) { return is_whole(it, tracks); });
}

}  // namespace trainline
