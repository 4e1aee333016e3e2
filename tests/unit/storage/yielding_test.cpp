#include <gmock/gmock.h>

#include "protocol/transfer/piece_receiver.h"
#include "storage/yielding_sender.h"

namespace trainline {
namespace {

class ListeningHost final : public Host {
 public:
  Instant time{1h};
  std::vector<std::pair<NodeId, Message>> sent;

  [[nodiscard]] NodeId self() const override { return storage_node(0); }
  Instant now() override { return time; }
  WallTime wall() override { return {}; }
  std::uint64_t random() override { return 0; }
  void send(NodeId to, const Message& message, Bytes /*payload*/) override {
    sent.emplace_back(to, message);
  }
  void tick_within(Duration /*wait*/) override {}
  [[nodiscard]] bool linked(NodeId /*peer*/) const override { return true; }
  void offload(Pool /*pool*/, std::function<void()> /*work*/, Done /*done*/) override {}
};

class Yielding : public testing::Test {
 protected:
  static Piece piece_of(std::size_t size, std::uint64_t train) {
    const Bytes bytes = Bytes::copy_of(std::string(size, 'x'));
    return {{{.train = TrainId{train}}, digest_of(bytes)}, bytes};
  }
  // Those that were sent to `to` since the last call.
  template <class Kind>
  std::vector<Kind> sent_to(NodeId to) {
    std::vector<Kind> found;
    for (const auto& [peer, message] : std::exchange(host.sent, {})) {
      const auto* wanted = std::get_if<Kind>(&message);
      if (peer == to && wanted != nullptr) found.push_back(*wanted);
    }
    return found;
  }

  static constexpr NodeId kPeer = storage_node(1);
  ListeningHost host;
  bool is_writing = false;
  SpareTime spare{host, 128 << 10, [this] { return is_writing; }};
};

TEST_F(Yielding, TheDiskIsUsedInGapsAndOtherwiseForASixteenthOfTheTime) {
  is_writing = true;
  const Instant began = spare.begin_step();
  EXPECT_TRUE(spare.may_use_disk()) << "between runs, steps overlap";
  spare.note_beam(1);
  EXPECT_FALSE(spare.may_use_disk());
  host.time += 10ms;
  spare.end_step(began);
  host.time += 149ms;
  EXPECT_FALSE(spare.may_use_disk());
  is_writing = false;
  EXPECT_TRUE(spare.may_use_disk());
  is_writing = true;
  host.time += 1ms;
  EXPECT_TRUE(spare.may_use_disk());
}

TEST_F(Yielding, APieceIsOfferedSliceBySliceOnlyWhileTheBeamIsOn) {
  PieceSender sender(host, [](NodeId /*to*/, const PieceKey& /*key*/, bool /*accepted*/) {});
  YieldingSender yielding(sender, spare);
  const Piece piece = piece_of(3'000'000, 1);
  spare.note_beam(100'000'000);
  host.time += 1s;
  spare.note_beam(1);
  constexpr std::uint32_t kSlice = 500'000;

  yielding.send(kPeer, piece);
  yielding.send(kPeer, piece_of(10, 2));
  const auto first = sent_to<PieceOffer>(kPeer);
  ASSERT_EQ(first.size(), 1);
  EXPECT_EQ(first[0].info.digest.size, kSlice);
  EXPECT_FALSE(first[0].whole);
  yielding.on_pull(kPeer, {piece.info.key, 0, kSlice - 1});
  EXPECT_TRUE(sent_to<PieceOffer>(kPeer).empty());
  yielding.on_pull(kPeer, {piece.info.key, kSlice - 1, 1});
  EXPECT_EQ(sent_to<PieceOffer>(kPeer).at(0).info.digest.size, 2 * kSlice);

  host.time += 5s;
  yielding.on_pull(kPeer, {piece.info.key, kSlice, kSlice});
  const auto rest = sent_to<PieceOffer>(kPeer);
  ASSERT_EQ(rest.size(), 2);
  EXPECT_TRUE(rest[0].whole && rest[1].whole);
  EXPECT_EQ(rest[0].info, piece.info);
}

}  // namespace
}  // namespace trainline
