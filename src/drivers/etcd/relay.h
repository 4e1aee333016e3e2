#pragma once

#include <atomic>

#include "etcd/gateway.h"
#include "http/server.h"

namespace trainline::etcd {

// Passes other control nodes' requests on to this one's etcd. etcd's own client port never drops a
// connection that stays silent, so in a hall of several hosts it is kept to loopback.
//
// Stop the relay, destroy `context`, and only then destroy the relay.
class Relay {
 public:
  // The field in which each answer says what set_checked() was last told.
  static constexpr const char* kChecked = "checked";

  Relay(asio::io_context& context, Gateway& local, const Config& config, NodeId self);
  void stop() { server_.stop(); }
  void set_checked(bool checked) { checked_ = checked; }  // From any thread.

 private:
  std::atomic<bool> checked_ = false;
  http::Server server_;
};

}  // namespace trainline::etcd
