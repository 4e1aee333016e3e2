#pragma once

#include "client/reports.h"
#include "client/session.h"

namespace trainline {

// Has the storage nodes read all that they hold of a finished run and of its constants, and checks
// what they find against the ledger.
Session::Step verify_step(Session& session, RunId run, VerifyReport& report);

}  // namespace trainline
