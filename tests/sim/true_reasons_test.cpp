// Moments at which a node has little to go by. `Causes` judges each reason that is given.

#include "sim/script.h"

namespace trainline::sim {
namespace {

class TrueReasons : public Script {
 protected:
  static Plan with_buffer(Duration period, Duration buffer, unsigned builders) {
    Plan plan = small_hall();
    plan.config.detector.beat.period = period;
    plan.config.detector.buffer = buffer;
    plan.config.hall.builders = builders;
    return plan;
  }

  static void slow_builders(Hall& hall, Duration delay) {
    for (unsigned index = 0; index < hall.config.hall.builders; ++index) {
      hall.machine(builder_node(index)).compute_delay = delay;
    }
  }

  // Builders with room for one train take most of a second over each.
  static Plan easily_overloaded() {
    Plan plan = with_buffer(50ms, 500ms, 2);
    plan.config.hall.storage = 2;
    plan.config.hall.builder_memory_bytes = 1;
    return plan;
  }

  Hall& open_with_one_module_and_builder() {
    Plan plan = with_buffer(100ms, 2s, 1);
    plan.config.detector.shape.modules = 1;
    return open(plan);
  }

  // The whole hall loses its power, and all other roles come back.
  static void restart_without(Hall& hall, std::initializer_list<Role> late) {
    for (const NodeId node : hall.config.nodes()) hall.power_off(node);
    hall.wait(1s);
    for (const NodeId node : hall.config.nodes()) {
      if (std::ranges::count(late, node.role) == 0) hall.start(node);
    }
  }

  // Two front-ends come back at once, the only builder with `late`, and the third 5 s after that.
  const trainline::Run& restart_with_a_frontend_away(Role late, Duration delay) {
    Hall& hall = open(with_buffer(100ms, 2s, 1));
    const auto& run = start(150);
    until_trigger(run.first + 10);
    restart_without(hall, {late, Role::builder, Role::frontend});
    for (const unsigned module : {0, 1}) hall.start(frontend_node(module));
    start_after(hall, delay, late);
    hall.start(builder_node(0));
    start_after(hall, 5s, Role::frontend);
    rest();
    return run;
  }

  void start_after(Hall& hall, Duration time, Role role) {
    hall.wait(time);
    for (const NodeId node : all(role)) hall.start(node);
  }
};

// At each moment of a period, in each direction.
TEST_P(TrueReasons, AFrontendWithTwoSlotsThatIsCutOffNeverCallsItOverload) {
  Hall& hall = open(with_buffer(200ms, 500ms, 2));
  for (const Way way : {Way::out, Way::in, Way::both}) {
    for (Duration phase = 1ms; phase < 200ms; phase += 33ms) {
      const auto& run = start(12);
      until_trigger(run.first + 2);
      hall.wait(phase);
      suffer(isolate(hall, frontend_node(0), way), 900ms);
      rest();
      EXPECT_FALSE(run.by_reason.contains(Reason::overload));
      hall.wait(3s);
    }
  }
}

// The buffer overflows before it can be sure of the cut, or just after that has ended.
TEST_P(TrueReasons, AFrontendThatPausesWhileItIsCutOffBlamesNeitherLoadNorABuilder) {
  Plan plan = with_buffer(100ms, 2s, 2);
  plan.config.detector.shape.modules = 1;
  Hall& hall = open(plan);
  for (const auto& [before, after] : {std::pair{50ms, 1100ms}, {300ms, 1100ms}, {1100ms, 0ms}}) {
    const auto& run = start(100);
    until_trigger(run.first + 2);
    const Fault apart = cut(hall, frontend_node(0), all(Role::builder), Way::both);
    hall.wait(before);
    suffer(pause(hall, frontend_node(0)), 1500ms);
    suffer(apart, after);
    rest();
    EXPECT_GT(run.tally.lost, 0);
    EXPECT_FALSE(run.by_reason.contains(Reason::builder_died)) << before.count();
    EXPECT_FALSE(run.by_reason.contains(Reason::overload)) << before.count();
    hall.wait(3s);
  }
}

TEST_P(TrueReasons, AWokenFrontendDoesNotCallAllBuildersUnreachableForOneThatIs) {
  Hall& hall = open(with_buffer(100ms, 2s, 2));
  for (unsigned builder = 0; builder < 2; ++builder) {
    const auto& run = start(60);
    until_trigger(run.first + 4);
    const Fault away = pause(hall, builder_node(builder));
    hall.wait(230ms);
    suffer(pause(hall, frontend_node(0)), 2s);
    suffer(away, 4s);
    rest();
    EXPECT_FALSE(run.by_reason.contains(Reason::builders_unreachable));
  }
}

// Storage pauses, so that each train is in two builders when the front-end stops hearing them.
TEST_P(TrueReasons, AFrontendThatIsDeafForAMomentBlamesNoBuilder) {
  Hall& hall = open(with_buffer(200ms, 500ms, 4));
  for (Duration phase = 0ms; phase < 200ms; phase += 20ms) {
    const auto& run = start(10);
    until_trigger(run.first + 2);
    const Fault stall = on_all(hall, Role::storage, pause);
    hall.wait(300ms + phase);
    suffer(isolate(hall, frontend_node(0), Way::in), 330ms);
    suffer(stall, 500ms);
    rest();
    EXPECT_FALSE(run.by_reason.contains(Reason::builder_died));
  }
}

TEST_P(TrueReasons, TrainsThatABuilderDeclinesForNotKnowingTheRunAreNotCalledOverload) {
  Hall& hall = open(with_buffer(20ms, 500ms, 1));
  for (Duration time = 600ms; time < 800ms; time += 13ms) {
    hall.network.tap = [](NodeId /*from*/, NodeId to, const Message& message) {
      return to.role != Role::builder || !(std::holds_alternative<CatalogEntry>(message) ||
                                           std::holds_alternative<CatalogSnapshot>(message));
    };
    const Fault unaware = cut(hall, builder_node(0), all(Role::control), Way::in);
    const auto& run = start(80);
    until_trigger(run.first);
    hall.wait(time);
    hall.network.tap = nullptr;
    unaware.heal();
    rest();
    EXPECT_GT(run.tally.lost, 0U);
    // These were waiting in the buffers while the builder still declined.
    for (TrainId train = run.first; train < run.first + 20; ++train) {
      EXPECT_NE(row(run, train).reason, Reason::overload);
    }
    hall.wait(3s);
  }
}

// As after a restart of the whole hall: the others have most of a buffer's worth at once.
TEST_P(TrueReasons, AFrontendThatWasDownCostsOnlyItsModuleWhileTheOthersCatchUp) {
  Hall& hall = open();
  const auto& run = start(40);
  until_trigger(run.first + 4);
  const Fault stall = on_all(hall, Role::builder, pause);
  suffer(crash(hall, frontend_node(2)), 1s);
  suffer(stall, 400ms);
  rest();
  EXPECT_EQ(run.tally.lost, 0U);
  EXPECT_FALSE(run.by_reason.contains(Reason::overload));
}

TEST_P(TrueReasons, ABufferThatIsFullAsACutBeginsIsNotCalledOverloaded) {
  Hall& hall = open_with_one_module_and_builder();
  for (Duration phase = 0ms; phase < 100ms; phase += 20ms) {
    const auto& run = start(70);
    until_trigger(run.first + 5);
    const Fault stall = cut(hall, builder_node(0), all(Role::storage), Way::both);
    hall.wait(2s + phase);
    suffer(cut(hall, frontend_node(0), all(Role::builder), Way::both), 3s);
    stall.heal();
    rest();
    EXPECT_GT(run.tally.lost, 0U);
    EXPECT_FALSE(run.by_reason.contains(Reason::overload));
  }
}

TEST_P(TrueReasons, AFrontendThatPausesInACutDoesNotThenCallItOverload) {
  Hall& hall = open_with_one_module_and_builder();
  const auto& run = start(70);
  until_trigger(run.first + 5);
  const Fault apart = cut(hall, frontend_node(0), all(Role::builder), Way::both);
  hall.wait(1500ms);
  suffer(pause(hall, frontend_node(0)), 1200ms);
  suffer(apart, 3s);
  rest();
  EXPECT_GT(run.tally.lost, 0U);
  EXPECT_FALSE(run.by_reason.contains(Reason::overload));
}

// The front-ends then have a buffer's worth of trains at once, and the next finds no room.
TEST_P(TrueReasons, ControlNodesThatStartLastAreNoOverload) {
  Hall& hall = open();
  const auto& run = start(80);
  until_trigger(run.first + 5);
  restart_without(hall, {Role::control});
  start_after(hall, 2500ms, Role::control);
  slow_builders(hall, 150ms);
  hall.wait(1s);
  slow_builders(hall, 0s);
  rest();
  EXPECT_TRUE(run.by_reason.contains(Reason::run_unknown));
  EXPECT_FALSE(run.by_reason.contains(Reason::overload));
}

TEST_P(TrueReasons, BuildersThatStartEvenLaterAreNoOverload) {
  Hall& hall = open();
  const auto& run = start(100);
  until_trigger(run.first + 5);
  restart_without(hall, {Role::control, Role::builder});
  start_after(hall, 2500ms, Role::control);
  start_after(hall, 3s, Role::builder);
  rest();
  EXPECT_TRUE(run.by_reason.contains(Reason::builders_unreachable));
  EXPECT_FALSE(run.by_reason.contains(Reason::overload));
}

TEST_P(TrueReasons, ANewBuilderThatWaitsForAFrontendIsNoOverload) {
  const auto& run = restart_with_a_frontend_away(Role::builder, 2600ms);
  EXPECT_TRUE(run.by_reason.contains(Reason::builders_unreachable));
  EXPECT_FALSE(run.by_reason.contains(Reason::overload));
}

// Their buffers are nearly full by then, so the builder's first takeover delay may cost trains.
TEST_P(TrueReasons, FrontendsThatHearOfTheRunLateLoseNoTrainsToANewBuildersWait) {
  const auto& run = restart_with_a_frontend_away(Role::control, 1500ms);
  const auto blamed = run.by_reason.find(Reason::run_unknown);
  EXPECT_LE(blamed == run.by_reason.end() ? 0 : blamed->second, 5U);
  EXPECT_FALSE(run.by_reason.contains(Reason::overload));
}

TEST_P(TrueReasons, ABuilderThatMakesParityForALongBacklogIsNotCalledStalled) {
  Plan plan = with_buffer(20ms, 2s, 1);
  plan.job_time = 10ms;
  Hall& hall = open(plan);
  start(800);
  suffer(on_all(hall, Role::storage, crash), 12s);
  for (unsigned look = 0; look < 150; ++look) {
    hall.wait(20ms);
    ASSERT_FALSE(hall.status(builder_node(0)).value("stalled", true));
  }
  rest();
}

TEST_P(TrueReasons, TrainsAdoptedAfterAPowerCutBlameNoBuilderForAFrontendThatWasDead) {
  Hall& hall = open();
  const auto& run = start(60);
  until_trigger(run.first + 4);
  hall.crash(frontend_node(2));
  until_trigger(run.first + 10);
  on_all(hall, Role::control, crash);
  until_trigger(run.first + 50);
  for (const NodeId node : hall.config.nodes()) hall.power_off(node);
  hall.wait(1s);
  for (const NodeId node : hall.config.nodes()) hall.start(node);
  rest();
  EXPECT_EQ(verdict(run, run.first + 15).outcome, Outcome::partial);
  EXPECT_EQ(verdict(run, run.first + 15).reason, Reason::frontend_silent);
}

TEST_P(TrueReasons, AClockThatStepsWhileStorageIsAwayDoesNotMakeLaterOverloadsItsFault) {
  Hall& hall = open(easily_overloaded());
  const Fault away = crash(hall, storage_node(0));
  hall.wait(2s);
  // Until fresh reports come, all other clocks seem to have stepped too.
  hall.network.tap = [](NodeId /*from*/, NodeId /*to*/, const Message& message) {
    return !std::holds_alternative<Report>(message);
  };
  for (const NodeId node : all(Role::control)) hall.machine(node).clock_error = 1h;
  hall.wait(300ms);
  hall.network.tap = nullptr;
  away.heal();
  for (const NodeId node : all(Role::control)) hall.machine(node).clock_error = 0s;
  rest();
  hall.wait(10s);
  slow_builders(hall, 200ms);
  const auto& run = start(60);
  rest();
  EXPECT_TRUE(run.by_reason.contains(Reason::overload));
  EXPECT_FALSE(run.by_reason.contains(Reason::no_storage));
}

INSTANTIATE_TEST_SUITE_P(Sim, TrueReasons, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
