#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "protocol/id_ruling.h"

namespace trainline {

// Remembers what each front-end has said of its train IDs, also across its restarts, and rules on
// each new word (id_ruling.h). The control nodes have one, and so do the builders that stand in for
// them.
class IdJudge {
 public:
  IdJudge(const DetectorConfig& detector, Instant now, WallTime wall);

  // Nothing if it cannot tell yet.
  std::optional<IdRuling> rule(unsigned module, const IdReport& report, bool in_run, Instant now,
                               WallTime wall);

 private:
  struct Module {
    Instant heard;
    std::optional<IdStretch> ids;
    std::optional<IdStretch> ruled;      // The last that was believed or refuted.
    std::deque<Duration> clock_ahead;    // By each of its last reports.
    std::optional<std::uint64_t> lead;   // As by counter_lead.
    std::optional<Instant> right_since;  // With that lead.
    bool is_proven = false;              // It has been right for too long to be chance.
    std::optional<Instant> wrong_since;
  };

  bool may_be_passing(Module& own, std::int64_t off_by, Instant now);

  const DetectorConfig& detector_;
  std::vector<Module> modules_;
  Duration clock_offset_;
  std::optional<Instant> clock_jumped_;
};

}  // namespace trainline
