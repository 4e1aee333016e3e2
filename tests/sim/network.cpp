#include "sim/network.h"

#include <algorithm>
#include <cmath>

#include "protocol/lanes.h"
#include "sim/process.h"
#include "sim/show.h"

namespace trainline::sim {
namespace {

// Nodes that answer each other twice over would otherwise keep time from passing.
constexpr std::size_t kMostQueued = 50'000;
constexpr unsigned kBytesInATurn = 512 << 10;

Trace level_of(const Message& message) {
  const bool routine = std::holds_alternative<Report>(message) ||
                       std::holds_alternative<ControlBeat>(message) ||
                       std::holds_alternative<CatalogEntry>(message);
  return routine ? Trace::all : Trace::messages;
}

// Ports are scaled down with the frames. Ledgers and snapshots are not, and in a real hall they are
// tiny beside a train, so they travel free.
std::int64_t bulk_bytes(const Message& message, const Bytes& payload) {
  const auto* piece = std::get_if<PieceData>(&message);
  const bool counts = piece != nullptr ? piece->key.part.kind != Part::Kind::ledger
                                       : std::holds_alternative<FragmentData>(message);
  return counts ? static_cast<std::int64_t>(payload.size()) : 0;
}

}  // namespace

void Network::add(Machine& machine) {
  machine.slot = machines_.size();
  machines_.push_back(&machine);
  routes_.resize(machines_.size());
  for (std::vector<Route>& row : routes_) row.resize(machines_.size());
  std::vector<Machine*>& of_role = by_role_[raw(machine.id.role)];
  of_role.resize(std::max<std::size_t>(of_role.size(), machine.id.index + 1));
  of_role[machine.id.index] = &machine;
}

Machine* Network::find(NodeId node) const {
  const auto& machines = by_role_[raw(node.role)];
  return node.index < machines.size() ? machines[node.index] : nullptr;
}

void Network::on_started(Process& process) {
  Machine& machine = process.machine();
  Socket& loopback = sockets_.emplace_back(Socket{&process});
  loopback.peer = &loopback;
  route(machine, machine).socket = &loopback;

  for (Machine* other : machines_) {
    if (dials(machine.id, other->id)) dial_soon(process, *other);
    if (other->process == nullptr || other == &machine) continue;
    // A machine that is back from a power cut resets the connections that it no longer knows.
    if (Socket* stale = route(*other, machine).socket) {
      transmit(*stale->peer, {Packet::Kind::close});
    } else if (dials(other->id, machine.id)) {
      dial_soon(*other->process, machine);
    }
  }
}

void Network::on_died(Process& process) {
  const Machine& machine = process.machine();
  for (const Machine* other : machines_) route(machine, *other).socket = nullptr;
  for (Socket& socket : sockets_) {
    if (socket.process != &process || !socket.open) continue;
    socket.open = false;
    socket.discard_incoming();
    // What the process had queued but not yet written dies with it.
    for (Lane& lane : socket.peer->lanes) {
      std::list<Packet>& unsent = lane.incoming;
      while (!unsent.empty() && unsent.back().arrives > world_.now() && world_.random.percent(70)) {
        unsent.pop_back();
      }
    }
    if (machine.powered) transmit(socket, {Packet::Kind::close});
  }
  if (machine.powered) return;
  for (const Machine* other : machines_) time_out(*other, machine);
}

void Network::dial_soon(Process& from, Machine& to) {
  from.after(world_.random.between(options_.redial / 10, options_.redial),
             [this, &from, &to] { dial(from, to); });
}

// Nobody polls a node that is down or cut off: its start, or the mending, calls this again.
void Network::dial(Process& from, Machine& to) {
  if (to.process == nullptr || route(from.machine(), to).socket != nullptr) return;
  if (!open_both_ways(from.machine(), to)) return;
  Socket*& dialling = route(from.machine(), to).dialling;
  if (dialling != nullptr && dialling->open && dialling->peer->process == to.process) return;
  dialling = &sockets_.emplace_back(Socket{&from});
  dialling->peer = &sockets_.emplace_back(Socket{to.process, dialling});
  transmit(*dialling, {Packet::Kind::hello});
}

bool Network::linked(const Process& process, NodeId peer) const {
  const Machine* other = find(peer);
  if (other == &process.machine()) return true;
  return other != nullptr && routes_[process.machine().slot][other->slot].socket != nullptr;
}

void Network::send(Process& from, NodeId to, const Message& message, Bytes payload) {
  const Machine* target = find(to);
  Socket* socket = target != nullptr ? route(from.machine(), *target).socket : nullptr;
  if (socket == nullptr) return;
  const bool dropped = tap && !tap(from.self(), to, message);
  if (on_sent) on_sent(from.self(), to, message, dropped);
  if (dropped) return;
  transmit(*socket, {Packet::Kind::message,
                     {},
                     options_.encode ? decode_message(encode_message(message)).value() : message,
                     std::move(payload)});
}

void Network::transmit(Socket& from, Packet&& packet) {
  Socket& to = *from.peer;
  if (!to.open) return;
  Machine& sender = from.process->machine();
  Machine& receiver = to.process->machine();
  packet.arrives = world_.now();
  if (options_.longest_queue > 0ns) {
    packet.arrives += wait_in_queues(sender, receiver);
    const Duration acknowledged = packet.arrives + wait_in_queues(receiver, sender);
    from.end_timings(world_.now());
    if (receiver.powered && open_both_ways(sender, receiver)) {
      from.timings.emplace_back(acknowledged, acknowledged - world_.now());
    }
  }
  if (const auto size = bulk_bytes(packet.message, packet.payload); size != 0) {
    sender.sending_until =
        std::max(sender.sending_until, world_.now()) + sender.byte_time * size * sender.slowness();
    receiver.receiving_until = std::max(receiver.receiving_until, world_.now()) +
                               receiver.byte_time * size * receiver.slowness();
    packet.arrives = std::max(sender.sending_until, receiver.receiving_until);
  }
  const Duration latency = world_.random.between(options_.latency / 4, options_.latency);
  packet.arrives += latency * (world_.random.percent(1) ? 10 : 1) *
                    std::max(sender.slowness(), receiver.slowness());
  if (holds_up) packet.arrives += holds_up(sender.id, receiver.id, packet.message);

  const bool is_beam = carries_beam(sender.id, receiver.id) && is_bulk(packet.message);
  Lane& lane = to.lanes[is_beam ? 1 : 0];
  if (spare_packets_.empty()) spare_packets_.emplace_back();
  lane.incoming.splice(lane.incoming.end(), spare_packets_, spare_packets_.begin());
  lane.incoming.back() = std::move(packet);
  if (lane.incoming.size() > kMostQueued) {
    world_.fail("a storm of messages from {} to {}", sender.name, receiver.name);
  }
  wake(to, lane);
}

Duration Network::wait_in_queues(const Machine& from, const Machine& to) {
  Duration wait{};
  for (const Duration busy_until : {from.sending_until, to.receiving_until}) {
    const double part = std::pow(world_.random.below(101) / 100.0, 3);
    wait += std::min(busy_until - std::min(busy_until, world_.now()),
                     from_seconds(part * to_seconds(options_.longest_queue)));
  }
  return wait;
}

void Network::Socket::end_timings(Duration now) {
  std::erase_if(timings, [&](const auto& timing) {
    const auto [ends, length] = timing;
    if (ends > now) return false;
    round_trip.deviation += (std::chrono::abs(length - round_trip.mean) - round_trip.deviation) / 4;
    round_trip.mean += (length - round_trip.mean) / 8;
    return true;
  });
}

Network::RoundTrip Network::round_trip(const Process& process, NodeId peer) {
  const Machine* other = find(peer);
  Socket* socket = other != nullptr ? route(process.machine(), *other).socket : nullptr;
  if (socket == nullptr) return {};
  socket->end_timings(world_.now());
  return socket->round_trip;
}

void Network::wake(Socket& socket, Lane& lane) {
  if (lane.pumping || lane.incoming.empty()) return;
  lane.pumping = true;
  world_.after(lane.incoming.front().arrives - world_.now(),
               [this, &socket, &lane, waking = ++lane.wakings] {
                 if (waking == lane.wakings) pump(socket, lane);
               });
}

void Network::hasten(Machine& machine, double part) {
  const Duration now = world_.now();
  const auto shorten = [&](Duration& end) {
    if (end > now) end = now + from_seconds(to_seconds(end - now) * part);
  };
  shorten(machine.sending_until);
  shorten(machine.receiving_until);
  for (Socket& socket : sockets_) {
    if (&socket.process->machine() != &machine && &socket.peer->process->machine() != &machine)
      continue;
    for (Lane& lane : socket.lanes) {
      if (lane.incoming.empty()) continue;
      for (Packet& packet : lane.incoming) shorten(packet.arrives);
      lane.pumping = false;
      wake(socket, lane);
    }
  }
}

void Network::pump(Socket& socket, Lane& lane) {
  Process& process = *socket.process;
  if (!process.running()) {
    process.after({}, [this, &socket, &lane] { pump(socket, lane); });
    return;
  }
  // As in a real loop, a link waits for the work so far, and then has a turn for what has come.
  if (lane.turn_left == 0 && process.machine().busy_until > world_.now()) {
    lane.turn_left = kBytesInATurn;
    process.after(process.machine().busy_until - world_.now(),
                  [this, &socket, &lane] { pump(socket, lane); });
    return;
  }
  Process::acting = &process;
  lane.pumping = false;
  const Machine& sender = socket.peer->process->machine();
  if (lane.incoming.empty() || route(sender, process.machine()).cuts != 0) return;

  Packet& first = lane.incoming.front();
  if (!first.payload.empty() && first.landing.empty()) {
    // Other things may happen between a message's header and the end of its payload.
    first.landing = process.node().landing(sender.id, first.message, first.payload.size());
    if (first.landing.empty()) first.landing = Bytes::allocate(first.payload.size());
    check(first.landing.size() == first.payload.size(), "a landing fits its payload");
    first.arrives = world_.now() + world_.random.between({}, options_.latency / 4);
  } else {
    std::list<Packet> taken;
    taken.splice(taken.end(), lane.incoming, lane.incoming.begin());
    // A real block's payload fills much of a turn.
    const unsigned bytes = first.payload.empty() ? 64 : kBytesInATurn;
    process.machine().payload_bytes += first.payload.size();
    socket.peer->process->machine().payload_bytes += first.payload.size();
    deliver(socket, first);
    first.payload = first.landing = {};
    spare_packets_.splice(spare_packets_.begin(), taken);
    const bool has_more = !lane.incoming.empty() && lane.incoming.front().arrives <= world_.now();
    lane.turn_left = has_more && lane.turn_left > bytes ? lane.turn_left - bytes : 0;
  }
  wake(socket, lane);
}

void Network::deliver(Socket& socket, const Packet& packet) {
  if (packet.kind == Packet::Kind::hello) return greet(socket);
  if (packet.kind == Packet::Kind::close) return hang_up(socket);

  const Machine& sender = socket.peer->process->machine();
  const Machine& receiver = socket.process->machine();
  // Only now are the sender's bytes read, as a zero-copy send may do.
  std::ranges::copy(packet.payload.span(), packet.landing.data());
  if (corrupts && !packet.payload.empty() && corrupts(packet.message)) {
    packet.landing.data()[world_.random.below(packet.landing.size())] ^= std::byte{1};
  }
  world_.witness(sender.slot | receiver.slot << 8U | packet.message.index() << 16U |
                 packet.payload.size() << 24U);
  if (world_.traces(Trace::messages) && world_.traces(level_of(packet.message))) {
    world_.note("  {} > {}: {}{}", sender.name, receiver.name, show(packet.message),
                packet.payload.empty() ? "" : fmt::format(" +{}B", packet.payload.size()));
  }
  if (options_.longest_queue > 0ns) socket.process->time_round_trips(sender.id);
  socket.process->node().on_message(sender.id, packet.message, packet.landing);
}

void Network::greet(Socket& socket) {
  const Machine& here = socket.process->machine();
  const Machine& there = socket.peer->process->machine();
  Route& link = route(here, there);
  if (link.socket != nullptr) hang_up(*link.socket);
  link.socket = &socket;
  if (!dials(here.id, there.id)) transmit(socket, {Packet::Kind::hello});
  if (!there.powered) time_out(here, there);
  socket.process->node().on_link(there.id, true);
}

void Network::hang_up(Socket& socket) {
  if (!socket.open) return;
  socket.open = false;
  socket.discard_incoming();
  transmit(socket, {Packet::Kind::close});

  const Machine& here = socket.process->machine();
  Machine& there = socket.peer->process->machine();
  if (dials(here.id, there.id)) dial_soon(*socket.process, there);
  if (route(here, there).socket != &socket) return;
  route(here, there).socket = nullptr;
  if (world_.traces(Trace::messages)) world_.note("  {} loses {}", here.name, there.name);
  socket.process->node().on_link(there.id, false);
}

void Network::time_out(const Machine& at, const Machine& peer) {
  Socket* socket = route(at, peer).socket;
  if (socket == nullptr) return;
  const Duration wait = world_.random.between(options_.link_timeout, options_.link_timeout * 5 / 4);
  socket->process->after(wait, [this, socket, &at, &peer, mendings = route(at, peer).mendings] {
    if (!socket->peer->process->alive() || route(at, peer).mendings == mendings) hang_up(*socket);
  });
}

void Network::cut(const Machine& from, const Machine& to) {
  ++route(from, to).cuts;
  cuts_.emplace(from.id, to.id);
  time_out(from, to);
  time_out(to, from);
}

void Network::mend(const Machine& from, const Machine& to) {
  cuts_.extract({from.id, to.id});
  if (--route(from, to).cuts != 0) return;
  for (Socket& socket : sockets_) {
    if (&socket.process->machine() == &to && &socket.peer->process->machine() == &from) {
      for (Lane& lane : socket.lanes) wake(socket, lane);
    }
  }
  if (!open_both_ways(from, to)) return;
  for (const auto& [a, b] : {std::pair{&from, &to}, std::pair{&to, &from}}) {
    ++route(*a, *b).mendings;
    if (a->process != nullptr && dials(a->id, b->id)) dial_soon(*a->process, *machines_[b->slot]);
  }
}

bool Network::open_both_ways(const Machine& a, const Machine& b) const {
  return routes_[a.slot][b.slot].cuts == 0 && routes_[b.slot][a.slot].cuts == 0;
}

void Network::reset(const Machine& a, const Machine& b) {
  Socket* socket = route(a, b).socket;
  if (socket == nullptr || &a == &b) return;
  if (std::minmax(a.id.role, b.id.role) == std::minmax(Role::frontend, Role::builder)) {
    machines_[a.slot]->lost_a_link = machines_[b.slot]->lost_a_link = true;
  }
  socket->peer->discard_incoming();
  socket->process->after({}, [this, socket] { hang_up(*socket); });
}

}  // namespace trainline::sim
