#include "protocol/transfer/piece_receiver.h"

#include <gtest/gtest.h>

#include <deque>
#include <fstream>
#include <set>

namespace trainline {
namespace {

class ClientHost : public Host {
 public:
  std::deque<PiecePull> pulls;
  std::deque<std::function<void()>> jobs;

  [[nodiscard]] NodeId self() const override { return {Role::client, 7}; }
  Instant now() override { return Instant{1h}; }
  WallTime wall() override { return {}; }
  std::uint64_t random() override { return 0; }
  void send(NodeId /*to*/, const Message& message, Bytes /*payload*/) override {
    if (const auto* pull = std::get_if<PiecePull>(&message)) pulls.push_back(*pull);
  }
  void tick_within(Duration /*wait*/) override {}
  [[nodiscard]] bool linked(NodeId /*peer*/) const override { return true; }
  void offload(Pool /*pool*/, std::function<void()> work, Done done) override {
    jobs.emplace_back([work = std::move(work), done = std::move(done)] {
      work();
      done(nullptr);
    });
  }
};

class ClientsReceiver : public testing::Test {
 protected:
  ClientsReceiver() {
    receiver.set_handler(Role::storage, {[](auto...) { return true; },
                                         [this](NodeId, const PieceKey&, const auto& piece) {
                                           ended.emplace_back(piece ? piece->bytes.text() : "none");
                                         }});
  }
  // Offers `whole`, and answers the pulls from `sent`.
  void transfer(const std::string& sent) {
    const PieceInfo info{{}, digest_of(Bytes::copy_of(whole))};
    receiver.on_message(kNode, PieceOffer{info, info.digest.size, true}, {});
    for (; !host.pulls.empty(); host.pulls.pop_front()) {
      const auto [key, offset, size] = host.pulls.front();
      receiver.on_message(kNode, PieceData{key, offset}, Bytes::copy_of(sent.substr(offset, size)));
    }
  }

  static constexpr NodeId kNode = storage_node(1);
  const std::string whole = std::string(2'000'000, 'x');
  const std::string damaged = whole.substr(1) + 'y';
  ClientHost host;
  PieceReceiver receiver{host, {}, 0};
  std::vector<std::string> ended;
};

TEST_F(ClientsReceiver, HandsALargePieceOnOnlyOnceAnotherThreadHasCheckedIt) {
  for (const std::string& sent : {whole, damaged}) {
    transfer(sent);
    EXPECT_TRUE(ended.empty());
    ASSERT_EQ(host.jobs.size(), 1);
    std::exchange(host.jobs, {}).front()();
    EXPECT_TRUE(std::exchange(ended, {}) == std::vector{sent == whole ? whole : "none"});
  }
}

// It was asked twice, and offers the piece in steps again, just as the last bytes are pulled.
TEST_F(ClientsReceiver, ASenderThatBeginsAgainOwesNoBytesThatItHasTakenBack) {
  const std::string piece(136, 'x');
  const auto offer = [&](std::uint32_t size) {
    const PieceInfo info{{}, {size, digest_of(Bytes::copy_of(piece)).crc}};
    receiver.on_message(kNode, PieceOffer{info, 136, size == 136}, {});
  };
  const auto answer_pulls = [&](std::uint32_t offered) {
    for (; !host.pulls.empty(); host.pulls.pop_front()) {
      const PiecePull pull = host.pulls.front();
      pull.answer(offered, [&](std::uint32_t offset, std::size_t size) {
        receiver.on_message(kNode, PieceData{{}, offset},
                            Bytes::copy_of(piece.substr(offset, size)));
        return size;
      });
    }
  };
  offer(128);
  answer_pulls(128);
  offer(136);
  offer(128);
  answer_pulls(128);
  offer(136);
  answer_pulls(136);
  EXPECT_EQ(ended, std::vector{piece});
  EXPECT_EQ(receiver.bytes_in_flight(), 0U);
}

TEST_F(ClientsReceiver, ALateChecksumDoesNotVouchForTheNextTransfer) {
  transfer(whole);
  receiver.on_link(kNode, false);
  transfer(damaged);
  ASSERT_EQ(host.jobs.size(), 2);
  for (const auto& job : host.jobs) job();
  EXPECT_TRUE(ended == std::vector<std::string>(2, "none"));
}

class StorageHost final : public ClientHost {
 public:
  Duration elapsed{};

  [[nodiscard]] NodeId self() const override { return storage_node(0); }
  Instant now() override { return Instant{1h + elapsed}; }
};

class StoragesReceiver : public testing::Test {
 protected:
  StoragesReceiver() {
    receiver.set_handler(Role::builder, {[](auto...) { return true; },
                                         [this](NodeId, const PieceKey&, const auto& piece) {
                                           ++(piece ? received : refused);
                                         }});
    for (std::uint64_t train = 1; train <= kPieces; ++train) {
      const PieceInfo info{{.train = TrainId{train}}, digest_of(bytes)};
      receiver.on_message(builder_node(0), PieceOffer{info, info.digest.size, true}, {});
    }
  }

  static constexpr unsigned kPieces = 20;
  const Bytes bytes = Bytes::copy_of(std::string(1000, 'x'));
  StorageHost host;
  PieceReceiver receiver{host, {}, 1'000'000};
  unsigned received = 0;
  unsigned refused = 0;
};

TEST_F(StoragesReceiver, KeepsPiecesThatQueueOnASlowLink) {
  for (; !host.pulls.empty(); host.pulls.pop_front()) {
    host.elapsed += 1s;
    receiver.on_tick();
    const auto [key, offset, size] = host.pulls.front();
    receiver.on_message(builder_node(0), PieceData{key, offset}, bytes.slice(offset, size));
  }
  EXPECT_EQ(received, kPieces);
}

TEST_F(StoragesReceiver, GivesUpOnABuilderThatSendsNothing) {
  host.elapsed += 6s;
  receiver.on_tick();
  EXPECT_EQ(refused, kPieces);
}

// Clearing a huge page for each would leave a node that has fallen behind no time to catch up.
TEST(BackloggedReceiver, TouchesLittleMoreMemoryThanItsSmallPiecesFill) {
  const auto resident_bytes = [] {
    std::size_t all = 0, resident = 0;
    std::ifstream("/proc/self/statm") >> all >> resident;
    return resident * Bytes::kPage;
  };
  constexpr unsigned kPieces = 100, kLargest = 1'100'000;
  const Bytes bytes = Bytes::copy_of(std::string(100'000, 'x'));
  StorageHost host;
  PieceReceiver receiver{host, {}, kPieces * kLargest};
  std::vector<Piece> held;
  receiver.set_handler(Role::builder, {[](auto...) { return true; },
                                       [&](NodeId, const PieceKey&, const auto& piece) {
                                         held.push_back(piece.value());
                                       }});
  const std::size_t before = resident_bytes();
  for (std::uint64_t train = 1; train <= kPieces; ++train) {
    const PieceInfo info{{.train = TrainId{train}}, digest_of(bytes)};
    receiver.on_message(builder_node(0), PieceOffer{info, kLargest, true}, {});
    for (; !host.pulls.empty(); host.pulls.pop_front()) {
      const auto [key, offset, size] = host.pulls.front();
      receiver.on_message(builder_node(0), PieceData{key, offset}, bytes.slice(offset, size));
    }
  }
  ASSERT_EQ(held.size(), kPieces);
  // A sanitizer's own memory takes a part of this.
  EXPECT_LT(resident_bytes(), before + 10 * kPieces * bytes.size());
  EXPECT_EQ(receiver.reserved_bytes(), kPieces * kLargest);
  held.clear();
  EXPECT_EQ(receiver.reserved_bytes(), 0);
}

// It has memory for four pieces.
class CrampedReceiver : public testing::Test {
 protected:
  CrampedReceiver() {
    const PieceReceiver::Handler handler{[](auto...) { return true; },
                                         [this](NodeId from, const PieceKey&, const auto& piece) {
                                           if (!piece) refused.insert(from);
                                         }};
    for (const Role role : {Role::builder, Role::client}) receiver.set_handler(role, handler);
  }
  void offer(NodeId from, unsigned pieces) {
    const RunId run = from.role == Role::client ? track_id(RunId{1}, 0) : RunId{1};
    for (; pieces > 0; --pieces) {
      const PieceInfo info{{.range = {run}, .train = TrainId{++train}}, {.size = 1000}};
      receiver.on_message(from, PieceOffer{info, 1000, true}, {});
    }
  }
  void wait_with_signs_of(NodeId sender) {
    host.elapsed += 1s;
    receiver.on_message(sender, Ping{}, {});
    receiver.on_tick();
  }

  StorageHost host;
  PieceReceiver receiver{host, {}, 4000};
  std::uint64_t train = 0;
  std::set<NodeId> refused;
};

TEST_F(CrampedReceiver, KeepsHalfOfItsMemoryFromSources) {
  offer({Role::client, 1}, 20);
  EXPECT_EQ(receiver.reserved_bytes(), 2000);
  offer(builder_node(0), 20);
  EXPECT_EQ(receiver.reserved_bytes(), 4000);
}

TEST_F(CrampedReceiver, GivesASilentSendersMemoryToOneThatWaitsButOnlyOnce) {
  offer(builder_node(0), 20);
  offer(builder_node(1), 1);
  wait_with_signs_of(builder_node(1));
  EXPECT_EQ(std::exchange(refused, {}), std::set{builder_node(0)});
  EXPECT_EQ(receiver.reserved_bytes(), 1000);

  train = 0;
  offer(builder_node(0), 20);  // Its link is only slow, so it starts again.
  wait_with_signs_of(builder_node(1));
  EXPECT_TRUE(refused.empty());
}

TEST_F(CrampedReceiver, DoesSoAgainIfItFallsSilentWithOtherPieces) {
  offer(builder_node(1), 1);
  for (int pause = 0; pause < 2; ++pause) {
    offer(builder_node(0), 20);
    wait_with_signs_of(builder_node(1));
    EXPECT_EQ(std::exchange(refused, {}), std::set{builder_node(0)}) << pause;
  }
}

}  // namespace
}  // namespace trainline
