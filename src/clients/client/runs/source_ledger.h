#pragma once

#include <map>
#include <string>
#include <string_view>

#include "catalog/tracks.h"

namespace trainline {

// What has become of one source in each train of a run.
struct SourceLedger {
  struct Row {
    std::string_view outcome;  // "stored", "not_due", "missing" or "pending"
    std::string_view reason;   // Empty unless it is missing.
  };

  [[nodiscard]] Row row(TrainId train) const {
    if (raw(train) % source.step != source.offset) return {"not_due"};
    const auto found = decided.find(train);
    if (found == decided.end()) return {"pending"};
    return {outcome_in_track(found->second == Reason::none), explain(found->second)};
  }

  SourceSpec source;
  std::map<TrainId, Reason> decided;  // With no reason if it is stored.
};

}  // namespace trainline
