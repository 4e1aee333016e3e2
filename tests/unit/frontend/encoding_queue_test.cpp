#include "frontend/readout/encoding_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <vector>

namespace trainline {
namespace {

// Its jobs run only when a test says so.
class EncodersHost final : public Host {
 public:
  Instant time{1h};
  std::deque<std::function<void()>> jobs;

  [[nodiscard]] NodeId self() const override { return frontend_node(0); }
  Instant now() override { return time; }
  WallTime wall() override { return {}; }
  std::uint64_t random() override { return 0; }
  void send(NodeId /*to*/, const Message& /*message*/, Bytes /*payload*/) override {}
  void tick_within(Duration /*wait*/) override {}
  [[nodiscard]] bool linked(NodeId /*peer*/) const override { return true; }
  void offload(Pool /*pool*/, std::function<void()> work, Done done) override {
    jobs.emplace_back([work = std::move(work), done = std::move(done)] {
      work();
      done(nullptr);
    });
  }
};

class EncodingCores : public testing::Test {
 protected:
  static constexpr Shape kLarge{.modules = 1, .frames = 32, .rows = 512, .cols = 1024};

  void add(unsigned train, unsigned frames) {
    const Bytes dark = Bytes::allocate(kLarge.frame_bytes());
    std::ranges::fill(dark.span(), std::byte{});
    queue.add({RunId{1}, TrainId{train}}, std::vector(frames, ReadFrame{dark}), {});
    queue.run();
  }
  void end_oldest_job() {
    const std::function<void()> job = std::move(host.jobs.front());
    host.jobs.pop_front();
    job();
  }

  EncodersHost host;
  std::vector<TrainId> encoded, spoiled;
  std::shared_ptr<const ModuleEncoder> encoder =
      std::make_shared<ModuleEncoder>(ModuleRecipe{.shape = kLarge, .judges = false}, Bytes{});
  EncodingQueue queue{host,
                      {[this](auto...) { return encoder; },
                       [this](TrainKey key, const auto&...) { encoded.push_back(key.train); },
                       [this](TrainKey key) { spoiled.push_back(key.train); }}};
};

TEST_F(EncodingCores, OneCoreDoesALargeTrainWhileItKeepsUp) {
  add(1, 32);
  for (int job = 0; job < 4; ++job) {
    ASSERT_EQ(host.jobs.size(), 1);
    host.time += 4ms;
    end_oldest_job();
  }
  EXPECT_EQ(encoded, std::vector{TrainId{1}});
}

TEST_F(EncodingCores, FramesThatHaveWaitedGetFurtherCoresAndNewOnesDoNot) {
  add(1, 32);
  host.time += 30ms;
  add(2, 16);
  EXPECT_EQ(host.jobs.size(), 4);
  while (!host.jobs.empty()) end_oldest_job();
  EXPECT_EQ(encoded, (std::vector{TrainId{1}, TrainId{2}}));
}

TEST_F(EncodingCores, AnOverwrittenFrameCostsOnlyItsOwnTrain) {
  const std::vector<std::byte> packet(FrameWords::kPartBytes);
  const std::vector parts(kLarge.frame_bytes() / packet.size(), packet.data());
  for (const unsigned train : {1, 2, 3}) {
    const auto frame =
        std::make_shared<LentFrame>(parts, kLarge.frame_bytes(), [train] { return train != 2; });
    queue.add({RunId{1}, TrainId{train}}, {ReadFrame{.loan = frame}}, {});
  }
  queue.run();
  end_oldest_job();
  EXPECT_EQ(encoded, (std::vector{TrainId{1}, TrainId{3}}));
  EXPECT_EQ(spoiled, std::vector{TrainId{2}});
  EXPECT_TRUE(queue.trains().empty());
}

TEST_F(EncodingCores, ASmallJobHoldsUpNoOther) {
  add(1, 1);
  add(2, 1);
  EXPECT_EQ(host.jobs.size(), 2);
}

}  // namespace
}  // namespace trainline
