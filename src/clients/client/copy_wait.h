#pragma once

#include "client/session.h"

namespace trainline {

// Ends once the storage nodes have copied the session's catalog as it is when the step begins. What
// the call then reports is not forgotten, even if all control nodes lose their disks at once.
Session::Step copied_step(Session& session);

}  // namespace trainline
