#pragma once

#include "client/session.h"

namespace trainline {

// Returns them, or throws ClientError with their fault.
RunLabels checked(RunLabels labels);

// Ends when the catalog shows the run with these labels. Somebody else's edit of the others stays.
Session::Step edit_labels_step(Session& session, RunId run, const SomeLabels& labels);

}  // namespace trainline
