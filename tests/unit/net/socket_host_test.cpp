#include <gmock/gmock.h>
#include <pthread.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "config/addresses.h"
#include "net/listener.h"
#include "test_peer.h"

namespace trainline {
namespace {

using net::Hello;
using testing::HasSubstr;
namespace asio = boost::asio;

constexpr NodeId kFrontend = frontend_node(0);
constexpr NodeId kBuilder = builder_node(0);

class SocketHostTest : public testing::Test {
 protected:
  net::Socket call_frontend() {
    const Address address = address_of(config, kFrontend);
    net::Socket socket(context);
    socket.connect({asio::ip::make_address(address.host), address.port});
    return socket;
  }
  net::Socket greet_frontend(Hello hello) {
    net::Socket socket = call_frontend();
    asio::write(socket, asio::buffer(&hello, sizeof hello));
    asio::read(socket, asio::buffer(&hello, sizeof hello));
    return socket;
  }
  static Hello builders_hello(net::Lane lane) {
    Hello hello = Hello::between(kBuilder, kFrontend);
    hello.lane = lane;
    return hello;
  }
  net::Connections link_to_frontend() {
    return {net::Connection{greet_frontend(builders_hello(net::Lane::messages))},
            net::Connection{greet_frontend(builders_hello(net::Lane::bulk))}};
  }
  static bool is_dropped(net::Socket& socket) {
    socket.non_blocking(true);
    return eventually([&] {
      std::array<char, 64> bytes{};
      net::ErrorCode error;
      socket.read_some(asio::buffer(bytes), error);
      return error && error != asio::error::would_block;
    });
  }
  std::string dial_failure(TestPeer& peer) {
    EXPECT_TRUE(eventually([&] { return peer.seen().dial_failures.contains(kFrontend); }));
    return peer.seen().dial_failures[kFrontend];
  }

  Config config = test_hall();
  asio::io_context context;
  std::optional<TestPeer> frontend{std::in_place, config, kFrontend};
};

TEST_F(SocketHostTest, FramesOfEverySizeArriveWholeAndInOrder) {
  TestPeer builder(config, kBuilder);
  ASSERT_TRUE(frontend->sees_links(kBuilder, {true}));
  const std::vector<std::size_t> sizes{0, 1, 0, 4095, 4096, 70'001, 0, 512 << 10, 9'000'001, 3};
  constexpr unsigned kCount = 100;
  // Held until they have arrived, as a front-end holds its slots (Host::send).
  std::vector<Bytes> payloads;
  for (unsigned i = 0; i < kCount; ++i) payloads.push_back(patterned(sizes[i % sizes.size()], i));
  frontend->on_loop([&] {
    for (unsigned i = 0; i < kCount; ++i) {
      frontend->host.send(kBuilder, StatusReply{std::string(4UL * i * i, static_cast<char>(i))},
                          payloads[i]);
      frontend->host.send(kBuilder, FragmentData{.offset = i}, payloads[i]);
    }
  });
  ASSERT_TRUE(builder.sees_messages(2UL * kCount));
  // Each of the link's two connections keeps its own order.
  auto messages = builder.seen().messages;
  std::ranges::stable_partition(
      messages, [](const auto& seen) { return std::holds_alternative<StatusReply>(seen.message); });
  for (unsigned i = 0; i < kCount; ++i) {
    const auto& bulk = messages[kCount + i];
    EXPECT_EQ(std::get<FragmentData>(bulk.message).offset, i);
    EXPECT_TRUE(bulk.payload.text() == messages[i].payload.text()) << i;
    EXPECT_EQ(messages[i].from, kFrontend);
    EXPECT_EQ(std::get<StatusReply>(messages[i].message).json,
              std::string(4UL * i * i, static_cast<char>(i)));
    EXPECT_TRUE(messages[i].payload.text() == patterned(sizes[i % sizes.size()], i).text()) << i;
  }
}

TEST_F(SocketHostTest, PayloadsLandWhereTheNodeSaysAlsoFromItself) {
  TestPeer builder(config, kBuilder);
  ASSERT_TRUE(frontend->sees_links(kBuilder, {true}));
  const Bytes place = Bytes::allocate(100'000);
  builder.on_loop([&] { builder.landing_place = place; });
  unsigned count = 0;
  for (TestPeer* sender : {&*frontend, &builder}) {
    const Bytes payload = patterned(place.size(), ++count);
    sender->send(kBuilder, FragmentData{}, payload);
    ASSERT_TRUE(builder.sees_messages(count));
    EXPECT_EQ(builder.seen().messages.back().payload.data(), place.data());
    EXPECT_TRUE(place.text() == payload.text());
  }
}

TEST_F(SocketHostTest, ALinkComesBackAfterARestart) {
  TestPeer builder(config, kBuilder);
  ASSERT_TRUE(builder.sees_links(kFrontend, {true}));
  frontend.reset();
  ASSERT_TRUE(builder.sees_links(kFrontend, {true, false}));
  EXPECT_EQ(dial_failure(builder), "Connection refused");
  frontend.emplace(config, kFrontend);
  EXPECT_TRUE(builder.sees_links(kFrontend, {true, false, true}));
}

TEST_F(SocketHostTest, ANewerConnectionReplacesTheOlderButNotTheReverse) {
  net::Connections first = link_to_frontend();
  std::array late{call_frontend(), call_frontend()};
  const net::Connections third = link_to_frontend();
  EXPECT_TRUE(is_dropped(first.messages.socket));
  EXPECT_TRUE(is_dropped(first.bulk.value().socket));
  for (const net::Lane lane : {net::Lane::messages, net::Lane::bulk}) {
    Hello hello = builders_hello(lane);
    asio::write(late.at(raw(lane)), asio::buffer(&hello, sizeof hello));
    asio::read(late.at(raw(lane)), asio::buffer(&hello, sizeof hello));
  }
  for (net::Socket& socket : late) EXPECT_TRUE(is_dropped(socket));
  EXPECT_TRUE(frontend->sees_links(kBuilder, {true, false, true}));
}

TEST_F(SocketHostTest, AnyClientGetsTheStatus) {
  TestPeer client(config, SocketHost::new_client(), [](NodeId peer) { return peer == kFrontend; });
  ASSERT_TRUE(client.sees_links(kFrontend, {true}));
  client.send(kFrontend, StatusRequest{});
  ASSERT_TRUE(client.sees_messages(1));
  const auto status =
      nlohmann::json::parse(std::get<StatusReply>(client.seen().messages[0].message).json);
  EXPECT_EQ(status["name"], "frontend-0");
  EXPECT_EQ(status["pid"], getpid());
  EXPECT_EQ(status["warnings"][0], "caf\uFFFD");
  EXPECT_TRUE(frontend->seen().messages.empty());
}

TEST_F(SocketHostTest, HostNamesAreLookedUp) {
  config.hosts.clear();
  config.hosts[kFrontend] = "localhost";
  frontend.emplace(config, kFrontend);
  TestPeer builder(config, kBuilder, [](NodeId peer) { return peer == kFrontend; });
  EXPECT_TRUE(builder.sees_links(kFrontend, {true}));
}

TEST_F(SocketHostTest, ACallerLearnsThatItIsNotInTheHall) {
  Config larger = config;
  larger.hall.builders = 3;
  larger.hosts[builder_node(2)] = larger.hosts[kBuilder];
  TestPeer stranger(larger, builder_node(2), [](NodeId peer) { return peer == kFrontend; });
  EXPECT_EQ(dial_failure(stranger), "its configuration has no builder-2");
  EXPECT_TRUE(frontend->seen().links.empty());
}

TEST_F(SocketHostTest, AWrongVersionOrReceiverIsRefused) {
  Hello newer = Hello::between(kBuilder, kFrontend);
  ++newer.version;
  EXPECT_THAT(net::objection_to_answer(newer, net::Hello::between(kFrontend, kBuilder)),
              HasSubstr("protocol version"));
  for (const Hello& hello : {newer, Hello::between(kBuilder, frontend_node(1)),
                             Hello::between(NodeId{Role{77}, 0}, kFrontend)}) {
    net::Socket socket = greet_frontend(hello);
    EXPECT_TRUE(is_dropped(socket));
  }
  EXPECT_TRUE(frontend->seen().links.empty());
}

TEST_F(SocketHostTest, StrayAndSilentConnectionsAreDropped) {
  net::Socket browser = call_frontend();
  asio::write(browser, asio::buffer("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n"));
  EXPECT_TRUE(is_dropped(browser));

  std::vector<net::Socket> silent;
  while (silent.size() < net::Listener::kMaxStrangers + 10) silent.push_back(call_frontend());
  TestPeer builder(config, kBuilder);
  EXPECT_TRUE(builder.sees_links(kFrontend, {true}));
  for (net::Socket& socket : silent) EXPECT_TRUE(is_dropped(socket));
}

TEST_F(SocketHostTest, AnOversizedOrUndecodableFrameBreaksTheLink) {
  for (const net::FramePrefix prefix : {net::FramePrefix{~0U, 0}, {4, ~0U}, {0, 0}}) {
    net::Connections link = link_to_frontend();
    asio::write(link.messages.socket, asio::buffer(&prefix, sizeof prefix));
    EXPECT_TRUE(is_dropped(link.messages.socket));
    EXPECT_TRUE(is_dropped(link.bulk.value().socket));
  }
  EXPECT_TRUE(frontend->seen().messages.empty());
}

TEST_F(SocketHostTest, APeerThatNeverReadsLosesItsLinkAndFreesThePayloads) {
  const net::Connections deaf = link_to_frontend();
  const auto buffer = std::make_shared<std::array<std::byte, 16 << 20>>();
  for (int i = 0; i < 200; ++i) {
    frontend->send(kBuilder, FragmentData{}, Bytes({buffer, buffer->data()}, buffer->size()));
  }
  EXPECT_TRUE(frontend->sees_links(kBuilder, {true, false}));
  EXPECT_EQ(buffer.use_count(), 1);
}

TEST_F(SocketHostTest, AMessageDoesNotWaitBehindBulkBytes) {
  net::Connections link = link_to_frontend();
  ASSERT_TRUE(frontend->sees_links(kBuilder, {true}));
  frontend->send(kBuilder, FragmentData{}, patterned(64 << 20));  // Nobody reads these.
  frontend->send(kBuilder, Drain{});
  HallFingerprint fingerprint;
  net::FramePrefix prefix;
  asio::read(link.messages.socket, std::array{asio::buffer(&fingerprint, sizeof fingerprint),
                                              asio::buffer(&prefix, sizeof prefix)});
  std::string message(prefix.message_bytes, '\0');
  asio::read(link.messages.socket, asio::buffer(message));
  EXPECT_EQ(message, encode_message(Drain{}));
}

TEST_F(SocketHostTest, ATakenPortIsNamed) {
  EXPECT_THAT([&] { SocketHost(config, kFrontend); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("Address already in use")));
}

TEST_F(SocketHostTest, OffloadedWorkRunsInOrderAndReportsWhatItThrew) {
  std::vector<std::string> threads;
  std::vector<std::pair<int, bool>> results;
  frontend->on_loop([&] {
    for (int job = 0; job < 3; ++job) {
      frontend->host.offload(
          Host::Pool::compute,
          [&, job] {
            std::array<char, 16> name{};
            pthread_getname_np(pthread_self(), name.data(), name.size());
            threads.emplace_back(name.data());
            if (job == 1) throw std::runtime_error("failed");
          },
          [&, job](const std::exception_ptr& thrown) { results.emplace_back(job, !!thrown); });
    }
  });
  ASSERT_TRUE(eventually([&] { return frontend->on_loop([&] { return results.size() == 3; }); }));
  EXPECT_EQ(results, (decltype(results){{0, false}, {1, true}, {2, false}}));
  EXPECT_EQ(threads, std::vector<std::string>(3, "compute"));
}

}  // namespace
}  // namespace trainline
