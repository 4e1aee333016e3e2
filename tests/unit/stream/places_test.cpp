#include <gtest/gtest.h>

#include "control/streams/stream_dealer.h"
#include "protocol/observers_group.h"

namespace trainline {
namespace {

struct QuietHost final : Host {
  [[nodiscard]] NodeId self() const override { return control_node(0); }
  Instant now() override { return {}; }
  WallTime wall() override { return {}; }
  std::uint64_t random() override { return 0; }
  void tick_within(Duration /*wait*/) override {}
  [[nodiscard]] bool linked(NodeId /*peer*/) const override { return true; }
  void offload(Pool /*pool*/, std::function<void()> /*work*/, Done /*done*/) override {}
  void send(NodeId /*to*/, const Message& /*message*/, Bytes /*payload*/) override {}
};

TEST(Places, ObserversCannotTakeThoseOfOperators) {
  QuietHost host;
  const Catalog catalog;
  StreamDealer dealer(host, catalog);
  for (unsigned at = 0; at < 200; ++at) {
    dealer.on_wish({Role::client, at}, {.group = std::string(kObserversGroup) + "g"});
  }
  EXPECT_EQ(dealer.workers(), 128U);
  for (unsigned at = 200; at < 400; ++at) dealer.on_wish({Role::client, at}, {.group = "g"});
  EXPECT_EQ(dealer.workers(), 128U + 32U);
}

}  // namespace
}  // namespace trainline
