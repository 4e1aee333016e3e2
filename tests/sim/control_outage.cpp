#include "sim/control_outage.h"

#include <algorithm>

#include "sim/faults.h"
#include "sim/show.h"

namespace trainline::sim {
namespace {

constexpr Duration kLimit = 180s;
// A builder that has restarted has to fetch the constants before the next node may go.
constexpr Duration kBetweenRestarts = 2s;

// Trains that were triggered in this time may lack the module.
struct Gap {
  unsigned module = 0;
  WallTime from;
  WallTime until;
};

std::vector<NodeId> running(Hall& hall, Role role) {
  std::vector<NodeId> nodes = hall.config.nodes();
  std::erase_if(nodes, [&](NodeId node) { return node.role != role || !hall.is_up(node); });
  return nodes;
}

// One node, or every front-end or builder. A hall of many builders may have slow ones, which hold
// the only copies of some trains, so these do not all die together.
std::vector<NodeId> draw_victims(Hall& hall) {
  Random& random = hall.world.random;
  const Role role = random.pick({Role::frontend, Role::builder, Role::storage});
  const std::vector<NodeId> nodes = running(hall, role);
  const bool may_all_die = role == Role::frontend || (role == Role::builder && nodes.size() < 5);
  return may_all_die && random.percent(40) ? nodes : std::vector{random.pick(nodes)};
}

void restart(Hall& hall, const std::vector<NodeId>& nodes, std::vector<Gap>& gaps) {
  World& world = hall.world;
  const WallTime crashed = world.wall();
  for (const NodeId node : nodes) hall.crash(node);
  hall.wait(world.random.between(0ms, 300ms));
  for (const NodeId node : nodes) {
    hall.start(node);
    if (node.role != Role::frontend) continue;
    gaps.push_back(
        {node.index, crashed - hall.config.detector.buffer, world.wall() + kRejoinWithin});
  }
}

// It wakes with fragments of trains that the others have let go, and whose verdicts still wait.
void pause_a_frontend(Hall& hall, std::vector<Gap>& gaps) {
  World& world = hall.world;
  const NodeId node = world.random.pick(running(hall, Role::frontend));
  const Duration buffer = hall.config.detector.buffer;
  const WallTime paused = world.wall();
  hall.pause(node);
  hall.wait(world.random.between(0s, 2 * buffer));
  hall.resume(node);
  gaps.push_back({node.index, paused - buffer, world.wall() + kRejoinWithin});
}

void check_cost(Hall& hall, const Run& run, const std::vector<Gap>& gaps) {
  if (run.end_cause == EndCause::hall_down) hall.world.fail("restarts interrupted the run");
  for (const auto& [key, train] : hall.checker.trains()) {
    if (key.run != run.id) continue;
    for (const LedgerRow& row : train.rows) {
      const WallTime trigger = run.settings.beat.trigger_of(row.train);
      ModuleSet missing = ModuleSet::first(run.settings.shape.modules) - row.present();
      for (const Gap& gap : gaps) {
        if (gap.from <= trigger && trigger <= gap.until) missing.erase(gap.module);
      }
      if (missing.empty()) continue;
      hall.world.fail("a node did not rejoin without the control nodes: {} is {}: {}",
                      show(TrainKey{run.id, row.train}), outcome_name(row.outcome),
                      explain(row.reason));
    }
  }
}

}  // namespace

void record_without_control(Hall& hall, bool may_lose) {
  World& world = hall.world;
  Random& random = world.random;
  hall.outwait_slow_disks();
  hall.wait(1s);
  hall.await_rest(kLimit);
  const unsigned restarts = random.between(1, 3);
  const auto trains =
      static_cast<unsigned>((restarts + 1) * kBetweenRestarts / hall.config.detector.beat.period);
  const Role role = random.pick({Role::frontend, Role::builder, Role::storage});
  const NodeId deaf = random.pick(running(hall, role));
  const Fault deafness =
      random.percent(30) ? cut(hall, deaf, running(hall, Role::control), Way::in) : Fault{};
  const auto reply = hall.await(hall.client().start({.trains = trains}), kLimit);
  if (!reply || reply->result != Reply::Result::done) return deafness.heal();
  const RunId id = reply->run;

  hall.wait(random.between(50ms, 1s));  // Nobody can record a run that no node has heard of.
  const Fault outage = on_all(hall, Role::control, random.percent(70) ? crash : pause);
  hall.wait(random.between(20ms, 500ms));
  std::vector<Gap> gaps;
  for (unsigned left = restarts; left > 0; --left) {
    random.percent(20) ? pause_a_frontend(hall, gaps) : restart(hall, draw_victims(hall), gaps);
    hall.wait(kBetweenRestarts);
  }
  hall.wait(random.between(0s, 4s));
  outage.heal();
  deafness.heal();
  if (!hall.await([&] { return hall.catalog().find(id)->all_decided(); }, kLimit)) {
    return world.fail("run {} does not end after the control nodes' outage", raw(id));
  }
  if (!may_lose) check_cost(hall, *hall.catalog().find(id), gaps);
}

}  // namespace trainline::sim
