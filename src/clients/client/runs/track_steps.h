#pragma once

#include <functional>

#include "client/reports.h"
#include "client/runs/source_ledger.h"
#include "client/session.h"

namespace trainline {

// Performs a step for each of the run's tracks, one after another.
Session::Step for_each_track(Session& session, RunId run,
                             std::function<Session::Step(RunId)> step_for);

// Adds what it finds in the track to its run's report.
Session::Step verify_track_step(Session& session, RunId track, bool read_all, VerifyReport& report);

// Adds the track's verdicts so far.
Session::Step source_ledger_step(Session& session, RunId track, std::vector<SourceLedger>& ledgers);

}  // namespace trainline
