#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "config/addresses.h"
#include "security/stream.h"

namespace trainline::security {

// Accepts a limited number of connections, and serves them all from a thread of its own. At the
// limit, a caller that has shown no credentials gives way to a new one.
class StreamServer {
 public:
  struct Caller {
    Stream::Handle stream;
    boost::asio::ip::address address;
    bool is_vouched_for = false;  // Its credentials are no certificate, and were good.
  };
  // A connection counts against the limit for as long as a copy of its seat lives.
  using Seat = std::shared_ptr<Caller>;
  // Starts the work on a new connection, beginning with its handshake. It must not block.
  using Serve = std::function<void(Stream, Seat)>;

  // `address` is numeric. Throws std::runtime_error if it cannot listen there.
  StreamServer(const Address& address, Guard guard, long most_connections, Serve serve);
  ~StreamServer() { stop(); }

  // No connection's handler runs once this has returned.
  void stop();

 private:
  void accept();
  bool make_room();

  Guard guard_;
  long most_connections_;
  Serve serve_;
  std::vector<std::weak_ptr<Caller>> seats_;  // Oldest first.
  boost::asio::io_context context_{1};
  boost::asio::ip::tcp::acceptor acceptor_;
  boost::asio::steady_timer pause_{context_};
  std::thread thread_;
};

}  // namespace trainline::security
