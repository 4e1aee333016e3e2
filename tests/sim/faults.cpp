#include "sim/faults.h"

#include <algorithm>

#include "sim/show.h"

namespace trainline::sim {
namespace {

// A front-end's trouble may cost its own module.
Fault at(NodeId node, Action heal) {
  Fault fault{std::move(heal)};
  if (node.role == Role::frontend && detector_of(node) == 0) fault.may_miss.insert(node.index);
  return fault;
}

Fault disabling(NodeId node, Action heal) {
  Fault fault = at(node, std::move(heal));
  if (node.role == Role::storage) fault.disables.insert(node.index);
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
  return disabling(node, [&hall, node] { hall.resume(node); });
}

Action with_jam(Hall& hall, Machine& machine, const Action& heal) {
  return [&hall, &machine, heal] {
    const auto byte_s = [&] { return to_seconds(machine.byte_time) * machine.slowness(); };
    const double before = byte_s();
    heal();
    if (byte_s() < before) hall.network.hasten(machine, byte_s() / before);
    machine.jammed_until = std::max(machine.sending_until, machine.receiving_until);
  };
}

Fault slow_down(Hall& hall, NodeId node) {
  Machine& machine = hall.machine(node);
  return at(node,
            with_jam(hall, machine, set(hall, machine.slow, true, machine.name + " is slow")));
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
  const Action heal = [change] { change(&Network::mend, "is mended"); };
  const bool has_all_builders =
      std::ranges::count(peers, Role::builder, &NodeId::role) == hall.config.hall.builders;
  return has_all_builders ? disabling(node, heal) : at(node, heal);
}

Fault isolate(Hall& hall, NodeId node, Way way) {
  std::vector<NodeId> peers = hall.config.nodes();
  std::erase(peers, node);
  peers.push_back(kClient);
  for (unsigned index = 0; index < hall.config.sources.size(); ++index) {
    if (program_node(index) != node) peers.push_back(program_node(index));
  }
  return cut(hall, node, peers, way);
}

Fault skew_clock(Hall& hall, NodeId node, Duration error) {
  return at(node,
            set(hall, hall.machine(node).clock_error, error,
                fmt::format("{}'s clock is off by {} s", node_name(node), to_seconds(error))));
}

Fault glitch(Hall& hall, unsigned module, Glitch::Kind kind) {
  return at(frontend_node(module), set(hall, hall.modules[module].glitch, std::optional(kind),
                                       fmt::format("module {} has glitch {}", module, raw(kind))));
}

Fault spoil_disk(Hall& hall, unsigned node, Disk::Health health) {
  return disabling(
      storage_node(node),
      set(hall, hall.disks[node].health, health,
          fmt::format("disk {} is {}", node, health == Disk::Health::full ? "full" : "failing")));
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

Fault lose_drive(Hall& hall, unsigned node, unsigned drive) {
  hall.disks[node].lose_drive(drive);
  return {[&hall, node, drive] { hall.disks[node].replace_drive(drive); }};
}

void forget_constants(Hall& hall) {
  for (const NodeId node : hall.config.nodes()) {
    if (node.role == Role::frontend || node.role == Role::builder) power_off(hall, node).heal();
  }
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

}  // namespace trainline::sim
