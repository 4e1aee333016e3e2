// The hall says where its trains' time goes, and names what holds them up.

#include "catalog/phase_names.h"
#include "catalog/phase_sums.h"
#include "sim/limps.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

using testing::AnyOf;
using testing::HasSubstr;
using testing::IsEmpty;
using enum TrainPhase;

constexpr unsigned kTrains = 100;

class Delays : public Script {
 protected:
  // A train needs `intake` to enter a builder.
  void open_hall(Duration intake = 20ms, unsigned builders = 4) {
    Plan plan = small_hall();
    plan.config.detector.shape = {.modules = 4, .frames = 4, .rows = 16, .cols = 32};
    const std::uint64_t train_bytes = plan.config.detector.shape.train_bytes();
    plan.config.detector.buffer = std::max<Duration>(4s, 4 * intake);
    plan.config.hall.builders = builders;
    plan.config.hall.storage = 4;
    plan.config.hall.trains_per_file = 64;
    plan.config.hall.builder_memory_bytes = 100 * train_bytes;
    plan.config.hall.storage_memory_bytes = 100 * train_bytes;
    plan.config.network.port_queue_bytes = 2048;
    plan.network.latency = 100us;
    plan.job_time = 200us;
    hall = &open(plan);
    const auto& sample = start(2);
    rest();
    piece_bytes_ = static_cast<double>(sample.stored_bytes) / 2 / 4;
    for (const NodeId node : all(Role::builder))
      hall->machine(node).byte_time = per_piece(intake / 4);
  }
  [[nodiscard]] Duration per_piece(Duration time) const {
    return from_seconds(to_seconds(time) / piece_bytes_);
  }
  Fault narrow(const std::vector<NodeId>& nodes, Duration piece_time) {
    for (const NodeId node : nodes) hall->machine(node).byte_time = per_piece(piece_time);
    return {[this, nodes] {
      for (const NodeId node : nodes) hall->machine(node).byte_time = {};
    }};
  }

  // Gives what the run says 5 s into the fault. The run must say the same once it has finished.
  Delay named_for(const std::function<Fault()>& begin) {
    const auto& run = start(kTrains);
    until_trigger(run.first + 15);
    const Fault fault = begin();
    hall->wait(5s);
    const std::vector<Delay> delays = run.phases.delays;
    status = warnings(Role::control);
    fault.heal();
    rest();
    if (delays.empty()) throw std::runtime_error("nothing was named");
    for (const Delay& delay : run.phases.delays) {
      EXPECT_EQ(delay.node.role, delays[0].node.role) << present_text(delay);
      EXPECT_EQ(delay.cause, delays[0].cause) << present_text(delay);
      EXPECT_TRUE(delay.is_shared || delays[0].is_shared || delay.node == delays[0].node)
          << present_text(delay);
    }
    EXPECT_FALSE(run.phases.delays.empty());
    EXPECT_THAT(status, HasSubstr(role_name(delays[0].node.role)));
    return delays[0];
  }

  Hall* hall = nullptr;
  std::string status;

 private:
  double piece_bytes_ = 0;
};

TEST_P(Delays, TheFiguresAreThoseOfTheLedger) {
  open_hall();
  hall->machine(storage_node(2)).disk_delay = 30ms;
  const auto& run = start(kTrains);
  until([&] { return run.all_decided(); });
  hall->machine(storage_node(2)).disk_delay = {};
  std::vector<Duration> times;
  for (TrainId train = run.first; train <= run.last.value(); ++train) {
    times.push_back(verdict(run, train).decided_at - run.settings.beat.trigger_of(train));
  }
  std::ranges::sort(times);
  const auto figures = [&](TrainPhase phase) {
    return figures_of(run.phases.records.at(raw(phase)));
  };
  EXPECT_EQ(figures(saved).trains, kTrains);
  EXPECT_EQ(figures(saved).max, times.back());
  EXPECT_NEAR(to_seconds(figures(saved).p50) / to_seconds(times[49]), 1, 0.032);
  EXPECT_NEAR(to_seconds(figures(saved).p99) / to_seconds(times[98]), 1, 0.032);
  EXPECT_NEAR(to_seconds(figures(transfer).p50), 0.020, 0.010);
  EXPECT_GT(figures(storage).p50, 25ms);
  EXPECT_EQ(figures(storage).slowest, storage_node(2));
  rest();
}

TEST_P(Delays, AHealthyHallIsNotWarnedOf) {
  open_hall();
  const Duration length = GetParam() == 0 ? 600s : 30s;
  const auto& run = start(length / hall->config.detector.beat.period);
  hall->wait(length);
  rest();
  EXPECT_THAT(run.phases.delays, IsEmpty());
}

TEST_P(Delays, TrainsThatNeedSecondsToEnterABuilderAreNotLate) {
  open_hall(1s, 32);
  // A builder that has measured its link before the cap would take several trains at once.
  suffer(on_all(*hall, Role::builder, crash), 0s);
  rest();
  const auto& run = start(100);
  rest();
  EXPECT_GT(figures_of(run.phases.records.at(raw(saved))).p50, 1500ms);
  for (const Delay& delay : run.phases.delays) ADD_FAILURE() << present_text(delay);
}

TEST_P(Delays, AFrontEndsSlowLinkIsNamed) {
  open_hall();
  const NodeId slow = frontend_node(GetParam() % 4);
  const Delay delay = named_for([&] { return narrow({slow}, 300ms); });
  EXPECT_EQ(delay.phase, transfer);
  EXPECT_EQ(delay.node, slow);
  EXPECT_EQ(delay.cause, DelayCause::link);
  EXPECT_TRUE(delay.is_late && !delay.is_shared);
}

TEST_P(Delays, SlowStorageLinksAreNamed) {
  open_hall();
  const Delay delay = named_for([&] { return narrow(all(Role::storage), 200ms); });
  EXPECT_EQ(delay.phase, storage);
  EXPECT_EQ(delay.node.role, Role::storage);
  EXPECT_EQ(delay.cause, DelayCause::link);
  EXPECT_TRUE(delay.is_shared && delay.falls_behind);
}

TEST_P(Delays, ASlowDiskIsNamed) {
  open_hall();
  const Delay delay = named_for([&] { return narrow_disk(*hall, 1, per_piece(300ms)); });
  EXPECT_EQ(delay.phase, storage);
  EXPECT_EQ(delay.node, storage_node(1));
  EXPECT_EQ(delay.cause, DelayCause::disk);
}

TEST_P(Delays, ASlowStorageNodeThatHasGoneIsNoLongerCalledSlow) {
  open_hall();
  const NodeId node = storage_node(GetParam() % 4);
  const auto& run = start(3 * kTrains);
  until_trigger(run.first + 15);
  const Fault limp = narrow({node}, 300ms);
  until([&] { return warnings(Role::control).find("cannot take its share") != std::string::npos; });
  const Fault loss = power_off(*hall, node);
  const WallTime gone = world.wall();
  until_trigger(run.last.value());
  EXPECT_THAT(warnings(Role::control), testing::Not(HasSubstr("slow link")));
  EXPECT_FALSE(run.phases.delays.empty());
  for (const Delay& delay : run.phases.delays) {
    EXPECT_LT(delay.until - gone, 10s) << present_text(delay);
  }
  limp.heal();
  loss.heal();
  rest();
}

TEST_P(Delays, APausingBuilderOrFrontEndIsNamed) {
  open_hall();
  for (const NodeId node : {builder_node(GetParam() % 4), frontend_node(GetParam() % 4)}) {
    for (const Duration length : {400ms, 1500ms}) {
      const Delay delay = named_for([&] {
        return recurring(
            *hall, [this, node] { return pause(*hall, node); }, length, 200ms);
      });
      EXPECT_EQ(delay.node, node);
      EXPECT_EQ(delay.cause, DelayCause::pauses);
      if (node.role == Role::frontend) {
        EXPECT_THAT(delay.phase, AnyOf(offer, transfer));
      }
    }
  }
}

TEST_P(Delays, APausingStorageNodeIsNotCalledASlowLink) {
  open_hall();
  const Delay delay = named_for([&] {
    return recurring(
        *hall, [this] { return pause(*hall, storage_node(1)); }, 600ms, 300ms);
  });
  EXPECT_EQ(delay.node, storage_node(1));
  EXPECT_EQ(delay.cause, DelayCause::pauses);
}

TEST_P(Delays, OnePauseIsNotedWhenItHappenedAndInNoLaterRun) {
  open_hall();
  for (const NodeId node : {builder_node(GetParam() % 4), frontend_node(1), storage_node(1)}) {
    const auto& run = start(node.role == Role::builder ? 70 : 40);
    until_trigger(run.first + 20);
    const WallTime began = world.wall();
    suffer(pause(*hall, node), 2200ms);
    until([&] { return world.wall() > run.settings.beat.trigger_of(run.last.value()); });
    const auto& next = start(40);
    rest();
    for (const Delay& delay : next.phases.delays) ADD_FAILURE() << present_text(delay);
    if (node.role != Role::builder) continue;
    ASSERT_EQ(run.phases.delays.size(), 1U);
    const Delay& delay = run.phases.delays.front();
    EXPECT_LT(abs(delay.from - began), 1500ms);
    EXPECT_LT(delay.until - began, 4s);
    EXPECT_EQ(delay.longest, figures_of(run.phases.records.at(raw(saved))).max);
  }
}

TEST_P(Delays, ADeadBuilderIsNotBlamedForSilentStorage) {
  open_hall();
  const auto& run = start(kTrains);
  until_trigger(run.first + 15);
  const Fault fault = on_all(*hall, Role::storage, pause);
  hall->wait(2s);
  const Fault death = crash(*hall, builder_node(0));
  hall->wait(3s);
  EXPECT_THAT(warnings(Role::control), HasSubstr("other storage nodes are silent"));
  fault.heal();
  death.heal();
  rest();
}

TEST_P(Delays, TrainsThatNoBuilderTakesAreLateToo) {
  open_hall();
  const auto& run = start(kTrains);
  until_trigger(run.first + 15);
  const Fault fault = on_all(*hall, Role::builder, pause);
  hall->wait(4s);
  EXPECT_THAT(warnings(Role::control), HasSubstr("other builder nodes are silent"));
  fault.heal();
  rest();
}

TEST_P(Delays, AShortCpuIsNamed) {
  open_hall();
  const auto delay_builders = [this](Duration time) {
    for (const NodeId node : all(Role::builder)) hall->machine(node).compute_delay = time;
  };
  const Delay delay = named_for([&] {
    delay_builders(500ms);
    return Fault{[&] { delay_builders({}); }};
  });
  EXPECT_EQ(delay.node.role, Role::builder);
  EXPECT_EQ(delay.cause, DelayCause::cpu);
  EXPECT_THAT(status, testing::Not(HasSubstr("slow")));
}

TEST_P(Delays, AShortCpuIsNamedBeforeTrainsAreLate) {
  open_hall();
  const auto& run = start(kTrains);
  until_trigger(run.first + 15);
  for (const NodeId node : all(Role::frontend)) hall->machine(node).compute_delay = 95ms;
  hall->wait(3500ms);
  const std::vector<Delay> delays = run.phases.delays;
  for (const NodeId node : all(Role::frontend)) hall->machine(node).compute_delay = {};
  rest();
  ASSERT_FALSE(delays.empty());
  EXPECT_EQ(delays[0].node.role, Role::frontend);
  EXPECT_EQ(delays[0].cause, DelayCause::cpu);
  EXPECT_FALSE(delays[0].is_late);
}

TEST_P(Delays, OneStarvedSecondIsNoDelay) {
  open_hall();
  const auto& run = start(kTrains);
  until_trigger(run.first + 15 + 2 * GetParam());
  hall->machine(frontend_node(1)).compute_delay = 95ms;
  hall->wait(1s);
  hall->machine(frontend_node(1)).compute_delay = {};
  rest();
  for (const Delay& delay : run.phases.delays) ADD_FAILURE() << present_text(delay);
}

TEST_P(Delays, OverloadedDisksWasteLittle) {
  open_hall();
  std::vector<Fault> faults;
  for (unsigned node = 0; node < 4; ++node) {
    faults.push_back(narrow_disk(*hall, node, per_piece(150ms)));
  }
  const auto& run = start(kTrains);
  const Duration began = world.now();
  hall->wait(10s);
  EXPECT_GT(hall->status(storage_node(1))["write_backlog_s"], 2);
  until([&] { return run.all_decided(); });
  const Duration took = world.now() - began;
  for (const Fault& fault : faults) fault.heal();
  rest();
  EXPECT_EQ(run.tally.complete, kTrains);
  EXPECT_LT(took, 32s);  // With their parity, the pieces need 25 s of each disk.
}

INSTANTIATE_TEST_SUITE_P(Sim, Delays, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
