// A full port delays and drops packets, but the machine behind it is well.

#include <sched.h>

#include <cstdlib>
#include <fstream>
#include <sstream>

#include "net/link_watch.h"
#include "net/sockets.h"
#include "test_peer.h"

namespace trainline {
namespace {

// The network namespace is that thread's alone, and its children's.
void in_own_network(const std::function<void()>& test) {
  std::jthread([&] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "making a network namespace needs root";
    ASSERT_EQ(std::system("PATH=$PATH:/usr/sbin ip link set lo up"), 0);
    test();
  });
}

void drop(const std::string& packets) {
  const std::string command =
      "PATH=$PATH:/usr/sbin nft 'add table ip t;"
      " add set ip t seen { typeof tcp sequence; flags dynamic; };"
      " add chain ip t c { type filter hook input priority 0; }; add rule ip t c " +
      packets + " drop'";
  ASSERT_EQ(std::system(command.c_str()), 0);
}

TEST(FullPort, ALinkComesUpAlthoughEveryCallTakesASecond) {
  in_own_network([] {
    drop("tcp flags == syn tcp sequence != @seen add @seen { tcp sequence }");
    const Config config = test_hall();
    const TestPeer frontend(config, frontend_node(0));
    TestPeer builder(config, builder_node(0));
    EXPECT_TRUE(builder.sees_links(frontend_node(0), {true}));
  });
}

TEST(FullPort, ASilentConnectionIsKeptWhileItsMachineIsHeardOnAnother) {
  in_own_network([] {
    net::asio::io_context context;
    const net::asio::ip::tcp::acceptor listener(context,
                                                {net::asio::ip::address_v4::loopback(), 0});
    net::Socket socket(context);
    socket.connect(listener.local_endpoint());
    net::tune(socket.native_handle());
    const auto has_fault = [&](bool is_heard) {
      return net::LinkWatch()
          .find_fault(socket.native_handle(), std::chrono::steady_clock::now(), 0,
                      [is_heard] { return is_heard; })
          .has_value();
    };
    drop("");
    ASSERT_TRUE(eventually([&] { return has_fault(false); }));
    EXPECT_FALSE(has_fault(true));
    EXPECT_TRUE(eventually([&] { return has_fault(true); })) << "but not for ever";
  });
}

std::uint64_t segments_sent() {
  std::ifstream counters("/proc/thread-self/net/snmp");
  std::string names, values;
  while (std::getline(counters, names) && std::getline(counters, values) &&
         !names.starts_with("Tcp:")) {
  }
  std::istringstream name_words(names), value_words(values);
  std::string name, value;
  while (name_words >> name && value_words >> value && name != "OutSegs") {
  }
  return std::stoull(value);
}

TEST(IdleLink, WithinOneMachineSendsNoProbes) {
  in_own_network([] {
    const Config config = test_hall();
    const auto dials_frontend = [](NodeId peer) { return peer == frontend_node(0); };
    TestPeer frontend(config, frontend_node(0), [](NodeId /*peer*/) { return false; });
    TestPeer builder(config, builder_node(0), dials_frontend);
    ASSERT_TRUE(builder.sees_links(frontend_node(0), {true}));
    std::this_thread::sleep_for(500ms);  // For the last acknowledgements.
    const std::uint64_t before = segments_sent();
    std::this_thread::sleep_for(2s);
    EXPECT_GT(before, 0U);
    EXPECT_EQ(segments_sent(), before);
    builder.send(frontend_node(0), Pull{});
    EXPECT_TRUE(frontend.sees_messages(1));
  });
}

}  // namespace
}  // namespace trainline
