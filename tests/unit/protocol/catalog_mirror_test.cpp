#include "protocol/mirror/catalog_mirror.h"

#include <gtest/gtest.h>

namespace trainline {
namespace {

// A client that has seen the log regain its quorum, and then a run start.
class ClientsMirror : public testing::Test, public Host {
 protected:
  ClientsMirror() {
    append(earlier, 1, Barrier{});
    confirm(earlier, 1);
    current = earlier;
    confirm(current, 2);
    const RunSettings settings{.shape = {1, 1, 1, 1}, .builders = 1, .storage = 2};
    append(current, 2, StartRun{1, settings, TrainId{100}, TrainId{101}});
    hear(current);
  }

  static void append(Catalog& catalog, std::uint64_t writer, const Command& command) {
    catalog.apply(encode_entry({writer * 1000 + catalog.index(), {command}, writer}));
  }
  static void confirm(Catalog& catalog, std::uint64_t writer) {
    append(catalog, writer, CallEpoch{Epoch{writer}, catalog.called()});
    append(catalog, writer, BeginEpoch{Epoch{writer}, HallId{7}});
  }
  void hear(const Catalog& catalog) {
    mirror.on_message(control_node(0), CatalogSnapshot{}, Bytes::copy_of(catalog.snapshot()));
  }

  [[nodiscard]] NodeId self() const override { return {Role::client, 7}; }
  Instant now() override { return Instant{1h}; }
  WallTime wall() override { return {}; }
  std::uint64_t random() override { return 0; }
  void send(NodeId /*to*/, const Message& /*message*/, Bytes /*payload*/) override {}
  void tick_within(Duration /*wait*/) override {}
  [[nodiscard]] bool linked(NodeId /*peer*/) const override { return true; }
  void offload(Pool /*pool*/, std::function<void()> /*work*/, Done /*done*/) override {}

  Catalog earlier;
  Catalog current;
  CatalogMirror mirror{*this, 3, {}};
};

TEST_F(ClientsMirror, KeepsItsCatalogIfAControlNodeOnlyLags) {
  hear(earlier);
  EXPECT_FALSE(mirror.forked());
  EXPECT_NE(mirror.catalog().find(RunId{1}), nullptr);
}

TEST_F(ClientsMirror, NeverGoesBackToAnEarlierEpoch) {
  for (std::uint64_t request = 5; request < 15; ++request)
    append(earlier, 1, WithdrawStart{request});
  hear(earlier);
  EXPECT_EQ(mirror.catalog().epoch(), current.epoch());
}

TEST_F(ClientsMirror, NoticesALogThatHasGoneBack) {
  confirm(earlier, 3);
  hear(earlier);
  EXPECT_TRUE(mirror.forked());
}

}  // namespace
}  // namespace trainline
