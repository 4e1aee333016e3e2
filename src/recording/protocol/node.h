#pragma once

#include <nlohmann/json_fwd.hpp>

#include <cstdint>
#include <exception>
#include <functional>
#include <string>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "protocol/messages.h"

namespace trainline {

// The world, as a node's logic sees it. Production and the simulator each provide one.
// No method calls back into the node before it returns.
class Host {
 public:
  // Threads for work that blocks. `source` and `compute` each run one job at a time, in order.
  // `encode` has a thread for each core, up to `kMostEncoders`, and its jobs end in any order.
  enum class Pool : std::uint8_t { source, write, read, compute, encode };
  static constexpr int kMostEncoders = 16;
  // What the network has shown of the way that bulk bytes take from a peer.
  struct Path {
    Duration round_trip{};           // The shortest seen.
    Duration loaded_round_trip{};    // Lately, while bytes were coming.
    std::uint64_t out_of_order = 0;  // Packets that came after a gap. It rises when some are lost.
  };
  struct CpuUse {
    // Of the thread that was ready to run for longest.
    Duration running{};
    Duration queued{};  // For a core.
    Duration paused{};  // The node had something to do, and neither ran nor waited for a core.
  };
  using Done = std::function<void(std::exception_ptr)>;

  virtual ~Host() = default;

  [[nodiscard]] virtual NodeId self() const = 0;
  // The name that the whole hall has for a node that this one numbers so.
  [[nodiscard]] virtual std::string name_of(NodeId node) const { return node_name(node); }
  // Stands still while this process does (awake_clock.h), so its own pause times nobody out.
  virtual Instant now() = 0;
  // Goes on through such a pause, and is never set.
  virtual Instant steady() { return now(); }
  virtual WallTime wall() = 0;
  virtual std::uint64_t random() = 0;
  // Since the last call.
  virtual CpuUse take_cpu_use() { return {}; }
  // Brings the next tick forward, if it is further off.
  virtual void tick_within(Duration wait) = 0;

  // Dropped if there is no link to `to`. A node is always linked to itself. The payload may be read
  // at any time until it arrives, so the receiver must check it against a checksum.
  virtual void send(NodeId to, const Message& message, Bytes payload) = 0;
  void send(NodeId to, const Message& message) { send(to, message, {}); }
  [[nodiscard]] virtual bool linked(NodeId peer) const = 0;
  [[nodiscard]] virtual Path path_from(NodeId /*peer*/) const { return {}; }
  // What a wait for word from `peer`, or from any peer, should allow for queues (link_lag.h).
  virtual Duration lag_of(NodeId /*peer*/) { return {}; }
  virtual Duration usual_lag() { return {}; }
  // Has the kernel keep the bulk bytes that are on their way from `peer` within `bytes`. It may
  // forget the limit, so repeat it.
  virtual void limit_window(NodeId /*peer*/, std::size_t /*bytes*/) {}

  // Runs `work` on another thread, then `done` on the node's, with what `work` threw.
  virtual void offload(Pool pool, std::function<void()> work, Done done) = 0;
};

// A node's logic, free of sockets, clocks and disks. One thread calls it.
class Node {
 public:
  virtual ~Node() = default;

  virtual void on_message(NodeId from, const Message& message, const Bytes& payload) = 0;
  // For each peer, up and down alternate, starting with up.
  virtual void on_link(NodeId peer, bool up) = 0;
  // Returns the time until the next tick. Waking costs CPU, so a node with nothing under way rests
  // until something is due, and calls Host::tick_within when work arrives.
  virtual Duration on_tick() = 0;
  // The counts or hosts of nodes have changed in the configuration that the node was given.
  virtual void on_roster() {}
  // While it drains, a node leaves its work to the others. Its status says when it is "drained".
  virtual void set_draining(bool /*draining*/) {}

  // Where the payload of `message` should be received: exactly `size` bytes, or none for anywhere.
  virtual Bytes landing(NodeId /*from*/, const Message& /*message*/, std::size_t /*size*/) {
    return {};
  }
  // Adds this node's figures, and its "warnings" (sentences), to its status.
  virtual void describe(nlohmann::json& /*status*/) {}
};

// Whether `from` keeps a link open to `to`. Of any two nodes, at most one dials the other.
constexpr bool dials(NodeId from, NodeId to) {
  if (from.role == to.role) {
    return (from.role == Role::storage || from.role == Role::control) && from.index > to.index;
  }
  if (to.role == Role::control) return true;
  if (from.role == Role::builder && to.role == Role::frontend) {
    return detector_of(from) == detector_of(to);
  }
  if (from.role == Role::builder) return to.role == Role::storage;
  return (from.role == Role::client || from.role == Role::frontend) && to.role == Role::storage;
}

}  // namespace trainline
