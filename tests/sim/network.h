#pragma once

#include <array>
#include <deque>
#include <functional>
#include <list>
#include <set>
#include <vector>

#include "protocol/messages.h"
#include "sim/machine.h"
#include "sim/world.h"

namespace trainline::sim {

// Connections that behave like TCP's: in order, held up by a partition rather than thinned by it,
// and broken at each end at a different time.
class Network {
 public:
  struct Options {
    Duration latency = 200us;    // The most, one way, apart from rare delays ten times as long.
    Duration link_timeout = 3s;  // An end that gets nothing through for this long hangs up.
    Duration redial = 100ms;
    // At each port, a message waits behind the bulk bytes for up to this long, but mostly far less.
    Duration longest_queue{};
    bool one_host = false;  // No traffic crosses a switch.
    bool encode = false;    // Messages go through the real wire format, which is slower.
  };
  // TCP's estimate (RFC 6298). Only with `longest_queue`.
  struct RoundTrip {
    Duration mean{};
    Duration deviation{};
  };
  // Sees each message as it is sent. Returning false drops it.
  using Tap = std::function<bool(NodeId from, NodeId to, const Message& message)>;

  Network(World& world, Options options) : world_(world), options_(options) {}
  [[nodiscard]] const Options& options() const { return options_; }

  // Machines are added role by role, in the order of their indexes.
  void add(Machine& machine);
  void on_started(Process& process);
  void on_died(Process& process);

  void send(Process& from, NodeId to, const Message& message, Bytes payload);
  [[nodiscard]] bool linked(const Process& process, NodeId peer) const;

  [[nodiscard]] RoundTrip round_trip(const Process& process, NodeId peer);

  // Cuts count up, so that overlapping faults each mend only their own.
  void cut(const Machine& from, const Machine& to);
  void mend(const Machine& from, const Machine& to);
  [[nodiscard]] bool open_both_ways(const Machine& a, const Machine& b) const;
  [[nodiscard]] const std::multiset<std::pair<NodeId, NodeId>>& cuts() const { return cuts_; }
  // Resets the connection between the two, losing what is in flight.
  void reset(const Machine& a, const Machine& b);
  // What has queued at the machine's port takes this part of the time that it had left.
  void hasten(Machine& machine, double part);

  Tap tap;
  std::function<void(NodeId from, NodeId to, const Message& message, bool dropped)> on_sent;
  // Sees each message that arrives with a payload. Returning true flips a bit of that.
  std::function<bool(const Message& message)> corrupts;
  // Sees each message as it is sent. It and all behind it on its connection come so much later.
  std::function<Duration(NodeId from, NodeId to, const Message& message)> holds_up;

 private:
  struct Packet {
    enum class Kind : std::uint8_t { hello, message, close };
    Kind kind{};
    Duration arrives{};
    Message message;
    Bytes payload;
    Bytes landing;  // Set while the payload is being received.
  };
  struct Lane {
    unsigned turn_left = 0;
    bool pumping = false;  // An action will deliver the first of `incoming`.
    unsigned wakings = 0;  // Only the last counts.
    std::list<Packet> incoming;
  };
  // One end of a link.
  struct Socket {
    Process* process = nullptr;
    Socket* peer = nullptr;
    bool open = true;
    std::array<Lane, 2> lanes;  // Messages, and the beam's bytes, which messages may overtake.
    RoundTrip round_trip;
    std::vector<std::pair<Duration, Duration>>
        timings;  // When each under way ends, and its length.

    void end_timings(Duration now);
    void discard_incoming() {
      for (Lane& lane : lanes) lane.incoming.clear();
    }
  };
  struct Route {
    Socket* socket = nullptr;  // The link that the node has been told of.
    Socket* dialling = nullptr;
    unsigned cuts = 0;
    unsigned mendings = 0;
  };

  Route& route(const Machine& from, const Machine& to) { return routes_[from.slot][to.slot]; }
  [[nodiscard]] Machine* find(NodeId node) const;
  void dial_soon(Process& from, Machine& to);
  void dial(Process& from, Machine& to);
  void transmit(Socket& from, Packet&& packet);
  [[nodiscard]] Duration wait_in_queues(const Machine& from, const Machine& to);
  void wake(Socket& socket, Lane& lane);
  void pump(Socket& socket, Lane& lane);
  void greet(Socket& socket);
  void deliver(Socket& socket, const Packet& packet);
  void hang_up(Socket& socket);
  void time_out(const Machine& at, const Machine& peer);

  World& world_;
  Options options_;
  std::array<std::vector<Machine*>, 6> by_role_;
  std::vector<Machine*> machines_;
  std::vector<std::vector<Route>> routes_;
  std::multiset<std::pair<NodeId, NodeId>> cuts_;
  std::deque<Socket> sockets_;
  std::list<Packet> spare_packets_;
};

}  // namespace trainline::sim
