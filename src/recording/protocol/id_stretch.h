#pragma once

#include <cstdint>
#include <optional>

#include "base/beat.h"

namespace trainline {

// A module's latest trains, as far back as their IDs have kept step with its frame counter and its
// clock. So if one of these IDs is right, all are.
struct IdStretch {
  enum class Standing : std::uint8_t { refuted, unchecked, believed };

  std::uint64_t serial = 0;  // It rises with each stretch of a front-end.
  WallTime began{};
  Anchor newest;             // With the time at which it would have come, had nothing held it up.
  std::uint32_t frames = 0;  // Of each train. 0 if the module's frame numbers are not known.
  std::uint64_t first_frame = 0;   // The number with which the first train began,
  std::uint64_t newest_frame = 0;  // and the newest.
  std::optional<Duration> stamp;   // The newest train's time on the module's own clock.
  Standing standing = Standing::unchecked;
  // If it is refuted: as in IdRuling. Otherwise its first ID, less the one that was due.
  std::int64_t off_by = 0;
  TrainId passed_on{};  // Its newest train that may have been stored. 0 if there is none.
  TrainId repeats{};    // If the IDs went back as it began, the last that had been passed on.
};

// From a front-end to a builder, which answers with an IdRuling if it can tell.
struct IdReport {
  WallTime now{};
  std::optional<IdStretch> ids;
};

// What a judge makes of a stretch, beside those of the other modules.
struct IdRuling {
  std::uint64_t serial = 0;
  std::int64_t off_by = 0;  // The module's ID for a trigger, less the others'.
  TrainId taken{};  // Up to this one, trains may have another trigger's frames of a refuted module.
  TrainId repeats{};  // As in IdStretch, by the word of modules that saw more.
};

}  // namespace trainline
