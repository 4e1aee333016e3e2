#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/time.h"
#include "config/addresses.h"
#include "config/fingerprint.h"
#include "net/handshake.h"
#include "net/sockets.h"
#include "security/local_users.h"

namespace trainline::net {

// Calls one peer until it has the connections of a link, one after the other. It must last for as
// long as the loop runs.
class Dialer {
 public:
  struct Hooks {
    std::function<void(Connections)> on_connected;
    std::function<void(const std::string& cause)> on_failed;
    std::function<void()> on_progress;
  };

  Dialer(asio::io_context& context, const Config& config, NodeId self, NodeId peer, Hooks hooks);

  // Call it often for as long as there is no link to the peer.
  void poll(Instant now);
  // Goes by this roster from now on, for both ends' hosts. True if the peer has moved.
  bool redirect(const Config& config);
  // Why the last call failed, if the peer has other secrets.
  [[nodiscard]] const std::string& split() const { return split_; }

 private:
  enum class State : std::uint8_t { idle, connecting, greeting };

  void look_up();
  void connect();
  void give_up_waiting();
  void tend_late_call();
  void greet();
  void on_hello();
  void on_fingerprint();
  void on_challenge();
  void on_proof();
  void succeed(Signers signers);
  void fail(const std::string& cause);
  template <class Step>
  auto then(Step step);

  NodeId self_;
  NodeId peer_;
  std::uint32_t own_host_ = 0;
  Hooks hooks_;
  std::shared_ptr<const security::Credentials> credentials_;
  security::LocalUsers users_;
  bool is_guest_;  // Its file names this user in hall.users.
  ExpectedHall expected_hall_;
  Address address_;
  std::optional<asio::ip::address> source_;
  std::optional<Endpoint> endpoint_;

  std::optional<Instant> next_lookup_;  // None for a numeric address, or during a lookup.

  Socket socket_;
  std::optional<Connection> for_messages_;  // While the bulk connection is being made.
  std::optional<Socket> late_call_;  // Unanswered in time, but it may only be in a long queue.
  Instant late_since_{};
  bool is_slow_path_ = false;  // This attempt began with a late call.
  State state_ = State::idle;
  unsigned attempt_ = 0;
  Instant now_{};
  Instant began_{};
  Handshake handshake_;
  security::Key exchange_key_;
  HallFingerprint their_fingerprint_;
  Proof own_proof_;
  Proof their_proof_;
  std::string split_;
  std::string logged_cause_;
};

}  // namespace trainline::net
