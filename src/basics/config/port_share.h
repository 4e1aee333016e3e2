#pragma once

#include "config/config.h"

namespace trainline {

// Narrows the port's queue to this node's share. The builders and storage nodes of a host share it,
// each counting for the part of its senders that are on other hosts.
Config with_port_share_for(Config config, NodeId self);

}  // namespace trainline
