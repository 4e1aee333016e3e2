#pragma once

#include "client/session.h"

namespace trainline {

// It was closed by giving up, so storage nodes that return may add to it.
bool may_regain_trains(const Run& run);

// Waits while the hall takes back given-up trains that the storage nodes have, and then for
// `finish`. The session must be linked to the storage nodes.
Session::Step given_up_back_step(Session& session, RunId run, Session::Step finish);

}  // namespace trainline
