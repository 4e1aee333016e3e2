#include "metrics/metrics_server.h"

#include <gmock/gmock.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include <future>
#include <sstream>
#include <thread>

namespace trainline {
namespace {

using boost::asio::ip::tcp;
using testing::HasSubstr;

struct Counting : Node {
  void on_message(NodeId, const Message&, const Bytes&) override {}
  void on_link(NodeId, bool) override {}
  Duration on_tick() override { return 1s; }
  void describe(nlohmann::json&) override { ++described; }
  int described = 0;
};

// A hall in which control-0's metrics have a port that was free a moment ago.
Config hall_on_a_free_port() {
  boost::asio::io_context context;
  const tcp::acceptor probe(context, {boost::asio::ip::address_v4::loopback(), 0});
  Config config;
  config.hall.base_port = probe.local_endpoint().port() - 1;
  return config;
}

std::string scrape(const Config& config) {
  const Address address = address_of(config, control_node(0), Service::metrics);
  tcp::iostream stream(address.host, std::to_string(address.port));
  stream << "GET /metrics HTTP/1.0\r\n\r\n" << std::flush;
  return (std::ostringstream() << stream.rdbuf()).str();
}

TEST(MetricsServer, ReportsAStuckLoopAndQueuesOnlyOneQuestionForIt) {
  const Config config = hall_on_a_free_port();
  SocketHost host(config, SocketHost::new_client(), {.dial = [](NodeId) { return false; }});
  Counting node;
  const MetricsServer server(config, control_node(0), host, node);
  std::promise<void> release;
  host.post([&] { release.get_future().wait(); });
  std::thread loop([&] { host.run(node); });

  const std::string responsive = R"(trainline_responsive{node="control-0",role="control"} )";
  for (int i = 0; i < 5; ++i) EXPECT_THAT(scrape(config), HasSubstr(responsive + '0'));
  release.set_value();
  std::promise<void> drained;
  host.post([&] { drained.set_value(); });
  drained.get_future().wait();
  EXPECT_THAT(scrape(config), HasSubstr(responsive + '1'));
  host.stop();
  loop.join();
  EXPECT_EQ(node.described, 2);
}

}  // namespace
}  // namespace trainline
