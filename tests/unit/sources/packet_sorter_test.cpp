#include "sources/packet_sorter.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <cstring>
#include <random>

namespace trainline {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;

// Trains of three frames of two packets. A packet's first pixels say where it belongs.
class PacketSorterTest : public ::testing::Test {
 protected:
  static constexpr unsigned kPackets = 6;

  static std::uint64_t label(std::uint64_t train, unsigned index) { return train * 100 + index; }

  static jungfrau::Header header(std::uint64_t train, unsigned index) {
    return {.frame = train * 3 + index / 2, .packet = index % 2, .bunch_id = train};
  }

  void send(const jungfrau::Header& header, std::uint64_t pixels) {
    std::vector<std::byte>& datagram = datagrams_.emplace_back(jungfrau::kPacketBytes);
    std::memcpy(datagram.data(), &header, sizeof header);
    std::memcpy(datagram.data() + sizeof header, &pixels, sizeof pixels);
    sorter_.advance(now_);
    sorter_.add(datagram, 0, now_);
  }
  void send(std::uint64_t train, const std::vector<unsigned>& indices = {0, 1, 2, 3, 4, 5}) {
    for (const unsigned index : indices) send(header(train, index), label(train, index));
    now_ += 100ms;
  }

  void take(const PacketSorter::Train& train) {
    missing_.emplace_back(raw(train.id), train.fault ? std::max(train.fault->lost_packets, 1U) : 0);
    lengths_[raw(train.id)] = train.frames.size();
    unsigned index = 0;
    for (const PacketSorter::Frame& frame : train.frames) {
      for (const std::byte* pixels : frame.packets) {
        std::uint64_t found = 0;
        std::memcpy(&found, pixels, sizeof found);
        EXPECT_EQ(found, label(raw(train.id), index++));
      }
    }
  }

  Instant now_{1h};
  std::deque<std::vector<std::byte>> datagrams_;
  std::vector<std::pair<std::uint64_t, unsigned>> missing_;
  std::map<std::uint64_t, std::size_t> lengths_;
  PacketSorter sorter_{{.shape = {1, 3, 64, 128}}, 0, [this](const auto& train) { take(train); }};
};

TEST_F(PacketSorterTest, CountsWholeTrainsThatNeverCameAndSaysWhereTheyWereLost) {
  send(1);
  send(4);
  sorter_.note_drops(0, now_);
  send(5, {2, 3, 4, 5});
  sorter_.advance(now_ + 2s);
  EXPECT_THAT(missing_, ElementsAre(Pair(1, 0), Pair(4, 0), Pair(5, 2)));
  EXPECT_EQ(sorter_.counts().lost_on_wire, 2 * kPackets);
  EXPECT_EQ(sorter_.counts().lost_here, 2);
}

TEST_F(PacketSorterTest, AStrayPacketIsNoTrain) {
  send(1);
  send(900, {3});
  send(2);
  send(3);
  sorter_.advance(now_ + 1ms);
  EXPECT_THAT(missing_, ElementsAre(Pair(1, 0), Pair(2, 0), Pair(3, 0)));
  EXPECT_EQ(sorter_.counts().foreign, 1);
}

TEST_F(PacketSorterTest, ALongerBurstThatLostItsFirstFrameIsNotTakenForATrain) {
  for (std::uint64_t train = 1; train <= 5; ++train) {
    for (unsigned index = train == 4 ? 2 : 0; index < 8; ++index) {
      jungfrau::Header longer = header(train, index);
      longer.frame += train;
      send(longer, label(train, index));
    }
    now_ += 100ms;
  }
  sorter_.advance(now_ + 2s);
  EXPECT_GE(sorter_.counts().surplus, 8);
  EXPECT_THAT(missing_, ::testing::Not(::testing::Contains(Pair(4, 0))));
}

TEST_F(PacketSorterTest, ARepeatedIdDoesNotMakeUpForALostFirstFrame) {
  send(1);
  send(2, {2, 3, 4, 5});
  for (unsigned index = 0; index < kPackets; ++index) {
    jungfrau::Header repeated = header(3, index);
    repeated.bunch_id = 2;
    send(repeated, label(3, index));
  }
  now_ += 100ms;
  send(4);
  sorter_.advance(now_ + 2s);
  EXPECT_THAT(missing_, ::testing::Contains(Pair(2, 2)));
  EXPECT_THAT(missing_, ::testing::Not(::testing::Contains(Pair(2, 0))));
  EXPECT_THAT(missing_.back(), Pair(4, 0));
}

TEST_F(PacketSorterTest, TheSameLossInEachTrainIsNotTakenForAShorterBurst) {
  send(1);
  for (std::uint64_t train = 2; train <= 4; ++train) send(train, {0, 1, 2, 3});
  send(5);
  sorter_.advance(now_ + 2s);
  EXPECT_THAT(missing_, ElementsAre(Pair(1, 0), Pair(2, 2), Pair(3, 2), Pair(4, 2), Pair(5, 0)));
}

TEST_F(PacketSorterTest, OneLongerBurstCostsNoOtherTrain) {
  for (std::uint64_t train = 1; train <= 4; ++train) {
    for (unsigned index = 0; index < (train == 2 ? 8 : kPackets); ++index) {
      jungfrau::Header later = header(train, index);
      later.frame += train > 2 ? 1 : 0;
      send(later, label(train, index));
    }
    now_ += 100ms;
  }
  sorter_.advance(now_ + 1ms);
  EXPECT_THAT(missing_, ElementsAre(Pair(1, 0), Pair(2, 1), Pair(3, 0), Pair(4, 0)));
}

TEST_F(PacketSorterTest, FollowsTheLengthOfBurstsOnlyBetweenRuns) {
  sorter_.set_runs({{TrainId{20}, TrainId{29}, 2}});
  const auto length_of = [](std::uint64_t train) {
    return train < 5 || (train >= 10 && train < 15) ? 3U : train == 24 ? 1U : 2U;
  };
  std::uint64_t frame = 1;
  for (std::uint64_t train = 1; train < 30; frame += length_of(train++)) {
    for (unsigned index = 0; index < 2 * length_of(train); ++index) {
      send({.frame = frame + index / 2, .packet = index % 2, .bunch_id = train},
           label(train, index));
    }
    now_ += 100ms;
  }
  sorter_.advance(now_ + 2s);
  ASSERT_EQ(lengths_.size(), 29);
  for (const auto& [train, length] : lengths_) {
    if (train >= 10 && train < 14) continue;  // A longer burst is known only by its surplus.
    EXPECT_EQ(length, train == 24 ? 0 : length_of(train)) << train;
  }
  EXPECT_EQ(sorter_.counts().lost_on_wire, 0);
}

TEST(Cabling, NoSwapIsAcceptedWhicheverWayTheModulesAreNumbered) {
  using Name = UdpConfig::Sender;
  const std::vector<std::vector<Name>> detectors{
      {{0}, {1}, {2}, {3}},
      {{0, 0}, {0, 1}, {0, 2}, {0, 3}},
      {{1234, 0, 0}, {1234, 1, 0}, {1234, 0, 1}, {1234, 1, 1}},
      {{0, 0, 0}, {1, 0, 1}, {2, 1, 0}, {3, 1, 1}}};
  for (const std::vector<Name>& names : detectors) {
    for (unsigned module = 0; module < 4; ++module) {
      const Cabling cabling({.shape = {.modules = 4}}, module);
      for (unsigned sender = 0; sender < 4; ++sender) {
        const auto [id, row, column] = names[sender];
        EXPECT_EQ(cabling.accepts({.module = id, .row = row, .column = column}, 0),
                  sender == module);
      }
    }
  }
}

TEST(JungfrauHeader, TheModeIsReadFromItsBitsAlone) {
  const auto mode = [](std::uint32_t flags) {
    return jungfrau::Header{.flags = flags}.mode().name();
  };
  EXPECT_EQ(mode(0x80FF0F20), "dynamic");  // An event code, a cell and the chip's version.
  EXPECT_EQ(mode(0x1), "dynamic, high gain");
  EXPECT_EQ(mode(0x1000), "forceswitchg1");
  EXPECT_EQ(mode(0x2000), "forceswitchg2");
  EXPECT_EQ(mode(0x3000), "forceswitchg2");
  EXPECT_EQ(mode(0x11), "fixg0, high gain");
  EXPECT_EQ(mode(0x2), "fixg1");
  EXPECT_EQ(mode(0x6), "fixg2");
  EXPECT_EQ(mode(0x1002), "unknown");
}

TEST_F(PacketSorterTest, AnyMixOfLossReretrierAndDisorderGivesRightPixelsOrTheRightCount) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  send(1);
  std::map<std::uint64_t, unsigned> expected{{1, 0}};
  for (std::uint64_t train = 2; train < 500; ++train) {
    std::vector<unsigned> indices{0};
    expected[train] = 0;
    for (unsigned index = 1; index < kPackets; ++index) {
      const unsigned copies = random() % 10 == 0 ? 0 : 1 + random() % 2;
      indices.insert(indices.end(), copies, index);
      expected[train] += copies == 0 ? 1 : 0;
    }
    std::ranges::shuffle(indices, random);
    send(train, indices);
  }
  sorter_.advance(now_ + 2s);
  EXPECT_THAT(missing_, ::testing::ElementsAreArray(expected));
}

}  // namespace
}  // namespace trainline
