#include "control/timekeeper.h"

#include <gtest/gtest.h>

namespace trainline {
namespace {

using enum FollowTiming::Event;

constexpr WallTime kNoon{1'800'000'000s};

// A run from train 100 on, which was triggered at noon. It is now two seconds later.
class Timekeeping : public testing::Test, public Host {
 public:
  [[nodiscard]] NodeId self() const override { return {Role::control, 0}; }
  Instant now() override { return Instant{24h}; }
  WallTime wall() override { return kNoon + 2s + all_ahead_; }
  std::uint64_t random() override { return 0; }
  void tick_within(Duration /*wait*/) override {}
  void send(NodeId /*to*/, const Message& /*message*/, Bytes /*payload*/) override {}
  [[nodiscard]] bool linked(NodeId /*peer*/) const override { return true; }
  void offload(Pool /*pool*/, std::function<void()> /*work*/, Done /*done*/) override {}

 protected:
  Timekeeping() {
    config_.detector.source = DetectorConfig::Source::udp;
    config_.detector.shape.modules = 1;
    config_.hall.storage = 2;
    catalog_.apply(encode_entry({1, {FollowTiming{1, jumped, 100ms, seen_.anchor}}}));
    const RunSettings settings{.beat = catalog_.timing().beat, .builders = 1, .storage = 2};
    catalog_.apply(encode_entry({1, {StartRun{1, settings, TrainId{100}}}}));
  }

  Timekeeper after_reports(Duration frontend_ahead = {}) {
    HallView view(*this, config_);
    for (const unsigned node : {0, 1}) view.note(storage_node(node), {.now = wall()});
    Report report{.now = wall() + frontend_ahead};
    report.timing = seen_;
    report.ids = {.newest = {seen_.newest, report.now}, .standing = IdStretch::Standing::believed};
    view.note(frontend_node(0), report);
    return {config_, view, catalog_};
  }

  Duration all_ahead_{};
  Timing seen_{.anchor = {TrainId{100}, kNoon}, .newest = TrainId{120}};
  Config config_;
  Catalog catalog_;
};

TEST_F(Timekeeping, ARunGoesOnAfterAllClocksHaveSteppedAhead) {
  all_ahead_ = 100s;
  EXPECT_FALSE(after_reports(-100s).correction());
  EXPECT_FALSE(after_reports().correction());
  EXPECT_EQ(after_reports().mistimed_from(), TrainId{121});

  seen_.anchor = {TrainId{118}, wall() - 200ms};
  seen_.resumptions = {seen_.anchor};
  const FollowTiming correction = after_reports().correction().value();
  EXPECT_EQ(correction.event, moved);
  EXPECT_EQ(correction.anchor, seen_.anchor);
}

TEST_F(Timekeeping, TrainsBetweenTwoPausesGetNoVerdictBeforeTheirTimeIsCorrected) {
  catalog_.apply(encode_entry({1, {FollowTiming{2, paused, 100ms, {TrainId{121}, kNoon + 3s}}}}));
  all_ahead_ = 18s;
  seen_.anchor = {TrainId{121}, kNoon + 8s};
  seen_.resumptions = {seen_.anchor};
  seen_.newest = TrainId{141};
  seen_.silence = 10s;
  EXPECT_EQ(after_reports().mistimed_from(), TrainId{121});

  const FollowTiming correction = after_reports().correction().value();
  EXPECT_EQ(correction.anchor, seen_.anchor);
  catalog_.apply(encode_entry({1, {correction}}));
  EXPECT_FALSE(after_reports().mistimed_from());
}

TEST_F(Timekeeping, OnlyWithATimingFeedDoHeadersVouchForAModuleThatIsAPeriodLate) {
  config_.detector.shape.modules = 3;
  for (const bool has_feed : {false, true}) {
    for (const Duration late : {0ms, 100ms}) {
      HallView view(*this, config_);
      for (const unsigned module : {0, 1, 2}) {
        Report report{.now = wall()};
        report.timing = seen_;
        report.ids = {.newest = {seen_.newest, module == 2 ? wall() + late : wall()},
                      .frames = 1,
                      .newest_frame = has_feed ? 20 : raw(seen_.newest),
                      .stamp = 2s,
                      .standing = IdStretch::Standing::believed};
        view.note(frontend_node(module), report);
      }
      const std::string cause = Timekeeper(config_, view, catalog_).hindrance();
      EXPECT_EQ(cause.substr(0, 10), !has_feed && late > 0ms ? "frontend-2" : "") << cause;
    }
  }
}

TEST_F(Timekeeping, IdsThatStayedAwayForAsLongStillEndTheRun) {
  all_ahead_ = 100s;
  seen_.anchor = {TrainId{118}, wall() - 200ms};
  EXPECT_EQ(after_reports().correction().value().event, jumped);
}

TEST_F(Timekeeping, AnAnchorFromBeforeItsFrontEndsClockSteppedMovesNothing) {
  for (const Duration step : {300ms, -300ms, 100'000ms}) {
    EXPECT_FALSE(after_reports(step).correction()) << step / 1ms;
  }
}

TEST_F(Timekeeping, NoRunBeginsOnOldPacketsThatARestartedFrontEndReads) {
  config_.detector.shape.modules = 2;
  for (const Duration rest : {100ms, 6000ms}) {
    all_ahead_ = rest;
    HallView view(*this, config_);
    Report report{.now = wall(), .uptime = 1h};
    report.ids = {.newest = {seen_.newest, kNoon + 2s}, .standing = IdStretch::Standing::believed};
    seen_.silence = rest;
    report.timing = seen_;
    view.note(frontend_node(0), report);
    seen_.silence = report.uptime = 50ms;
    report.timing = seen_;
    view.note(frontend_node(1), report);
    EXPECT_EQ(Timekeeper(config_, view, catalog_).hindrance().empty(), rest < 1s);
  }
}

TEST_F(Timekeeping, OneModuleOfThreeEndsAPauseOnlyOnceItsIdsAreBelieved) {
  using enum IdStretch::Standing;
  config_.detector.shape.modules = 3;
  catalog_.apply(encode_entry({1, {FollowTiming{2, paused, 100ms, {TrainId{105}, kNoon + 1min}}}}));
  for (const IdStretch::Standing standing : {unchecked, believed}) {
    HallView view(*this, config_);
    Report report{.now = wall()};
    report.timing = {.anchor = seen_.anchor, .newest = TrainId{104}, .silence = 1600ms};
    report.ids = {.standing = believed};
    for (const unsigned module : {0, 1}) view.note(frontend_node(module), report);
    report.timing = {.anchor = {TrainId{150}, wall()}, .newest = TrainId{150}};
    report.ids = {.newest = {TrainId{150}, wall()}, .standing = standing};
    view.note(frontend_node(2), report);
    EXPECT_EQ(Timekeeper(config_, view, catalog_).correction().has_value(), standing == believed);
  }
}

}  // namespace
}  // namespace trainline
