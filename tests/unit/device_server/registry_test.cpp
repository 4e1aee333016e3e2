#include "device_server/ownership/registry.h"

#include <gtest/gtest.h>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include <atomic>
#include <thread>

#include "config/addresses.h"

namespace trainline::devices {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;

asio::awaitable<void> count_one_claim(tcp::socket socket) {
  for (boost::beast::flat_buffer buffer;;) {
    http::request<http::string_body> request;
    co_await http::async_read(socket, buffer, request, asio::use_awaitable);
    http::response<http::string_body> response(http::status::ok, 11, R"({"count": "1"})");
    response.prepare_payload();
    co_await http::async_write(socket, response, asio::use_awaitable);
  }
}

asio::awaitable<void> serve(tcp::acceptor acceptor) {
  for (;;) {
    tcp::socket socket = co_await acceptor.async_accept(asio::use_awaitable);
    asio::co_spawn(acceptor.get_executor(), count_one_claim(std::move(socket)), asio::detached);
  }
}

// A start that is tried again reads the copies while the settings of its first try are being sent.
TEST(Registry, TakesCallsFromSeveralThreads) {
  asio::io_context context;
  tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  Config config;
  config.hall.control = 1;
  config.hall.base_port +=
      acceptor.local_endpoint().port() - etcd_address(config, control_node(0)).port;
  asio::co_spawn(context, serve(std::move(acceptor)), asio::detached);
  const std::jthread server([&] { context.run(); });

  Registry registry(config);
  std::atomic<std::size_t> counted = 0;
  {
    std::vector<std::jthread> callers(8);
    for (std::jthread& caller : callers) {
      caller = std::jthread([&] {
        for (unsigned call = 0; call < 250; ++call) counted += registry.count("");
      });
    }
  }
  context.stop();
  EXPECT_EQ(counted, 2000U);
}

}  // namespace
}  // namespace trainline::devices
