#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "config/addresses.h"
#include "net/handshake.h"
#include "net/sockets.h"
#include "test_peer.h"

namespace trainline {
namespace {

namespace asio = boost::asio;
namespace fs = std::filesystem;
using End = net::Handshake::End;
using security::Credentials;
using security::Rank;
using testing::HasSubstr;

constexpr NodeId kControl = control_node(0);
constexpr NodeId kBuilder = builder_node(0);

class CredentialsTest : public testing::Test {
 protected:
  CredentialsTest() {
    // The hall has no such node, so all that runs stays on loopback.
    config.hosts[{Role::device_server, 0}] = "elsewhere.invalid";
    config.hall.secrets_dir = folder / "all";
    security::make_secrets(config);
  }
  ~CredentialsTest() override { fs::remove_all(folder); }

  // The configuration on a machine that has only this rank's folder.
  Config as(Rank rank) {
    Config copy = config;
    copy.hall.secrets_dir = folder / rank_name(rank);
    if (fs::create_directory(copy.hall.secrets_dir)) {
      fs::copy(config.hall.secrets_dir / rank_name(rank), copy.hall.secrets_dir / rank_name(rank));
    }
    return copy;
  }
  Credentials of(Rank rank) { return *security::credentials_of(as(rank)); }
  Credentials of_observer_claiming(Rank rank) {
    Credentials credentials = of(Rank::observer);
    credentials.rank = rank;
    return credentials;
  }
  [[nodiscard]] net::Endpoint control_endpoint() const {
    const Address address = address_of(config, kControl);
    return {asio::ip::make_address(address.host), address.port};
  }

  using Prover = std::function<net::Proof(const net::Handshake&)>;
  bool is_admitted(const net::Greeting& greeting, const Prover& prove) {
    net::Handshake handshake{.caller = greeting};
    net::Socket socket(context);
    socket.connect(control_endpoint());
    net::ErrorCode error;
    asio::write(socket, asio::buffer(&greeting, greeting.size()), error);
    asio::read(socket, asio::buffer(&handshake.listener, sizeof(net::Greeting)), error);
    net::Proof proof = prove(handshake);
    asio::write(socket, asio::buffer(&proof, sizeof proof), error);
    asio::read(socket, asio::buffer(&proof, sizeof proof), error);
    return !error;
  }
  bool is_admitted(NodeId self, const Credentials& own) {
    return is_admitted(net::greeting_between(self, kControl, &own),
                       [&](const auto& handshake) { return handshake.prove(End::caller, own); });
  }

  // How many of the messages reach a control node's logic.
  std::size_t count_delivered(Rank rank, const std::vector<Message>& messages) {
    TestPeer control(config, kControl);
    TestPeer client(as(rank), SocketHost::new_client(),
                    [](NodeId peer) { return peer == kControl; });
    EXPECT_TRUE(client.sees_links(kControl, {true}));
    for (const Message& message : messages) client.send(kControl, message);
    client.send(kControl, StatusRequest{});
    EXPECT_TRUE(eventually([&] {
      answers = client.seen().messages;
      return !answers.empty() && std::holds_alternative<StatusReply>(answers.back().message);
    }));
    return control.seen().messages.size();
  }

  const fs::path folder = fs::temp_directory_path() / ("secrets-" + std::to_string(getpid()));
  Config config = test_hall();
  asio::io_context context;
  std::vector<TestPeer::Received> answers;
};

TEST_F(CredentialsTest, NodesWithTheSameSecretsExchangePayloads) {
  TestPeer control(config, kControl);
  TestPeer builder(as(Rank::node), kBuilder);
  ASSERT_TRUE(builder.sees_links(kControl, {true}));
  builder.send(kControl, PieceData{}, patterned(100'000));
  ASSERT_TRUE(control.sees_messages(1));
  EXPECT_TRUE(
      std::ranges::equal(control.seen().messages[0].payload.span(), patterned(100'000).span()));
}

// Carries connections to `target`, and changes a letter wherever it sees `word`.
class FaultyLink {
 public:
  FaultyLink(const net::Endpoint& own, net::Endpoint target, std::string word)
      : acceptor_(context_, own), target_(std::move(target)), word_(std::move(word)) {
    accept();
    thread_ = std::jthread([this] { context_.run(); });
  }
  ~FaultyLink() { context_.stop(); }

 private:
  using Side = std::shared_ptr<net::Socket>;

  void accept() {
    const auto caller = std::make_shared<net::Socket>(context_);
    acceptor_.async_accept(*caller, [this, caller](net::ErrorCode error) {
      const auto listener = std::make_shared<net::Socket>(context_);
      listener->connect(target_, error);
      carry(caller, listener);
      carry(listener, caller);
      accept();
    });
  }

  void carry(const Side& from, const Side& to) {
    const auto bytes = std::make_shared<std::string>(65536, '\0');
    from->async_read_some(asio::buffer(*bytes), [=, this](net::ErrorCode error, std::size_t size) {
      if (const auto at = bytes->find(word_); at != std::string::npos) ++bytes->at(at);
      if (!error) asio::write(*to, asio::buffer(*bytes, size), error);
      if (!error) return carry(from, to);
      to->close(error);
    });
  }

  asio::io_context context_;
  asio::ip::tcp::acceptor acceptor_;
  net::Endpoint target_;
  std::string word_;
  std::jthread thread_;
};

// Known issue 3.11.
TEST_F(CredentialsTest, APieceThatIsChangedOnItsWayIsNotTaken) {
  TestPeer control(config, kControl);
  Config beyond = as(Rank::node);
  beyond.hall.base_port += kHallPorts;
  const FaultyLink link({control_endpoint().address(), address_of(beyond, kControl).port},
                        control_endpoint(), std::string(16, 'x'));
  TestPeer builder(beyond, kBuilder);
  ASSERT_TRUE(builder.sees_links(kControl, {true}));
  const Bytes piece = Bytes::allocate(10'000);
  std::ranges::fill(piece.span(), std::byte{'x'});
  builder.send(kControl, PieceData{}, piece);
  ASSERT_TRUE(eventually([&] {
    return !control.seen().messages.empty() || control.seen().links[kBuilder].size() > 1;
  }));
  const auto taken = control.seen().messages;
  const bool is_changed =
      !taken.empty() && !std::ranges::equal(taken[0].payload.span(), piece.span());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_changed), "is_changed");
}

TEST_F(CredentialsTest, ACallerCannotRiseAboveItsKey) {
  TestPeer control(config, kControl);
  const NodeId client = SocketHost::new_client();
  EXPECT_FALSE(is_admitted(kBuilder, of(Rank::operator_)));
  EXPECT_FALSE(is_admitted(kBuilder, of_observer_claiming(Rank::node)));
  EXPECT_FALSE(is_admitted(client, of_observer_claiming(Rank::operator_)));
  EXPECT_FALSE(is_admitted(client, of_observer_claiming(Rank{77})));
  EXPECT_FALSE(is_admitted(net::greeting_between(client, kControl, nullptr),
                           [](const auto&) { return net::Proof{}; }));
  EXPECT_TRUE(control.seen().links.empty());
  EXPECT_TRUE(is_admitted(client, of(Rank::observer)));
}

TEST_F(CredentialsTest, AProofHoldsForOneEndOfOneConnection) {
  const TestPeer control(config, kControl);
  const Credentials own = of(Rank::node);
  const net::Greeting greeting = net::greeting_between(kBuilder, kControl, &own);
  net::Proof used;
  EXPECT_TRUE(
      is_admitted(greeting, [&](const auto& it) { return used = it.prove(End::caller, own); }));
  EXPECT_FALSE(is_admitted(greeting, [&](const auto&) { return used; }));
  EXPECT_FALSE(is_admitted(greeting, [&](const auto& it) { return it.prove(End::listener, own); }));
  EXPECT_FALSE(is_admitted(greeting, [&](const auto&) { return net::Proof{.size = ~0U}; }));
}

TEST_F(CredentialsTest, AListenerMustProveThatItIsANode) {
  asio::ip::tcp::acceptor acceptor(context, control_endpoint());
  TestPeer builder(config, kBuilder, [](NodeId peer) { return peer == kControl; });
  const Credentials own = of_observer_claiming(Rank::node);
  net::Handshake handshake{.listener = net::greeting_between(kControl, kBuilder, &own)};
  auto socket = acceptor.accept();
  asio::read(socket, asio::buffer(&handshake.caller, sizeof(net::Greeting)));
  asio::write(socket, asio::buffer(&handshake.listener, sizeof(net::Greeting)));
  const net::Proof proof = handshake.prove(End::listener, own);
  asio::write(socket, asio::buffer(&proof, sizeof proof));
  ASSERT_TRUE(eventually([&] { return builder.seen().dial_failures.contains(kControl); }));
  EXPECT_THAT(builder.seen().dial_failures[kControl], HasSubstr("does not have the key"));
  EXPECT_TRUE(builder.seen().links.empty());
}

TEST_F(CredentialsTest, ANodeTakesFromAClientOnlyWhatItsRankAllows) {
  const std::vector<Message> looks{Subscribe{}, Propose{{Barrier{}}}, PieceRequest{}, Watch{}};
  // An operator sends pieces to import constants.
  const std::vector<Message> acts{Propose{{DeleteRun{}}},
                                  Propose{{Retune{}}},
                                  Propose{{WithdrawStart{}}},
                                  StartRequest{.request = 7},
                                  StopRequest{},
                                  PieceOffer{},
                                  PieceData{}};
  const std::vector<Message> of_nodes{Propose{{Decide{}}},
                                      Propose{{Barrier{}, Hold{}}},
                                      Propose{{StartRun{}}},
                                      ControlBeat{},
                                      CatalogEntry{},
                                      Pull{},
                                      Closed{}};
  EXPECT_EQ(count_delivered(Rank::observer, looks), looks.size());
  EXPECT_EQ(count_delivered(Rank::observer, acts), 0);
  const Reply refusal = std::get<Reply>(answers.front().message);
  EXPECT_EQ(refusal.request, 7);
  EXPECT_EQ(refusal.result, Reply::Result::failed);
  EXPECT_EQ(count_delivered(Rank::observer, of_nodes), 0);
  EXPECT_EQ(count_delivered(Rank::operator_, acts), acts.size());
  EXPECT_EQ(count_delivered(Rank::operator_, of_nodes), 0);
}

}  // namespace
}  // namespace trainline
