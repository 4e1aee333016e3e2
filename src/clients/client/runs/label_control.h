#pragma once

#include "client/session.h"

namespace trainline {

// Returns them, or throws ClientError with their fault.
RunLabels checked(RunLabels labels);

// Ends when the catalog shows the run with these labels. Somebody else's edit of the others stays.
Session::Step edit_labels_step(Session& session, RunId run, const SomeLabels& labels);

// Ends when the catalog shows the run with these steps, which it may have already. It fills in
// the `uid`.
Session::Step add_steps_step(Session& session, AddSteps order);

}  // namespace trainline
