#pragma once

#include "client/client.h"
#include "client/session.h"

namespace trainline {

// Ends when the catalog has the change, which `made` then holds with its revision and first train.
Session::Step retune_step(Session& session, RetuneRequest request, Tuning& made);
// Before that. It refuses a change that would not reach the builders of its run.
Session::Step builders_in_reach_step(Session& session, std::optional<TrainId> from);
// After it. It ends when they have the change.
Session::Step builders_retuned_step(Session& session, const Tuning& made);

}  // namespace trainline
