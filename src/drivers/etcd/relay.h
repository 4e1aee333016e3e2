#pragma once

#include "etcd/gateway.h"
#include "http/server.h"

namespace trainline::etcd {

// Passes other control nodes' requests on to this one's etcd. etcd's own client port never drops a
// connection that stays silent, so in a hall of several hosts it is kept to loopback.
//
// Stop the relay, destroy `context`, and only then destroy the relay.
class Relay {
 public:
  Relay(asio::io_context& context, Gateway& local, const Config& config, NodeId self);
  void stop() { server_.stop(); }

 private:
  http::Server server_;
};

}  // namespace trainline::etcd
