#pragma once

#include <vector>

#include "v4/verdict.h"

namespace trainline::v4 {

// As encode_ledger, of verdicts that stay where they are. Every node encodes every verdict, and
// copying one costs more than that.
Bytes encode_ledger_of(const std::vector<const Verdict*>& verdicts,
                       const std::vector<Readings>& readings);

}  // namespace trainline::v4
