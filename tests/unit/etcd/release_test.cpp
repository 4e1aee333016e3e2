#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

#include "etcd/gateway.h"
#include "net/wire.h"
#include "test_cluster.h"

namespace trainline {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

class EtcdReleaseTest : public EtcdTest {
 protected:
  // In the place of control-0's own port.
  etcd::Task<> say_hello() {
    const Address address = address_of(config, control_node(0));
    tcp::acceptor acceptor(context, {asio::ip::make_address(address.host), address.port});
    while (true) {
      tcp::socket socket = co_await acceptor.async_accept(asio::use_awaitable);
      net::Hello hello;
      co_await asio::async_read(socket, asio::buffer(&hello, sizeof hello), asio::use_awaitable);
      hello = net::Hello::between(control_node(0), hello.sender());
      hello.version = version;
      co_await asio::async_write(socket, asio::buffer(&hello, sizeof hello), asio::use_awaitable);
    }
  }

  std::uint32_t version = kProtocolVersion - 1;
};

TEST_F(EtcdReleaseTest, ADiskDoesNotVoteBesideANodeOfAnotherRelease) {
  config.hall.control = 3;
  start_all();
  ASSERT_TRUE(all_vote());
  append(0, "before");
  crash(2);
  crash(1);
  ASSERT_TRUE(eventually([&] { return !members.at(0).status().voting; }));
  etcd::spawn(context, say_hello());
  start(1);
  const auto objects = [&] {
    return members.at(1).status().waiting_for.ends_with("runs another release of Trainline");
  };
  ASSERT_TRUE(eventually([&] { return objects() || members.at(1).status().voting; }));
  ASSERT_FALSE(members.at(1).status().voting);

  version = kProtocolVersion;
  ASSERT_TRUE(all_vote());
  EXPECT_TRUE(holds(1, "before"));
}

}  // namespace
}  // namespace trainline
