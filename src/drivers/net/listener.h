#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>

#include "base/time.h"
#include "config/fingerprint.h"
#include "net/handshake.h"
#include "net/sockets.h"
#include "security/local_users.h"

namespace trainline::net {

// Accepts connections and shakes hands. It must last for as long as the loop runs.
class Listener {
 public:
  static constexpr std::size_t kMaxStrangers = 256;  // Past this, the oldest is dropped.
  static constexpr Duration kHelloWithin = 2s;

  // `order` rises with each connection that is accepted.
  using OnConnected =
      std::function<void(NodeId peer, Connections, std::uint64_t order, security::Rank)>;

  // Throws std::runtime_error if the port cannot be had.
  Listener(asio::io_context& context, const Config& config, NodeId self, OnConnected on_connected);

  // Call it often.
  void poll(Instant now);
  void close();
  // Why a node with other secrets or another host was refused just now, if one was.
  [[nodiscard]] std::string split() const;

 private:
  // A connection that has not finished its handshake.
  struct Stranger {
    Socket socket;
    Instant since;
    std::uint64_t order = 0;
    Handshake handshake;
    Proof proof;
    security::Key exchange_key;
    Signers signers;

    Connection release() { return {std::move(socket), std::move(signers)}; }
  };
  using Call = std::shared_ptr<Stranger>;

  void accept();
  void await_hello(Socket socket);
  template <class Part>
  void await(const Call& call, Part& part, void (Listener::*next)(const Call&));
  void on_hello(const Call& call);
  void on_challenge(const Call& call);
  void on_proof(const Call& call);
  void answer(const Call& call, NodeId addressee);
  void admit(const Call& call, security::Rank rank);
  void refuse(const Call& call, const std::string& objection);
  void drop_oldest();

  const Config& config_;
  NodeId self_;
  std::shared_ptr<const security::Credentials> credentials_;
  security::LocalUsers users_;
  HallFingerprint fingerprint_;
  OnConnected on_connected_;
  asio::basic_socket_acceptor<asio::ip::tcp, asio::io_context::executor_type> acceptor_;
  bool accepting_ = false;
  std::list<Call> strangers_;             // Oldest first.
  std::map<NodeId, Call> awaiting_bulk_;  // The first connection of a link that has two.
  std::uint64_t accepted_ = 0;
  Instant now_{};
  Instant quiet_until_{};  // A refused node calls ten times a second.
  std::string split_;
  Instant split_until_{};
};

}  // namespace trainline::net
