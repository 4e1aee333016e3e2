#include "sim/control_loss.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace trainline::sim {
namespace {

constexpr Duration kTestifiesWithin = 200ms;  // Of a node's start.

std::uint64_t changes_known_to(Hall& hall, NodeId node) {
  if (hall.is_up(node)) return hall.status(node).value("catalog_changes", 0ULL);
  return catalog_in(node.role == Role::control ? hall.control_disks[node.index].records
                                               : hall.disks[node.index].image().catalog)
      .changes();
}

bool is_witness(NodeId node) { return node.role == Role::control || node.role == Role::storage; }

template <Role role>
Fault cut_from(Hall& hall, NodeId node) {
  std::vector<NodeId> peers = hall.config.nodes();
  std::erase_if(peers, [](NodeId peer) { return peer.role != role; });
  return cut(hall, node, peers, Way::both);
}

}  // namespace

ControlBackup back_up_control(const Hall& hall) {
  ControlBackup backup{hall.log.image()};
  for (const ControlDisk& disk : hall.control_disks) backup.copies.push_back(disk.records);
  return backup;
}

Fault lose_control_disks(Hall& hall, const ControlLoss& loss, const ControlBackup& backup) {
  std::vector<NodeId> nodes = hall.config.nodes();
  std::erase_if(nodes, [&](NodeId node) { return !hall.is_up(node); });
  std::vector<NodeId> stopped = nodes;
  std::erase_if(stopped, [&](NodeId node) {
    return !loss.power_cut && !(node.role == Role::control && loss.nodes.contains(node.index));
  });
  for (const NodeId node : stopped) hall.power_off(node);
  if (loss.late) hall.power_off(*loss.late);
  std::erase(stopped, loss.late);

  for (const unsigned node : loss.nodes.members()) {
    hall.world.note("FAULT control-{} gets {} disk", node,
                    backup.copies.empty() ? "an empty" : "an old");
    hall.control_disks[node].records =
        backup.copies.empty() ? std::vector<std::string>() : backup.copies[node];
  }
  std::map<NodeId, std::uint64_t> starting;
  if (loss.log_goes_back) {
    Checker& checker = hall.checker;
    checker.known_changes = checker.known_to_starting_nodes = 0;
    for (const NodeId node : nodes) {
      // A control node that starts after the catalog is served is a late witness as well.
      const bool is_heard = node != loss.late && (node.role == Role::storage || hall.is_up(node));
      if (!is_witness(node) || !is_heard) continue;
      const std::uint64_t changes = changes_known_to(hall, node);
      if (!hall.is_up(node)) starting[node] = changes;
      std::uint64_t& known =
          hall.is_up(node) ? checker.known_changes : checker.known_to_starting_nodes;
      known = std::max(known, changes);
    }
    hall.world.note("FAULT the log goes back to entry {}", backup.log.entries.size());
    hall.log.roll_back(backup.log);
  }

  Fault fault{.heals_within = 1s};
  fault.may_lose = true;
  fault.heal = [&hall, stopped, starting] {
    for (const NodeId node : stopped) {
      const Duration delay = hall.world.random.between(0s, 1s);
      hall.world.after(delay, [&hall, node] { hall.start(node); });
      if (!starting.contains(node)) continue;
      hall.world.after(delay + kTestifiesWithin, [&hall, changes = starting.at(node)] {
        hall.checker.known_changes = std::max(hall.checker.known_changes, changes);
      });
    }
  };
  return fault;
}

Fault cut_from_control(Hall& hall, StorageSet nodes) {
  std::vector<Action> heals;
  for (const unsigned node : nodes.members()) {
    heals.push_back(cut_from<Role::control>(hall, storage_node(node)).heal);
  }
  return {.heal = [heals] { std::ranges::for_each(heals, &Action::operator()); }};
}

void lose_control_behind_a_cut(Hall& hall, const Action& change) {
  Random& random = hall.world.random;
  const unsigned last = random.below(hall.disks.size());
  const StorageSet hearing = random.percent(70) ? StorageSet::only(last) : StorageSet{};
  const Fault deaf = cut_from_control(hall, hall.storage_up() - hearing);
  hall.wait(random.between(0s, 2s));
  change();
  hall.wait(random.between(0s, 4s));
  const IndexSet controls = IndexSet::first(hall.config.hall.control);
  const Fault outage = lose_control_disks(
      hall, {.nodes = controls, .power_cut = true, .late = storage_node(last)}, {});
  deaf.heal();
  outage.heal();
  hall.wait(outage.heals_within + random.between(0s, 10s));
  hall.start(storage_node(last));
}

Fault draw_unsettling_fault(Hall& hall) {
  Random& random = hall.world.random;
  const auto any = [&](Role role) { return NodeId{role, random.below(hall.config.count(role))}; };
  switch (random.below(7)) {
    case 0:
      return glitch(hall, any(Role::frontend).index, Glitch::Kind::short_train);
    case 1:
      return cut_from<Role::builder>(hall, any(Role::frontend));
    case 2:
      return cut(hall, any(Role::frontend), {any(Role::builder)}, Way::both);
    case 3:
      return cut(hall, any(Role::builder), {any(Role::storage)}, Way::both);
    case 4:
      return isolate(hall, any(Role::builder), Way::both);
    case 5:
      return cut_from<Role::control>(hall, any(Role::storage));
    default:
      return on_all(hall, Role::storage, cut_from<Role::control>);
  }
}

void suffer_control_loss(Hall& hall, const std::vector<ControlBackup>& backups) {
  Random& random = hall.world.random;
  const unsigned controls = hall.config.hall.control;
  const StorageSet storage = hall.storage_up();

  ControlLoss loss{.power_cut = random.percent(50)};
  for (const unsigned count = random.between(1, controls); loss.nodes.size() < count;) {
    loss.nodes.insert(random.below(controls));
  }
  // Even one old disk can win an election, together with a member that had fallen behind.
  loss.log_goes_back = 2 * loss.nodes.size() > controls || random.percent(50);
  if (random.percent(20) && controls > 1) loss.late = control_node(random.below(controls));
  if (random.percent(25) && storage.size() > 1) {
    loss.late = storage_node(random.pick(storage.members()));
  }

  const Fault fault =
      lose_control_disks(hall, loss, random.percent(35) ? ControlBackup{} : random.pick(backups));
  hall.wait(random.between(0s, random.pick<Duration>({100ms, 1s, 8s})));
  fault.heal();
  hall.wait(fault.heals_within);
  if (loss.late) {
    hall.wait(random.between(0s, 15s));
    hall.start(*loss.late);
  }
}

}  // namespace trainline::sim
