#pragma once

#include <fmt/core.h>

#include <string>

#include "base/ids.h"

namespace trainline {

// DA01 and DA02 are a run's tables.
inline constexpr unsigned kFirstTrackTag = 3;

// What stands for a track in the names of files and folders: DA03, DA04 and so on.
inline std::string track_tag(RunId track, std::string_view kind = "DA") {
  return fmt::format("{}{:02}", kind, track_index(track) + kFirstTrackTag);
}

// "-DA03" for a track, and nothing for a run.
inline std::string track_suffix(RunId id) { return is_track(id) ? "-" + track_tag(id) : ""; }

// On a storage node: r0001, or r0001-DA03.
inline std::string run_folder_name(RunId id) {
  return fmt::format("r{:04}{}", run_number(id), track_suffix(id));
}

}  // namespace trainline
