#pragma once

#include "client/client.h"
#include "client/session.h"

namespace trainline {

// Ends when the catalog has the change, which `made` then holds with its revision and first train.
Session::Step retune_step(Session& session, RetuneRequest request, Tuning& made);

}  // namespace trainline
