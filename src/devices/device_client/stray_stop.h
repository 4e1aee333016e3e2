#pragma once

#include "device_client/session.h"
#include "device_protocol/directory.h"

namespace trainline::devices {

// A device that the configuration has moved stays with its old server until that restarts, and it
// must be possible to stop it. Returns what to call with `server`'s outcome: if that lacks the
// device or is silent, the other servers are asked, and `done` hears of the one that takes it.
Requester::Done or_from_other_servers(Session& session, const Directory& directory,
                                      const std::string& server, const Command& stop,
                                      Duration timeout, Requester::Done done);

}  // namespace trainline::devices
