// Nodes are stopped and restarted on purpose under the beam, while others misbehave.

#include "sim/restarts.h"

#include "client/nodes/rolling_restart.h"
#include "sim/jungfrau.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Restarts : public Script {
 protected:
  static Plan with_storage(unsigned nodes, std::uint8_t losses = 1) {
    Plan plan = small_hall();
    plan.config.hall.storage = nodes;
    plan.config.hall.survive = Tolerance{losses, Domain::node};
    return plan;
  }

  // With frames from packets or from the clock, and singly or in blocks.
  void open_any(Plan plan) {
    DetectorConfig& detector = plan.config.detector;
    if (world.random.percent(50)) {
      plan.config.hall.block_trains = 8;
      plan.config.hall.trains_per_file = 64;
      detector.beat.period = 20ms;
    }
    if (world.random.percent(70)) {
      detector.source = DetectorConfig::Source::udp;
      if (world.random.percent(50)) detector.udp.train_id = UdpConfig::TrainIdType::frame_number;
      jungfrau.emplace(world, detector, Jungfrau::Options{});
      plan.source_for = [this](Process& frontend) { return jungfrau->source_for(frontend); };
    }
    hall = &open(plan);
    hall->wait(1s);
  }

  void stop_and_expect_all_complete(const trainline::Run& run) {
    hall->wait(1s);
    ASSERT_TRUE(hall->await(hall->client().stop(), kLimit));
    until([&] { return run.finished(); });
    if (jungfrau) jungfrau->is_on = false;
    EXPECT_GT(run.tally.complete, 10U);
    EXPECT_EQ(run.tally.complete, run.tally.total());
  }

  RestartReport roll(const std::vector<NodeId>& nodes) {
    const auto ask = [this](std::vector<NodeId> asked, const std::optional<Message>& order) {
      std::vector<NodeStatus> statuses;
      if (asked.empty()) asked = hall->config.nodes();
      for (const NodeId node : asked) statuses.push_back(status_of(node, order));
      return statuses;
    };
    return restart_in_turn(hall->config, nodes,
                           {.ask = ask,
                            .wait =
                                [this](Duration time) {
                                  hall->wait(time);
                                  if (world.failed()) throw std::runtime_error(world.failure());
                                },
                            .now = [this] { return Instant{world.now()}; },
                            .tell = [this](const std::string& it) { world.note("{}", it); }});
  }
  RestartReport roll() { return roll(hall->config.nodes()); }

  // The run is sealed, and no repair is under way.
  const trainline::Run& store_a_run(Plan plan) {
    hall = &open(std::move(plan));
    const auto& run = start(60);
    rest();
    return run;
  }
  static std::size_t ranges_on(const trainline::Run& run, NodeId node) {
    return std::ranges::count_if(
        run.placements, [&](const auto& it) { return it.second.nodes.contains(node.index); });
  }
  static std::uint64_t moves_of(const trainline::Run& run) {
    std::uint64_t moves = 0;
    for (const auto& [index, placement] : run.placements) moves += placement.version;
    return moves;
  }

  Hall* hall = nullptr;
  std::optional<Jungfrau> jungfrau;

 private:
  NodeStatus status_of(NodeId node, const std::optional<Message>& order) {
    Process* process = hall->machine(node).process;
    if (process == nullptr || !process->running()) {
      return {node, NodeState::down, nlohmann::json::object()};
    }
    Process::acting = process;
    if (order) process->node().on_message(kClient, *order, {});
    NodeStatus status{node, NodeState::starting, hall->status(node)};
    status.fields["time"] = 0;
    if (status.says("ready")) status.state = NodeState::up;
    if (status.says("stalled")) status.state = NodeState::stalled;
    return status;
  }
};

TEST_P(Restarts, EveryNodeRestartsUnderBeamAndNoSealedRangeMoves) {
  open_any(with_storage(4));
  const auto& old = start(40);
  until([&] { return old.finished(); });
  const std::uint64_t moves = moves_of(old);
  const auto& run = start(StartRequest{});
  EXPECT_EQ(roll().restarted, hall->config.nodes());
  stop_and_expect_all_complete(run);
  EXPECT_EQ(moves_of(old), moves);
  rest();
}

TEST_P(Restarts, TheyGoOnWhileAStorageNodeDiesForGood) {
  open_any(with_storage(5));
  const auto& run = start(StartRequest{});
  const NodeId victim = storage_node(world.random.below(5));
  bool is_dead = false;
  const Action kill = [&] {
    // Not in its own restart, which would rightly stop the others'.
    if (!hall->is_up(victim) || hall->status(victim).value("leaving", false) ||
        !hall->status(victim).value("ready", false)) {
      return;
    }
    is_dead = true;
    hall->power_off(victim);
  };
  for (Duration at = world.random.between(0s, 8s), last = at + 2s; at < last; at += 500ms) {
    world.after(at, kill);
  }
  const RestartReport report = roll();
  EXPECT_THAT(report.left, IsEmpty()) << report.stopped_because;
  EXPECT_GE(report.restarted.size(), hall->config.nodes().size() - 1);
  hall->wait(10s);
  EXPECT_TRUE(is_dead);
  stop_and_expect_all_complete(run);
  EXPECT_TRUE(reads_back(run));
}

TEST_P(Restarts, TheyCostNothingBesideAPassingFault) {
  open_any(with_storage(4));
  const auto& run = start(StartRequest{});
  const NodeId victim = world.random.pick({storage_node(1), builder_node(1), control_node(0)});
  const auto strike = world.random.pick({crash, power_off, pause});
  const Duration at = world.random.between(0s, 10s);
  const Duration lasts = world.random.between(0s, 15s);
  world.after(at, [=, this] { world.after(lasts, strike(*hall, victim).heal); });
  const RestartReport report = roll();
  EXPECT_THAT(report.left, IsEmpty()) << report.stopped_because;
  hall->wait(25s);
  stop_and_expect_all_complete(run);
  rest();
}

TEST_P(Restarts, TheyStopIfTooFewStorageNodesAreLeft) {
  hall = &open();
  const auto& run = start(StartRequest{});
  hall->power_off(storage_node(2));
  const RestartReport report = roll({builder_node(0), storage_node(0), storage_node(1)});
  EXPECT_THAT(report.restarted, ElementsAre(builder_node(0)));
  EXPECT_THAT(report.left, ElementsAre(storage_node(0), storage_node(1)));
  EXPECT_THAT(report.stopped_because, HasSubstr("too few other storage nodes"));
  stop_and_expect_all_complete(run);
}

TEST_P(Restarts, TheyStopRatherThanTakeTheControlNodesMajority) {
  hall = &open();
  hall->power_off(control_node(2));
  EXPECT_THAT(roll({control_node(0)}).stopped_because, HasSubstr("no majority"));
}

TEST_P(Restarts, AStorageNodeWaitsUntilADeadOnesShareIsRebuilt) {
  const auto& run = store_a_run(with_storage(4));
  hall->power_off(storage_node(3));
  EXPECT_THAT(roll({storage_node(0)}).restarted, ElementsAre(storage_node(0)));
  EXPECT_EQ(ranges_on(run, storage_node(3)), 0U);
}

TEST_P(Restarts, AFrontEndCallsItsRestartOffWhileNoTrainIsSaved) {
  Plan plan = with_storage(3);
  plan.config.recovery.patience = 200s;
  hall = &open(plan);
  start(StartRequest{});
  hall->wait(1s);
  const Process* process = hall->machine(frontend_node(0)).process;
  on_all(*hall, Role::builder, pause);
  EXPECT_THAT(roll({frontend_node(0)}).stopped_because, HasSubstr("saved"));
  EXPECT_EQ(hall->machine(frontend_node(0)).process, process);
}

TEST_P(Restarts, ANodeThatIsStoppedAndSoonStartedCostsNothing) {
  open_any(with_storage(4));
  const auto& run = start(StartRequest{});
  for (const NodeId node : hall->config.nodes()) {
    hall->wait(world.random.between(1500ms, 2s));
    suffer(stop_on_purpose(*hall, node), world.random.between(0s, 700ms));
  }
  stop_and_expect_all_complete(run);
  rest();
}

TEST_P(Restarts, AShareWaitsForItsNodeThoughEachControlNodeRestarts) {
  const auto& run = store_a_run(with_storage(4));
  const std::uint64_t moves = moves_of(run);
  const Fault reboot = stop_on_purpose(*hall, storage_node(3));
  for (const NodeId node : all(Role::control)) {
    suffer(crash(*hall, node), 1s);
    hall->wait(15s);
  }
  EXPECT_THAT(warnings(Role::control), HasSubstr("storage-3 was stopped on purpose"));
  const auto& meanwhile = start(20);
  until([&] { return meanwhile.finished(); });
  reboot.heal();
  rest();
  EXPECT_EQ(moves_of(run), moves);

  hall->crash(storage_node(3));
  hall->wait(30s);
  EXPECT_EQ(ranges_on(run, storage_node(3)), 0U);
}

TEST_P(Restarts, AShareIsRebuiltOnceItsNodeIsOverdue) {
  Plan plan = with_storage(4);
  plan.config.recovery.return_within = 40s;
  const auto& run = store_a_run(plan);
  stop_on_purpose(*hall, storage_node(3));
  hall->wait(38s);
  EXPECT_EQ(ranges_on(run, storage_node(3)), run.placements.size());
  hall->wait(20s);
  EXPECT_EQ(ranges_on(run, storage_node(3)), 0U);
}

TEST_P(Restarts, AShareIsRebuiltAsSoonAsAnotherNodeDies) {
  const auto& run = store_a_run(with_storage(6, 2));
  stop_on_purpose(*hall, storage_node(3));
  hall->wait(30s);
  hall->power_off(storage_node(0));
  hall->wait(7s);
  EXPECT_LT(ranges_on(run, storage_node(3)), run.placements.size());
  hall->wait(20s);
  hall->power_off(storage_node(1));
  hall->power_off(storage_node(2));
  EXPECT_TRUE(reads_back(run));
}

TEST_P(Restarts, ADeadNodesShareWaitsForTheNodeThatIsNeededToRebuildIt) {
  const auto& run = store_a_run(with_storage(5));
  const Fault reboot = stop_on_purpose(*hall, storage_node(3));
  hall->power_off(storage_node(0));
  hall->wait(90s);
  EXPECT_EQ(ranges_on(run, storage_node(3)), run.placements.size());
  reboot.heal();
  until([&] { return ranges_on(run, storage_node(0)) == 0; });
  EXPECT_EQ(ranges_on(run, storage_node(3)), run.placements.size());
  EXPECT_TRUE(reads_back(run));
}

INSTANTIATE_TEST_SUITE_P(Sim, Restarts, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
