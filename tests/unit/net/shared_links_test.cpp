// Links between nodes of one machine, which lend each other their payloads.

#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <random>
#include <thread>

#include "may_borrow.h"
#include "security/credentials.h"
#include "test_peer.h"

namespace trainline {
namespace {

constexpr NodeId kBuilder = builder_node(0);
constexpr NodeId kStorage = storage_node(0);

unsigned pages_shared() {
  std::ifstream maps("/proc/self/maps");
  unsigned count = 0;
  for (std::string line; std::getline(maps, line);) {
    count += line.find("trainline-link") != std::string::npos ? 1 : 0;
  }
  return count;
}

// Holds up a node's loop, as a pause of its process would.
class Pause {
 public:
  explicit Pause(TestPeer& peer) {
    peer.host.post([over = over_.get_future().share()] { over.wait(); });
  }
  ~Pause() { over_.set_value(); }

 private:
  std::promise<void> over_;
};

// The parameter is whether the hall has credentials, and so signs its frames.
class SharedLinks : public testing::TestWithParam<bool> {
 protected:
  SharedLinks() {
    config_.hall.shared_memory = true;
    if (!GetParam()) return;
    // The hall has no such node, so all that runs stays on loopback.
    config_.hosts[{Role::device_server, 0}] = "elsewhere.invalid";
    config_.hall.secrets_dir = secrets_;
    security::make_secrets(config_);
  }
  ~SharedLinks() override { std::filesystem::remove_all(secrets_); }
  void SetUp() override {
    if (!may_borrow()) GTEST_SKIP() << kMayNotBorrow;
  }

  // The first payload each way comes with an offer of loans.
  void link(const Config& storages_config) {
    storage_.emplace(storages_config, kStorage);
    builder_.emplace(config_, kBuilder);
    ASSERT_TRUE(builder_->sees_links(kStorage, {true}) && storage_->sees_links(kBuilder, {true}));
    builder_->send(kStorage, PieceData{}, noise_);
    storage_->send(kBuilder, PieceData{}, noise_);
    ASSERT_TRUE(builder_->sees_messages(1) && storage_->sees_messages(1));
  }

  // Of all sizes: some are too small to be lent.
  std::vector<Bytes> send_many(TestPeer& from, NodeId to) {
    std::vector<Bytes> sent;
    while (sent.size() < 200) {
      const std::size_t most = noise_.size() / 2 >> random_() % 10;
      sent.push_back(noise_.slice(random_() % most, random_() % most));
    }
    from.on_loop([&] {
      std::uint32_t number = 0;
      for (const Bytes& it : sent) from.host.send(to, PieceData{.offset = ++number}, it);
    });
    return sent;
  }

  static void expect_all(TestPeer& peer, const std::vector<Bytes>& sent) {
    ASSERT_TRUE(peer.sees_messages(1 + sent.size()));
    const std::vector<TestPeer::Received> got = peer.seen().messages;
    for (std::size_t i = 1; i < got.size(); ++i) {
      ASSERT_EQ(std::get<PieceData>(got[i].message).offset, i);
      ASSERT_TRUE(got[i].payload.text() == sent[i - 1].text()) << i;
    }
  }

  static std::uint64_t shared_bytes(TestPeer& peer) {
    const std::size_t before = peer.seen().messages.size();
    peer.send(peer.host.self(), StatusRequest{});
    EXPECT_TRUE(peer.sees_messages(before + 1));
    const auto [json] = std::get<StatusReply>(peer.seen().messages.back().message);
    return nlohmann::json::parse(json).value("shared_memory_bytes", 0);
  }

  const std::filesystem::path secrets_ =
      std::filesystem::temp_directory_path() / ("shared-links-" + std::to_string(::getpid()));
  Config config_ = test_hall();
  const Bytes noise_ = patterned(4 << 20);
  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): a failure must come again.
  std::optional<TestPeer> storage_;
  std::optional<TestPeer> builder_;
};

TEST_P(SharedLinks, BothEndsMayLendAtOnceAndAllComesInOrder) {
  link(config_);
  const std::vector<Bytes> down = send_many(*builder_, kStorage);
  const std::vector<Bytes> up = send_many(*storage_, kBuilder);
  expect_all(*storage_, down);
  expect_all(*builder_, up);
  EXPECT_GT(shared_bytes(*storage_), 10 << 20);
  EXPECT_GT(shared_bytes(*builder_), 10 << 20);
}

TEST_P(SharedLinks, APausedReaderHoldsUpNothingElseAndMissesNothing) {
  link(config_);
  std::vector<Bytes> sent;
  {
    const Pause pause(*storage_);
    sent = send_many(*builder_, kStorage);
    const unsigned ticks = builder_->seen().ticks;
    ASSERT_TRUE(eventually([&] { return builder_->seen().ticks > ticks + 20; }));
  }
  expect_all(*storage_, sent);
}

// Grants are sized by it. If they ran out before the answer came, each would be smaller than the
// last.
TEST_P(SharedLinks, ALenderThatWaitsForACoreShowsInTheRoundTrip) {
  link(config_);
  {
    const Pause pause(*builder_);
    storage_->on_loop([&] { storage_->host.send(kBuilder, PiecePull{}, {}); });
    std::this_thread::sleep_for(60ms);
  }
  builder_->send(kStorage, PieceData{}, noise_);
  ASSERT_TRUE(storage_->sees_messages(2));
  // A prompt loan of an earlier grant does not hide it.
  storage_->send(kBuilder, PiecePull{});
  builder_->send(kStorage, PieceData{}, noise_);
  ASSERT_TRUE(storage_->sees_messages(3));
  Host::Path path;
  storage_->on_loop([&] { path = storage_->host.path_from(kBuilder); });
  EXPECT_GE(path.loaded_round_trip, 60ms);
}

TEST_P(SharedLinks, APayloadIsLetGoSoonAfterItHasArrived) {
  link(config_);
  const auto buffer = std::make_shared<std::array<std::byte, 1 << 20>>();
  builder_->send(kStorage, PieceData{}, Bytes({buffer, buffer->data()}, buffer->size()));
  ASSERT_TRUE(storage_->sees_messages(2));
  EXPECT_EQ(shared_bytes(*storage_), buffer->size());
  EXPECT_TRUE(eventually([&] { return buffer.use_count() == 1; }));
}

TEST_P(SharedLinks, MemoryThatASenderHasReusedAfterItsEndIsNeverDelivered) {
  link(config_);
  EXPECT_EQ(pages_shared(), 4);
  {
    const Pause pause(*storage_);
    builder_->send(kStorage, PieceData{}, noise_);
    builder_.reset();
    std::ranges::fill(noise_.span(), std::byte{0});
  }
  EXPECT_TRUE(storage_->sees_links(kBuilder, {true, false}));
  EXPECT_EQ(storage_->seen().messages.size(), 1);
  EXPECT_EQ(pages_shared(), 0);
}

TEST_P(SharedLinks, APeerThatTakesNoLoansLosesItsLinkAndFreesThePayloads) {
  link(config_);
  const Pause pause(*storage_);
  const auto buffer = std::make_shared<std::array<std::byte, 16 << 20>>();
  for (int i = 0; i < 200; ++i) {
    builder_->send(kStorage, PieceData{}, Bytes({buffer, buffer->data()}, buffer->size()));
  }
  EXPECT_TRUE(builder_->sees_links(kStorage, {true, false}));
  EXPECT_EQ(buffer.use_count(), 1);
}

TEST_P(SharedLinks, AnEndThatSharesNoMemoryGetsAllOverTcp) {
  Config without = config_;
  without.hall.shared_memory = false;
  link(without);
  const std::vector<Bytes> down = send_many(*builder_, kStorage);
  const std::vector<Bytes> up = send_many(*storage_, kBuilder);
  expect_all(*storage_, down);
  expect_all(*builder_, up);
  EXPECT_EQ(shared_bytes(*builder_) + shared_bytes(*storage_), 0);
}

INSTANTIATE_TEST_SUITE_P(, SharedLinks, testing::Bool());

}  // namespace
}  // namespace trainline
