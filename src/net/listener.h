#pragma once

#include <functional>
#include <list>
#include <memory>
#include <string>

#include "base/time.h"
#include "net/sockets.h"
#include "net/wire.h"

namespace trainline::net {

// Accepts connections and exchanges their hellos. It must last for as long as the loop runs.
class Listener {
 public:
  static constexpr std::size_t kMaxStrangers = 256;  // Past this, the oldest is dropped.
  static constexpr Duration kHelloWithin = 2s;

  // `order` rises with each connection that is accepted.
  using OnConnected = std::function<void(NodeId peer, Socket, std::uint64_t order)>;

  // Throws std::runtime_error if the port cannot be had.
  Listener(asio::io_context& context, const Config& config, NodeId self, OnConnected on_connected);

  // Call it often.
  void poll(Instant now);
  void close();

 private:
  // A connection that has not said hello yet.
  struct Stranger {
    Socket socket;
    Instant since;
    std::uint64_t order = 0;
    Hello hello;
  };

  void accept();
  void await_hello(Socket socket);
  void answer(Stranger& stranger);
  void drop_oldest();

  const Config& config_;
  NodeId self_;
  OnConnected on_connected_;
  asio::basic_socket_acceptor<asio::ip::tcp, asio::io_context::executor_type> acceptor_;
  bool accepting_ = false;
  std::list<std::shared_ptr<Stranger>> strangers_;  // Oldest first.
  std::uint64_t accepted_ = 0;
  Instant now_{};
  Instant quiet_until_{};  // A refused node calls ten times a second.
};

}  // namespace trainline::net
