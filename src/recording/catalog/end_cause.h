#pragma once

#include <array>
#include <string_view>

#include "catalog/run.h"

namespace trainline {

// How each cause is put to users. A new cause needs a row here, and nothing else to be shown.
struct EndCauseText {
  std::string_view name;      // For scripts.
  std::string_view label;     // For a list of runs. Empty if the end was what the user wanted.
  std::string_view sentence;  // For a run's summary. Likewise.
};

inline EndCauseText text_of(EndCause cause) {
  constexpr std::array<EndCauseText, 8> kTexts{{
      {"none", "", ""},
      {"hall_down", "interrupted", "The run was cut short because the hall went down."},
      {"stopped", "", ""},
      {"storage_full", "ended by full disks",
       "The run ended by itself because the storage disks were full. Fetch and delete runs to make "
       "room."},
      {"train_ids_jumped", "ended by a jump in train IDs",
       "The run ended by itself because the detector's train IDs jumped backwards, or forwards by "
       "over a minute."},
      {"train_ids_stopped", "ended by a silent detector",
       "The run ended by itself because no train came from the detector for a minute."},
      {"constants_lost", "ended by a loss of constants",
       "The run ended by itself because no working storage node had some of its constants. Bring "
       "their nodes back to read it. Later runs need those, or a new dark run."},
      {"series_ended", "", ""},
  }};
  return raw(cause) < kTexts.size()
             ? kTexts.at(raw(cause))
             : EndCauseText{"unknown", "cut short", "The run was cut short."};
}

}  // namespace trainline
