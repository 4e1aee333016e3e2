#pragma once

#include "client/session.h"

namespace trainline {

// The steps that change a run. Each needs a synced session.

// Sets `started` to a run that is in the session's catalog.
Session::Step start_step(Session& session, StartRequest request, RunId& started);
// Stops `run`, or else the one that is recording. Sets `stopped` to it if it had triggers to come.
Session::Step stop_step(Session& session, std::optional<RunId> run, RunId& stopped);
Session::Step delete_step(Session& session, RunId run, std::optional<RunUid> uid = std::nullopt);

// Throws unless the run can be deleted now.
void require_deletable(const Run& run);

// Sets `newest` if the request only asks.
Session::Step recover_step(Session& session, RecoverRequest request, RunId& newest);
Session::Step give_up_step(Session& session);

}  // namespace trainline
