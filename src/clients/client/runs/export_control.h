#pragma once

#include <string>

#include "client/session.h"

namespace trainline {

// Has the storage nodes write a run to `folder`, which is absolute, or joins an export to it that
// is under way. It ends when the export has. If they have trouble, it withdraws its order and
// throws, and what they have written serves the next.
Session::Step export_step(Session& session, RunId run, std::string folder);

}  // namespace trainline
