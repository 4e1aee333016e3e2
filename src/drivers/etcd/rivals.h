#pragma once

#include "config/config.h"
#include "etcd/gateway.h"

namespace trainline::etcd {

// Whether other control nodes have a quorum in a cluster of their own, which this node must join.
// Two quorums have no node in common, so one of the clusters lacks some node as a voter. The one
// with fewer voters gives way. Throws Error if `member`, this node's own, has no quorum.
Task<bool> has_stronger_rival(asio::io_context& context, const Config& config, NodeId self,
                              Gateway& member);

}  // namespace trainline::etcd
