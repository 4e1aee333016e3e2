// A hall that is set up for the middle 256 of a module's 512 rows.

#include <gtest/gtest.h>

#include <cstring>

#include "sources/packet_sorter.h"

namespace trainline {
namespace {

class HalfTheRows : public testing::Test {
 protected:
  // A packet's first pixels are its number.
  void send(unsigned first, unsigned last, std::optional<unsigned> lost = {}) {
    ++train_;
    for (unsigned packet = first; packet <= last; ++packet) {
      if (packet == lost) continue;
      const jungfrau::Header header{.frame = train_, .packet = packet, .bunch_id = train_};
      std::vector<std::byte>& datagram = datagrams_.emplace_back(jungfrau::kPacketBytes);
      std::memcpy(datagram.data(), &header, sizeof header);
      std::memcpy(datagram.data() + sizeof header, &packet, sizeof packet);
      sorter_.add(datagram, 0, now_);
    }
    sorter_.advance(now_ += 101ms);
  }

  void take(const PacketSorter::Train& train) {
    if (train.fault) return causes_.push_back(train.fault->cause);
    ++stored_;
    unsigned expected = 32;
    for (const std::byte* pixels : train.frames.at(0).packets) {
      EXPECT_EQ(std::memcmp(pixels, &expected, sizeof expected), 0) << expected;
      ++expected;
    }
  }

  Instant now_{1h};
  std::uint64_t train_ = 0;
  unsigned stored_ = 0;
  std::vector<std::string> causes_;
  std::deque<std::vector<std::byte>> datagrams_;
  PacketSorter sorter_{{.shape = {1, 1, 256, 1024}}, 0, [this](const auto& train) { take(train); }};
};

TEST_F(HalfTheRows, TheFirstTrainIsStoredAndNothingCountsAsLost) {
  for (int train = 0; train < 3; ++train) send(32, 95);
  EXPECT_EQ(stored_, 3);
  const PacketCounts& counts = sorter_.counts();
  EXPECT_EQ(counts.lost_on_wire + counts.foreign + counts.surplus, 0);
}

TEST_F(HalfTheRows, WholeFramesAreNeverStoredWhicheverPacketIsLost) {
  for (unsigned lost = 0; lost < 128; ++lost) send(0, 127, lost);
  EXPECT_EQ(stored_, 0);
  EXPECT_TRUE(causes_.at(64).starts_with("sends 512 rows")) << causes_.at(64);
}

}  // namespace
}  // namespace trainline
