#pragma once

#include "client/reports.h"
#include "client/session.h"

namespace trainline {

// Has the storage nodes list, and perhaps read, all that they hold of a run and of its
// constants, and checks what they find against the ledger. To be read, the run must have ended.
Session::Step verify_step(Session& session, RunId run, bool read_all, VerifyReport& report);

}  // namespace trainline
