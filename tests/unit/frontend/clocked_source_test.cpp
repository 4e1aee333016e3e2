#include "frontend/readout/clocked_source.h"

#include <gtest/gtest.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

namespace trainline {
namespace {

// A job ends `job_time` after it began.
class SteppedHost final : public Host {
 public:
  Instant time{1h};
  Duration job_time{};

  void step(Duration by) {
    time += by;
    if (job_ && time - began_ >= job_time) std::exchange(job_, {})();
  }

  [[nodiscard]] NodeId self() const override { return frontend_node(0); }
  Instant now() override { return time; }
  WallTime wall() override { return WallTime{time.time_since_epoch()}; }
  std::uint64_t random() override { return 0; }
  void send(NodeId /*to*/, const Message& /*message*/, Bytes /*payload*/) override {}
  void tick_within(Duration /*wait*/) override {}
  [[nodiscard]] bool linked(NodeId /*peer*/) const override { return true; }
  void offload(Pool /*pool*/, std::function<void()> work, Done done) override {
    began_ = time;
    job_ = [work = std::move(work), done = std::move(done)] {
      work();
      done(nullptr);
    };
  }

 private:
  std::function<void()> job_;
  Instant began_;
};

class CountingIntake final : public Intake {
 public:
  std::size_t delivered = 0;
  std::size_t skipped = 0;

  std::optional<Slot> take_slot() override { return Slot{.bytes = frame_}; }
  void give_back(Slot /*slot*/) override {}
  void commit(Slot /*slot*/, TrainId /*train*/, unsigned /*first*/, unsigned /*frames*/) override {
    ++delivered;
  }
  void lend(std::shared_ptr<const LentFrame> /*frame*/, TrainId /*train*/, unsigned /*position*/,
            std::optional<std::uint16_t> /*cell*/, GainMode /*mode*/) override {}
  void begin_train(TrainId /*train*/) override {}
  void expect_frames(TrainId /*train*/, unsigned /*frames*/) override {}
  void fail_train(TrainId /*train*/, const ReadoutFault& fault) override { FAIL() << fault.cause; }
  void describe_train(TrainId /*train*/, const Sighting& /*sighting*/) override {}
  void forget_train(TrainId /*train*/) override {}
  void note_interruption() override {}
  void skip_train(TrainId /*train*/) override { ++skipped; }

 private:
  std::vector<std::byte> frame_ = std::vector<std::byte>(sizeof(std::uint16_t));
};

class BlankFrames final : public FrameMaker {
 public:
  Readout read(TrainId train, bool /*shutter_closed*/, unsigned /*first_frame*/,
               std::span<std::byte> /*frames*/) override {
    return {train, 1};
  }
};

TEST(ClockedSource, StopsSheddingOnceItKeepsUpAgain) {
  for (const Duration period : {100'000us, 4000us, 500us, 100us}) {
    SCOPED_TRACE(period.count());
    DetectorConfig detector;
    detector.shape = {.modules = 1, .frames = 1, .rows = 1, .cols = 1};
    detector.beat.period = period;
    SteppedHost host;
    CountingIntake intake;
    BlankFrames maker;
    const TrainId first = detector.beat.train_at(host.wall()) + 1;
    Demand demand{.windows = {{.run = RunId{1}, .first = first, .last = first + 1'000'000}},
                  .lacks = [](TrainKey) { return true; }};
    ClockedSource source(host, detector, maker);
    source.start(intake, demand);
    const auto play = [&](Duration time, Duration job_time) {
      host.job_time = job_time;
      for (const Instant end = host.time + time; host.time < end; host.step(1ms)) {
        // A hall whose front-ends shed counts as overloaded.
        demand.hall_overloaded = job_time > 1ms || source.state().shedding;
        source.on_tick();
      }
    };

    play(6s, 400ms);
    ASSERT_TRUE(source.state().shedding);
    play(5s, 1ms);
    EXPECT_FALSE(source.state().shedding);
    intake.delivered = intake.skipped = 0;
    play(4s, 1ms);
    EXPECT_EQ(intake.skipped, 0);
    EXPECT_EQ(intake.delivered, 4s / period);
  }
}

}  // namespace
}  // namespace trainline
