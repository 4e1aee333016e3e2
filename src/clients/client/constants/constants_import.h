#pragma once

#include "client/constants/constants_renewal.h"
#include "client/session.h"

namespace trainline {

// Adds a dark run for the constants that `modules` has by then, and sends them to storage. Ends
// once the storage nodes have them and will spread them by themselves.
Session::Step import_step(Session& session, RenewedModules& modules, RunId& run);

}  // namespace trainline
