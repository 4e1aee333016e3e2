#pragma once

#include "client/reports.h"
#include "client/session.h"

namespace trainline {

// `dark` has its constants stored.
ConstantsReport report_constants(const Catalog& catalog, const Run& dark);

// Waits while a dark run that has ended is yet to give the constants that this run would use. The
// control nodes refuse such a start, but wait only for a moment themselves.
Session::Step await_constants_step(Session& session, const StartRequest& request);

Session::Step use_constants_step(Session& session, RunId dark_run);

}  // namespace trainline
