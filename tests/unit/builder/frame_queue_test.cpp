#include "builder/frame_queue.h"

#include <gtest/gtest.h>

#include <new>

namespace trainline {
namespace {

class HostWithoutMemory : public Host {
  [[nodiscard]] NodeId self() const override { return builder_node(0); }
  Instant now() override { return {}; }
  WallTime wall() override { return {}; }
  std::uint64_t random() override { return 0; }
  void tick_within(Duration /*wait*/) override {}
  void send(NodeId /*to*/, const Message& /*message*/, Bytes /*payload*/) override {}
  [[nodiscard]] bool linked(NodeId /*peer*/) const override { return false; }
  void offload(Pool /*pool*/, std::function<void()> /*work*/, Done done) override {
    done(std::make_exception_ptr(std::bad_alloc()));
  }
};

// The node then exits with that cause, as it does if its own thread runs out.
TEST(FrameQueue, ALackOfMemoryIsNoBrokenInvariant) {
  HostWithoutMemory host;
  FrameQueue queue(host, {});
  queue.push({});
  EXPECT_THROW(queue.run(), std::bad_alloc);
}

}  // namespace
}  // namespace trainline
