#include "etcd/roll_call.h"
#include "test_cluster.h"

namespace trainline {
namespace {

class EtcdAddressTest : public EtcdTest {
 protected:
  // To another loopback address of this process's own.
  void move(unsigned node) {
    std::string& host = config.hosts[control_node(node)];
    host = "127." + std::to_string(std::stoul(host.substr(4)) - 64) + host.substr(7);
  }
  void restart_all() {
    crash_all();
    start_all();
  }
  bool has_the_configured_members() {
    std::optional<etcd::Json> said;
    const auto ask = [&]() -> etcd::Task<> {
      said.emplace(co_await etcd::ask_peer_port(context, config, control_node(0)));
    };
    etcd::spawn(context, ask());
    EXPECT_TRUE(eventually([&] { return said.has_value(); }));
    std::multiset<std::string> found;
    std::multiset<std::string> wanted;
    for (const etcd::Member& member : etcd::parse_members(said.value())) {
      found.insert(member.peer_url);
    }
    for (unsigned node = 0; node < config.hall.control; ++node) {
      wanted.insert(etcd::url_of(config, control_node(node), Service::etcd_peer));
    }
    return found == wanted;
  }
  bool gets_the_configured_members() {
    for (unsigned look = 0; look < 300; ++look) {
      if (has_the_configured_members()) return true;
      eventually([] { return false; }, 200ms);
    }
    return false;
  }
};

TEST_F(EtcdAddressTest, TheSeatOfANodeThatNeverCameGoesToItsReplacement) {
  start(0);
  start(1);
  ASSERT_TRUE(all_vote());
  move(2);
  start(2);
  EXPECT_TRUE(gets_the_configured_members());
}

TEST_F(EtcdAddressTest, ANodeThatHasMovedWithItsDiskGetsItsNewAddress) {
  start_all();
  ASSERT_TRUE(all_vote());
  append(0, "first");
  move(0);
  crash_all();
  start(0);
  ASSERT_TRUE(eventually(
      [&] { return members.at(0).status().waiting_for.starts_with("etcd's data is from"); }));
  start_all();
  EXPECT_TRUE(gets_the_configured_members());
  EXPECT_TRUE(holds(0, "first"));
}

TEST_F(EtcdAddressTest, AHallsOnlyNodeMovesWithoutAnOperator) {
  config.hall.control = 1;
  start_all();
  ASSERT_TRUE(all_vote());
  append(0, "first");
  append(0, "may be lost");
  move(0);
  restart_all();
  EXPECT_TRUE(gets_the_configured_members());
  EXPECT_TRUE(holds(0, "first"));
}

TEST_F(EtcdAddressTest, ANodeDoesNotOustARunningOneOfItsName) {
  start_all();
  ASSERT_TRUE(all_vote());
  move(2);
  Config other = config;
  other.hall.data_dir /= "other";
  const EtcdMember twin(other, control_node(2), ETCD_PROGRAM);
  EXPECT_TRUE(
      eventually([&] { return twin.status().waiting_for.starts_with("another control-2"); }));
}

}  // namespace
}  // namespace trainline
