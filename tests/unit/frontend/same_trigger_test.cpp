// Modules whose counters or clocks begin anew, or slip by a part of a train.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "packet_hall.h"

namespace trainline {
namespace {

constexpr unsigned kFrames = 4;
constexpr Duration kPeriod = 100ms;
constexpr std::uint64_t kFirstId = 21'000'000'000;

std::uint64_t stamp(Duration time) { return (time + 1ms) / 100ns; }

// Gives each module's number of trains.
std::map<unsigned, unsigned> expect_none_mixed(PacketHall& hall) {
  std::map<TrainId, std::vector<PacketHall::Tag>> frames_of;
  std::map<unsigned, unsigned> trains;
  unsigned mixed = 0;
  for (const auto& [module, train, frames] : hall.run()) {
    if (frames_of.try_emplace(train, frames).first->second != frames) ++mixed;
    ++trains[module];
  }
  EXPECT_EQ(mixed, 0);
  return trains;
}

TEST(SameTrigger, AWrongIdCostsOneTrainIfEveryBurstIsCountedFromOne) {
  PacketHall hall(3, kFrames, 200ms);
  for (unsigned trigger = 0; trigger < 40; ++trigger) {
    for (std::uint16_t module = 0; module < 3; ++module) {
      for (unsigned at = 0; at < kFrames; ++at) {
        hall.send(1s + 200ms * trigger + 20us * at,
                  {.frame = at + 1,
                   .bunch_id = kFirstId + trigger + (module == 1 && trigger == 20 ? 1 : 0),
                   .time = stamp(20us * at),
                   .module = module},
                  {trigger, at});
      }
    }
  }
  EXPECT_EQ(expect_none_mixed(hall)[1], 39);
}

TEST(SameTrigger, AModuleThatHasRestartedIsKeptOnlyIfItsIdsAreRight) {
  for (const std::uint16_t modules : {2, 3}) {
    for (const int offset : {-5, -1, 0, 1}) {
      SCOPED_TRACE(fmt::format("{} modules, off by {}", modules, offset));
      PacketHall hall(modules, kFrames, kPeriod);
      for (unsigned trigger = 0; trigger < 100; ++trigger) {
        for (std::uint16_t module = 0; module < modules; ++module) {
          const bool is_new = module == 0 && trigger >= 30;
          if (is_new && trigger < 50) continue;
          const unsigned counted = is_new ? trigger - 50 : trigger;
          for (unsigned at = 0; at < kFrames; ++at) {
            hall.send(1s + kPeriod * trigger + 20us * at,
                      {.frame = counted * kFrames + at + 1,
                       .bunch_id = kFirstId + trigger + (is_new ? offset : 0),
                       .time = stamp(kPeriod * counted + 20us * at + (is_new ? 37ms : 0ms)),
                       .module = module},
                      {trigger, at});
          }
        }
      }
      auto trains = expect_none_mixed(hall);
      EXPECT_EQ(trains[0], offset == 0 ? 80 : 30);
      EXPECT_EQ(trains[1], 100);
    }
  }
}

// Each frame has a trigger of its own. From `from` on, module 1's trains begin `slip` frames late:
// it gets its IDs late or, with no feed, has missed so many triggers.
void send_even_frames(PacketHall& hall, bool has_feed, unsigned from, unsigned slip) {
  for (unsigned trigger = 0; trigger < 80 * kFrames; ++trigger) {
    for (std::uint16_t module = 0; module < 3; ++module) {
      const unsigned behind = module == 1 && trigger >= from ? slip : 0;
      if (behind != 0 && trigger < (has_feed ? 0 : from) + behind) continue;
      const Duration taken = kPeriod / kFrames * trigger;
      hall.send(1s + taken,
                {.frame = trigger + 1 - (has_feed ? 0 : behind),
                 .bunch_id = has_feed ? kFirstId + (trigger - behind) / kFrames : 0,
                 .time = stamp(taken),
                 .module = module},
                {trigger});
    }
  }
}

TEST(SameTrigger, AModuleWhoseEvenFramesSlipByAPartOfATrainIsLeftOut) {
  for (const bool has_feed : {false, true}) {
    for (const bool is_staggered : {false, true}) {
      for (const unsigned from : {0, 120, 121, 122, 123, 124, 126}) {
        for (const unsigned slip : {0, 1, 2, 3, 5}) {
          if (is_staggered && from == 0) continue;  // That takes two reports of one train.
          SCOPED_TRACE(fmt::format("feed {}, staggered {}, by {} from {}", has_feed, is_staggered,
                                   slip, from));
          PacketHall hall(3, kFrames, kPeriod);
          if (is_staggered) hall.stagger_reports();
          send_even_frames(hall, has_feed, from, slip);
          auto trains = expect_none_mixed(hall);
          EXPECT_EQ(trains[0], 80);
          EXPECT_EQ(trains[1] == 80, slip == 0);
        }
      }
    }
  }
}

TEST(SameTrigger, AClockThatBeganAFrameEarlierCostsNothingAndNorDoesSuchADelay) {
  for (const bool is_delayed : {false, true}) {
    PacketHall hall(3, kFrames, kPeriod);
    for (unsigned trigger = 0; trigger < 40 * kFrames; ++trigger) {
      for (std::uint16_t module = 0; module < 3; ++module) {
        const Duration taken = kPeriod / kFrames * trigger;
        const Duration later = module == 1 ? taken + kPeriod / kFrames : taken;
        hall.send(
            1s + (is_delayed ? later : taken),
            {.frame = trigger + 1, .time = stamp(is_delayed ? taken : later), .module = module},
            {trigger});
      }
    }
    EXPECT_EQ(expect_none_mixed(hall)[1], 40);
  }
}

}  // namespace
}  // namespace trainline
