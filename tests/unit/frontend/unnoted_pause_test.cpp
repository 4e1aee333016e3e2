#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "frontend/digitizer.h"

namespace trainline {
namespace {

constexpr WallTime kNoon{1'800'000'000s};
constexpr Duration kPeriod = 100ms;
constexpr TrainId kFirst{100};
constexpr unsigned kTrains = 60;

struct Module : Source {
  void start(Intake& given, const Demand& /*demand*/) override { intake = &given; }

  void send(TrainId train, Duration since_noon) const {
    intake->begin_train(train);
    intake->time_train(train, kNoon + since_noon);
    intake->count_train(train, {raw(train), since_noon});
    const Slot slot = intake->take_slot().value();
    std::ranges::fill(slot.bytes, std::byte{1});
    intake->commit(slot, train, 0, 1);
  }

  Intake* intake = nullptr;
};

class UnnotedPause : public testing::Test, public Host {
 public:
  [[nodiscard]] NodeId self() const override { return frontend_node(0); }
  Instant now() override { return Instant{24h} + elapsed_; }
  WallTime wall() override { return kNoon + elapsed_; }
  std::uint64_t random() override { return 0; }
  void tick_within(Duration /*wait*/) override {}
  void send(NodeId /*to*/, const Message& /*message*/, Bytes /*payload*/) override {}
  [[nodiscard]] bool linked(NodeId /*peer*/) const override { return true; }
  void offload(Pool /*pool*/, std::function<void()> /*work*/, Done /*done*/) override {}

 protected:
  // Of kTrains. After the pause they come at `pace`, and the sixth a little early.
  unsigned trains_taken(Duration pause, Duration pace = kPeriod);

 private:
  Duration elapsed_{};
};

unsigned UnnotedPause::trains_taken(Duration pause, Duration pace) {
  Config config;
  config.detector.source = DetectorConfig::Source::udp;
  config.detector.shape = {.modules = 1, .frames = 1, .rows = 1, .cols = 1};
  Catalog catalog;
  catalog.apply(
      encode_entry({1, {FollowTiming{1, FollowTiming::Event::jumped, kPeriod, {kFirst, kNoon}}}}));
  const RunSettings settings{
      .shape = config.detector.shape, .beat = catalog.timing().beat, .builders = 1, .storage = 2};
  catalog.apply(encode_entry({1, {StartRun{1, settings, kFirst}}}));

  auto source = std::make_unique<Module>();
  const Module& detector = *source;
  const ReferenceLoader references(*this, config, catalog);
  TrainLog log(*this);
  FragmentBuffer buffer(*this, config, log);
  Digitizer digitizer(*this, config.detector, {std::move(source), [](const auto& /*task*/) {}},
                      catalog, references, buffer, [](TrainKey /*train*/) {});
  digitizer.advance();

  unsigned taken = 0;
  const auto take = [&] {
    digitizer.advance();
    for (; !buffer.present().empty(); ++taken) buffer.forget(buffer.present().begin()->first);
  };
  for (unsigned train = 0; train<kTrains; ++train, elapsed_ += train> 10 ? pace : kPeriod) {
    if (train == 10) elapsed_ += pause;
    if (train == 15) elapsed_ -= 2ms;
    detector.send(kFirst + train, elapsed_);
    take();
  }
  // At another pace, the last trains are still waiting for the catalog to note it.
  for (int tick = 0; pace != kPeriod && tick < 10; ++tick, elapsed_ += kPeriod) take();
  return taken;
}

TEST_F(UnnotedPause, ItsTrainsAreHandedOnBeforeTheyFillTheBuffer) {
  EXPECT_EQ(trains_taken(10s), kTrains);
}

TEST_F(UnnotedPause, NoneIsOvertakenIfItLastedAboutAsLongAsTheBuffer) {
  EXPECT_EQ(trains_taken(DetectorConfig{}.buffer + 1ms), kTrains);
}

TEST_F(UnnotedPause, NoneIsLostToAHigherRate) { EXPECT_EQ(trains_taken(0s, 40ms), kTrains); }

TEST_F(UnnotedPause, NoneIsLostToALowerRate) { EXPECT_EQ(trains_taken(0s, 250ms), kTrains); }

// The trains that wait for the catalog fill the buffer.
TEST_F(UnnotedPause, KnownIssueATenfoldRateCostsTrains) {
  const unsigned taken = trains_taken(0s, 10ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(taken, kTrains), "taken");
}

}  // namespace
}  // namespace trainline
