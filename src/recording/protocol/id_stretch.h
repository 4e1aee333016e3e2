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
};

// What a control node makes of a stretch, beside those of the other modules.
struct IdRuling {
  std::uint64_t serial = 0;
  std::int64_t off_by = 0;  // The module's ID for a trigger, less the others'.
};

}  // namespace trainline
