#include <gtest/gtest.h>

#include "control/timekeeper.h"

namespace trainline {
namespace {

constexpr Duration kPeriod = 10ms;
constexpr Duration kPause = 450ms;
constexpr WallTime kNoon{1'800'000'000s};
constexpr TrainId kResumed{200};  // Without the pause, it would have come at noon.

class ShortPause : public testing::Test, public Host {
 public:
  [[nodiscard]] NodeId self() const override { return control_node(0); }
  Instant now() override { return Instant{1h}; }
  WallTime wall() override { return kNoon + kPause; }
  std::uint64_t random() override { return 0; }
  void send(NodeId, const Message&, Bytes) override {}
  void tick_within(Duration /*wait*/) override {}
  [[nodiscard]] bool linked(NodeId) const override { return true; }
  [[nodiscard]] Path path_from(NodeId) const override { return {}; }
  void limit_window(NodeId, std::size_t) override {}
  void offload(Pool, std::function<void()>, Done) override {}
};

TEST_F(ShortPause, NoLaterTrainGetsDeviceValuesUntilTheCatalogHasItsTime) {
  Config config;
  config.detector.source = decltype(config.detector.source)::udp;
  config.detector.beat.period = kPeriod;
  Catalog catalog;
  const auto apply = [&](FollowTiming timing) { catalog.apply(encode_entry({1, {timing}})); };
  apply({1, FollowTiming::Event::jumped, kPeriod, {TrainId{100}, kNoon - 100 * kPeriod}});

  const Anchor resumed{kResumed, wall()};
  Report report{.now = wall(), .uptime = 1min};
  report.timing = Timing{.anchor = resumed, .newest = kResumed, .resumptions = {resumed}};
  report.ids = IdStretch{.newest = resumed};
  HallView view(*this, config);
  view.note(frontend_node(0), report);
  const auto last_sampled = [&] {
    return catalog.timing().beat.train_at(Timekeeper(config, view, catalog).sure_until());
  };
  EXPECT_LT(last_sampled(), kResumed);

  apply(Timekeeper(config, view, catalog).correction().value());
  EXPECT_EQ(catalog.timing().beat.trigger_of(kResumed), resumed.time);
  EXPECT_GT(Timekeeper(config, view, catalog).sure_until(), kNoon);
}

class Pauses : public ShortPause {
 protected:
  Pauses() {
    config_.detector.source = DetectorConfig::Source::udp;
    config_.detector.beat.period = kPeriod;
    apply({1, FollowTiming::Event::jumped, kPeriod, first_});
  }

  void apply(const FollowTiming& timing) { catalog_.apply(encode_entry({1, {timing}})); }
  Timekeeper after_report(const std::optional<Timing>& seen) {
    Report report{.now = wall(), .uptime = 1min};
    report.timing = seen;
    if (seen) report.ids = IdStretch{.newest = {seen->newest, wall() - seen->silence}};
    HallView view(*this, config_);
    view.note(frontend_node(0), report);
    return {config_, view, catalog_};
  }

  Anchor first_{TrainId{100}, kNoon - 10s};
  Config config_;
  Catalog catalog_;
};

TEST_F(Pauses, NoTrainGetsDeviceValuesBeforeAFrontEndHasSeenIt) {
  const Timing stale{.anchor = first_, .newest = TrainId{150}, .silence = 200ms};
  const Beat& beat = catalog_.timing().beat;
  EXPECT_LE(beat.train_at(after_report(stale).sure_until()), stale.newest);
  EXPECT_GT(beat.train_at(after_report(stale).sure_until()), TrainId{140});
  EXPECT_LE(beat.train_at(after_report(std::nullopt).sure_until()), stale.newest);
}

TEST_F(Pauses, EachOfManyShortOnesReachesTheCatalog) {
  Timing seen{.newest = TrainId{150}};
  for (unsigned train = 5; train <= 50; train += 5) {
    seen.anchor = {first_.train + train, first_.time + kPeriod * train + 100ms * (train / 5)};
    seen.resumptions.push_back(seen.anchor);
  }
  for (const Anchor& resumed : seen.resumptions) {
    EXPECT_EQ(after_report(seen).mistimed_from(), resumed.train);
    apply(after_report(seen).correction().value());
    EXPECT_EQ(catalog_.timing().beat.trigger_of(resumed.train), resumed.time);
  }
  EXPECT_FALSE(after_report(seen).correction());
}

}  // namespace
}  // namespace trainline
