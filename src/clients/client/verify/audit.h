#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "catalog/margin.h"
#include "protocol/survey/surveyor.h"

namespace trainline {

// What the nodes that answered a survey lack, judged by the catalog. Each shortfall is a sentence.
struct AuditFindings {
  std::uint64_t trains = 0;  // Saved ones.
  std::uint64_t bytes = 0;
  std::uint64_t unreadable_trains = 0;
  Margin margin;
  std::uint64_t unprotected_trains = 0;
  std::vector<std::string> shortfalls;
};

// What is asked of a range, for the sake of the run that is being verified.
struct AuditStandard {
  // The run's own aim, as far as the nodes that answer can meet it.
  Tolerance due;
  Protection protection;
  bool is_at_rest = false;  // Nothing was moving, so each node must have all of its share.
};

AuditFindings audit_range(const Run& run, const LedgerBlock& verdicts, const Survey& survey,
                          const AuditStandard& standard);
AuditFindings audit_constants(const Run& dark, const Survey& survey, const AuditStandard& standard);

}  // namespace trainline
