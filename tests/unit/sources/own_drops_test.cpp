// Packets that the front-end's own sockets drop are never put down to anything else.

#include <gtest/gtest.h>

#include <cstring>

#include "sources/dice.h"
#include "sources/packet_sorter.h"

namespace trainline {
namespace {

struct Kind {
  unsigned frames = 1;
  unsigned ports = 1;
  bool counts_frames = false;
};

class FullSockets : public testing::TestWithParam<Kind> {
 protected:
  static constexpr unsigned kPackets = 16;  // Of a frame.
  static constexpr Duration kPeriod = 2ms;

  static DetectorConfig detector() {
    DetectorConfig it{.shape = {1, GetParam().frames, 64, 1024}};
    it.beat.period = kPeriod;
    if (GetParam().ports == 2) it.udp.second_port = it.udp.port + 1;
    if (GetParam().counts_frames) it.udp.train_id = UdpConfig::TrainIdType::frame_number;
    return it;
  }

  // The port's packets are counted from the first train's.
  void send(unsigned port, std::uint64_t number) {
    const std::uint64_t frame = number / per_port_;
    const std::uint64_t train = frame / GetParam().frames + 1;
    const jungfrau::Header header{
        .frame = frame + 1,
        .packet = static_cast<std::uint32_t>(number % per_port_),
        .bunch_id = train,
        .time = train * (kPeriod / 100ns) + frame % GetParam().frames * 100,
        .row = static_cast<std::uint16_t>(port)};
    std::vector<std::byte>& datagram = datagrams_.emplace_back(jungfrau::kPacketBytes);
    std::memcpy(datagram.data(), &header, sizeof header);
    sorter_.advance(now_ += 1us);
    sorter_.add(datagram, port, now_);
  }

  void take(const PacketSorter::Train& train) {
    EXPECT_EQ(train.sighting.follows_drops, train.sighting.lost_before.value_or(0) != 0);
    if (!train.fault) return;
    ++faults_;
    EXPECT_EQ(train.fault->reason, Reason::packets_missing) << train.fault->cause;
    EXPECT_EQ(train.fault->cause, kDroppedHere);
  }

  const unsigned per_port_ = kPackets / GetParam().ports;
  Instant now_{1h};
  unsigned faults_ = 0;
  std::deque<std::vector<std::byte>> datagrams_;
  PacketSorter sorter_{detector(), 0, [this](const auto& train) { take(train); }};
};

TEST_P(FullSockets, EveryMissingPacketIsCountedAsLostHere) {
  const std::uint64_t per_train = std::uint64_t{per_port_} * GetParam().frames;
  Dice dice{1, 0};
  std::array<std::uint64_t, 2> next{};
  std::uint64_t dropped = 0;
  const auto send_all_before = [&](std::uint64_t end) {
    for (unsigned port = 0; port < GetParam().ports; ++port) {
      while (next.at(port) < end) send(port, next.at(port)++);
    }
  };
  for (std::uint64_t train = 1; train <= 3; ++train) send_all_before(train * per_train);
  // As after a stall, what the sockets kept comes all at once, and cut at any packet.
  for (int stall = 0; stall < 150; ++stall) {
    for (unsigned port = 0; port < GetParam().ports; ++port) {
      const std::uint64_t count = 1 + dice.below(6 * per_train);
      next.at(port) += count;
      dropped += count;
      sorter_.note_drops(port, now_);
    }
    send_all_before(std::max(next[0], next[1]) + 1 + dice.below(2 * per_train));
  }
  send_all_before((next[0] / per_train + 4) * per_train);
  sorter_.advance(now_ + 1s);
  sorter_.advance(now_ + 3s);

  EXPECT_GT(faults_, 100);
  const PacketCounts& counts = sorter_.counts();
  EXPECT_EQ(counts.lost_here, dropped);
  EXPECT_EQ(counts.lost_on_wire, 0);
  EXPECT_EQ(counts.foreign + counts.surplus + counts.late, 0);
}

INSTANTIATE_TEST_SUITE_P(, FullSockets,
                         testing::Values(Kind{1, 1}, Kind{1, 2}, Kind{4, 1}, Kind{4, 2},
                                         Kind{1, 1, true}, Kind{4, 1, true}));

}  // namespace
}  // namespace trainline
