#include "sim/faults.h"

#include <algorithm>

#include "sim/show.h"

namespace trainline::sim {
namespace {

// A front-end's trouble may cost its own module.
Fault at(NodeId node, Action heal) {
  Fault fault{std::move(heal)};
  if (node.role == Role::frontend) fault.may_miss.insert(node.index);
  return fault;
}

// Sets a field of the simulation until the fault heals.
template <class T>
Action set(Hall& hall, T& field, T value, const std::string& what) {
  hall.world.note("FAULT {}", what);
  field = value;
  return [&hall, &field, what] {
    hall.world.note("FAULT no longer: {}", what);
    field = T{};
  };
}

}  // namespace

Fault crash(Hall& hall, NodeId node) {
  hall.crash(node);
  return at(node, [&hall, node] { hall.start(node); });
}

Fault power_off(Hall& hall, NodeId node) {
  hall.power_off(node);
  return at(node, [&hall, node] { hall.start(node); });
}

Fault pause(Hall& hall, NodeId node) {
  hall.pause(node);
  return at(node, [&hall, node] { hall.resume(node); });
}

Fault slow_down(Hall& hall, NodeId node) {
  return at(node, set(hall, hall.machine(node).slow, true, node_name(node) + " is slow"));
}

Fault cut(Hall& hall, NodeId node, const std::vector<NodeId>& peers, Way way) {
  const auto change = [&hall, node, peers, way](auto action, const char* verb) {
    const Machine& here = hall.machine(node);
    hall.world.note(
        "FAULT {} {} {} {}", here.name, verb,
        std::array{"towards", "from", "to and from"}[raw(way)],
        peers.size() == 1 ? node_name(peers[0]) : fmt::format("{} peers", peers.size()));
    for (const NodeId peer : peers) {
      if (way != Way::in) (hall.network.*action)(here, hall.machine(peer));
      if (way != Way::out) (hall.network.*action)(hall.machine(peer), here);
    }
  };
  change(&Network::cut, "is cut off");
  return at(node, [change] { change(&Network::mend, "is mended"); });
}

Fault isolate(Hall& hall, NodeId node, Way way) {
  std::vector<NodeId> peers = hall.config.nodes();
  std::erase(peers, node);
  peers.push_back(kClient);
  return cut(hall, node, peers, way);
}

Fault skew_clock(Hall& hall, NodeId node, Duration error) {
  return {.heal = set(hall, hall.machine(node).clock_error, error,
                      fmt::format("{}'s clock is off by {} s", node_name(node), to_seconds(error))),
          .may_lose = true};
}

Fault glitch(Hall& hall, unsigned module, Glitch::Kind kind) {
  return at(frontend_node(module), set(hall, hall.modules[module].glitch, std::optional(kind),
                                       fmt::format("module {} has glitch {}", module, raw(kind))));
}

Fault spoil_disk(Hall& hall, unsigned node, Disk::Health health) {
  return {
      set(hall, hall.disks[node].health, health,
          fmt::format("disk {} is {}", node, health == Disk::Health::full ? "full" : "failing"))};
}

Fault slow_disk(Hall& hall, unsigned node, Duration delay) {
  return {set(hall, hall.machine(storage_node(node)).disk_delay, delay,
              fmt::format("disk {} takes {} s", node, to_seconds(delay)))};
}

Fault swap_disk(Hall& hall, unsigned node, Disk::Image image) {
  Fault fault = crash(hall, storage_node(node));
  hall.world.note("FAULT disk {} is swapped for one with {} files", node, image.files.size());
  hall.disks[node].replace(std::move(image));
  return fault;
}

Fault damage_disk(Hall& hall, unsigned node) {
  Disk& disk = hall.disks[node];
  Random& random = hall.world.random;
  const Disk::Image before = disk.image();
  for (const auto& [name, file] : before.files) {
    if (random.percent(15)) {
      hall.world.note("FAULT disk {} loses {}", node, show(name));
      disk.lose(name);
    }
    for (const auto& [key, record] : file.records) {
      if (!random.percent(20)) continue;
      hall.world.note("FAULT disk {} rots {}", node, show(key));
      disk.rot(key);
    }
  }
  return {};
}

Fault on_all(Hall& hall, std::optional<Role> role, Fault (*fault)(Hall&, NodeId), Duration spread) {
  Fault all{.heals_within = spread};
  std::vector<Action> heals;
  for (const NodeId node : hall.config.nodes()) {
    if ((role && node.role != *role) || !hall.is_up(node)) continue;
    Fault one = fault(hall, node);
    all.may_miss = all.may_miss | one.may_miss;
    heals.push_back(std::move(one.heal));
  }
  all.heal = [&hall, heals, spread] {
    for (const Action& heal : heals) hall.world.after(hall.world.random.between(0s, spread), heal);
  };
  return all;
}

FaultDraw::FaultDraw(Hall& hall) : hall_(hall), random_(hall.world.random) {
  for (const NodeId node : hall.config.nodes()) {
    if (hall.is_up(node)) nodes_.push_back(node);
  }
  doomed_disk_ = any(Role::storage).index;
  remember_disk();
}

NodeId FaultDraw::any(Role role) {
  std::vector<NodeId> candidates = nodes_;
  std::erase_if(candidates, [&](NodeId node) { return node.role != role; });
  return random_.pick(candidates);
}

void FaultDraw::remember_disk() { old_image_ = hall_.disks[doomed_disk_].image(); }

Fault FaultDraw::draw(Duration lasts) {
  const unsigned roll = random_.below(100);
  if (roll < 22) return on_node(any(Role::builder), lasts);
  if (roll < 44) return on_node(any(Role::storage), lasts);
  if (roll < 56) return on_node(any(Role::control), lasts);
  if (roll < 68) return on_node(any(Role::frontend), lasts);
  if (roll < 86) return on_disk();
  if (roll < 96) return on_hall();
  const auto kind = static_cast<Glitch::Kind>(random_.below(raw(Glitch::Kind::id_jump) + 1));
  return glitch(hall_, any(Role::frontend).index, kind);
}

Fault FaultDraw::on_node(NodeId node, Duration lasts) {
  const unsigned roll = random_.below(100);
  const auto way = static_cast<Way>(random_.below(3));
  std::vector<NodeId> peers = nodes_;
  std::erase_if(peers, [&](NodeId peer) { return !dials(node, peer) && !dials(peer, node); });
  const NodeId peer = random_.pick(peers);

  if (roll < 20) return crash(hall_, node);
  if (roll < 30) return power_off(hall_, node);
  if (roll < 50) {
    Fault fault = pause(hall_, node);
    if (lasts <= hall_.config.detector.buffer / 2) fault.may_miss = {};
    return fault;
  }
  if (roll < 56) return slow_down(hall_, node);
  if (roll < 68) return isolate(hall_, node, way);
  if (roll < 82) {
    Fault fault = cut(hall_, node, {peer}, way);
    fault.may_miss = {};
    return fault;
  }
  if (roll < 88) {
    std::erase_if(peers, [&](NodeId other) { return other.role != peer.role; });
    return cut(hall_, node, peers, way);
  }
  if (roll < 94) {
    hall_.world.note("FAULT {} resets its link to {}", node_name(node), node_name(peer));
    hall_.network.reset(hall_.machine(node), hall_.machine(peer));
    return {};
  }
  return skew_clock(hall_, node, random_.between(-4s, 4s));
}

Fault FaultDraw::on_disk() {
  const unsigned node = any(Role::storage).index;
  switch (random_.below(hall_.config.hall.redundancy ? 6 : 3)) {
    case 0:
      return spoil_disk(hall_, node, Disk::Health::full);
    case 1:
      return spoil_disk(hall_, node, Disk::Health::failing);
    case 2:
      return slow_disk(hall_, node, random_.pick<Duration>({200ms, 1s, 10s}));
    case 3:
      return swap_disk(hall_, doomed_disk_, {});
    case 4:
      return swap_disk(hall_, doomed_disk_, old_image_);
    default:
      return damage_disk(hall_, doomed_disk_);
  }
}

Fault FaultDraw::on_hall() {
  const unsigned roll = random_.below(6);
  if (roll == 0) return on_all(hall_, Role::storage, pause);
  if (roll == 1) return on_all(hall_, Role::control, crash, 500ms);
  Fault fault = roll == 2 ? on_all(hall_, Role::builder, crash, 500ms)
                          : on_all(hall_, std::nullopt, power_off, 1s);
  fault.may_lose = true;
  return fault;
}

}  // namespace trainline::sim
