#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string>

#include "config/config.h"
#include "protocol/node.h"

namespace boost::asio {
class io_context;
}

namespace trainline {

// The production Host: a TCP link to each peer, served by the thread that calls run().
// It answers StatusRequest itself. Only stop() and post() may be called from other threads.
class SocketHost final : public Host {
 public:
  // Sending more than this is a broken invariant; a peer that does it loses its link.
  static constexpr std::size_t kMaxMessageBytes = 16 << 20;
  static constexpr std::size_t kMaxPayloadBytes = 1 << 30;
  static constexpr std::size_t kMaxClientBytes = 1 << 20;  // For either, from a client.

  // The cause of a dial that was neither accepted nor refused in time.
  static constexpr std::string_view kNoAnswer = "no answer";
  // How the cause of a failed dial begins if the peer belongs to another set of secrets.
  static constexpr std::string_view kSecretsDiffer = "the secrets differ";

  struct Options {
    // The peers to keep a link to. By default, those that dials() names.
    std::function<bool(NodeId peer)> dial;
    // Called on the loop for each dial that fails, with a cause such as "Connection refused".
    std::function<void(NodeId peer, const std::string& cause)> on_dial_failed;
    // Likewise when the peer's machine has answered one step of a dial, and another follows.
    std::function<void(NodeId peer)> on_dial_progress;
    // Whether the roster that control nodes tell replaces that of the configuration.
    bool follows_roster = true;
  };

  // Listens at once, unless `self` is a client, and throws std::runtime_error if it cannot.
  SocketHost(const Config& config, NodeId self, const Options& options);
  SocketHost(const Config& config, NodeId self);
  // Destroy the node, and whatever else uses context(), first.
  ~SocketHost() override;

  // A client's ID, with a random index.
  static NodeId new_client();

  // Serves `node` until stop(), once. What the node throws comes out here. Either way, the links
  // are closed and no offloaded work is running by then; work that has not begun is dropped.
  void run(Node& node);
  void stop();
  // Runs `task` on the loop.
  void post(std::function<void()> task);
  // For drivers that share the loop.
  boost::asio::io_context& context();
  // The loop's own copy, which follows the roster (config/roster.h). Give this one to the node.
  [[nodiscard]] const Config& config() const;

  [[nodiscard]] NodeId self() const override;
  Instant now() override;
  Instant steady() override { return std::chrono::steady_clock::now(); }
  WallTime wall() override;
  std::uint64_t random() override;
  CpuUse take_cpu_use() override;
  void tick_within(Duration wait) override;
  using Host::send;
  void send(NodeId to, const Message& message, Bytes payload) override;
  [[nodiscard]] bool linked(NodeId peer) const override;
  [[nodiscard]] Path path_from(NodeId peer) const override;
  Duration lag_of(NodeId peer) override;
  Duration usual_lag() override;
  void limit_window(NodeId peer, std::size_t bytes) override;
  void offload(Pool pool, std::function<void()> work, Done done) override;

 private:
  class Loop;
  std::unique_ptr<Loop> loop_;
};

}  // namespace trainline
