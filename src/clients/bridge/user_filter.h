#pragma once

#include <sys/types.h>
#include <zmq.hpp>

#include <optional>
#include <set>

#include "security/local_users.h"

namespace trainline::bridge {

// Keeps a ZeroMQ socket to the processes of these users on this machine. Stock clients cannot show
// credentials, but the kernel knows whose they are.
//
// ZeroMQ holds each handshake until its authentication request is answered, but the request does
// not name the connection. Its monitor does, earlier. So strangers are cut off before any answer.
class UserFilter {
 public:
  // Before `guarded` is bound. It must be the context's only guarded socket.
  UserFilter(zmq::context_t& context, zmq::socket_t& guarded, security::LocalUsers users);
  ~UserFilter();

  // Callers wait until this is called.
  void admit();

 private:
  void turn_strangers_away();

  security::LocalUsers users_;
  zmq::socket_t& guarded_;
  zmq::socket_t requests_;
  zmq::socket_t arrivals_;
  std::set<std::optional<uid_t>> reported_;
};

}  // namespace trainline::bridge
