#pragma once

#include <string>

#include "client/session.h"

namespace trainline {

// Ends once the session's catalog, as it is when the step begins, is confirmed. What the call then
// reports is not forgotten, even if all control nodes lose their disks at once.
// With too few copies it fails, and says that the `outcome` is not yet safe.
Session::Step copied_step(Session& session, std::string outcome = "the change is in force");

// The same for a run that has finished by then. Later changes need not be confirmed.
Session::Step end_copied_step(Session& session, RunId run);

}  // namespace trainline
