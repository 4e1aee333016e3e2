#include <gmock/gmock.h>

#include <cstring>

#include "sources/packet_sorter.h"

namespace trainline {
namespace {

// After a stall, the ports are read in turns that can hold several trains.
TEST(WrongCables, TwoPortsThatAreReadInTurnsGiveEachIdOnce) {
  const DetectorConfig detector{.shape = {3, 1, 64, 64}};
  std::vector<std::uint64_t> ids;
  PacketSorter sorter(detector, 0, [&](const auto& train) { ids.push_back(raw(train.id)); });
  std::vector<std::byte> datagram(jungfrau::kPacketBytes);
  for (const std::uint64_t id : {101, 102, 103, 101, 102, 103, 104}) {
    const jungfrau::Header header{.frame = id, .bunch_id = id, .module = 1};
    std::memcpy(datagram.data(), &header, sizeof header);
    sorter.add(datagram, 0, Instant{1h});
  }
  sorter.advance(Instant{1h + 1s});
  EXPECT_THAT(ids, testing::ElementsAre(101, 102, 103, 104));
}

}  // namespace
}  // namespace trainline
