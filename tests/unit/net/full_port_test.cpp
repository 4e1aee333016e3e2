// A full port delays and drops packets, but the machine behind it is well.

#include <sched.h>

#include <cstdlib>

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

}  // namespace
}  // namespace trainline
