// Triggers that come slowly or singly.

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "packet_hall.h"

namespace trainline {
namespace {

using enum PacketHall::Headers;

// Each trigger's time.
struct Triggers {
  std::vector<Duration> times{1s};

  Triggers& then(unsigned count, Duration apart) {
    while (count-- > 0) times.push_back(times.back() + apart);
    return *this;
  }
};

// A frame for each trigger. Those from `held_from` on come no sooner than `held_until`.
void send_frames(PacketHall& hall, std::uint16_t module, const Triggers& triggers,
                 unsigned held_from = 0, Duration held_until = {}) {
  for (unsigned at = 0; at < triggers.times.size(); ++at) {
    hall.send(std::max(triggers.times[at], at < held_from ? 0ns : held_until),
              {.frame = at + 1, .module = module}, {at});
  }
}

TEST(SlowTriggers, EvenFramesWithNoTimestampsDoNotWaitToBeToldFromBursts) {
  for (const Duration apart : {25ms, 300ms, 1200ms}) {
    PacketHall hall(1, 4, 20ms, with_neither);
    send_frames(hall, 0, Triggers{}.then(79, 5ms).then(80, apart));
    EXPECT_EQ(hall.run().size(), 40) << apart / 1ms;
    EXPECT_LT(hall.longest_wait(), 400ms) << apart / 1ms;
  }
}

TEST(SlowTriggers, EvenFramesThatAreHeldUpAfterAPauseAreKept) {
  for (unsigned before = 76; before < 80; ++before) {
    const auto triggers = Triggers{}.then(before, 5ms).then(2, 1500ms).then(157 - before, 5ms);
    PacketHall hall(1, 4, 20ms, with_neither);
    send_frames(hall, 0, triggers, before + 3, triggers.times[before + 3] + 200ms);
    EXPECT_EQ(hall.run().size(), 40) << before;
  }
}

TEST(SlowTriggers, ShiftedBurstsThatFollowEvenFramesAndAPauseAreNotStored) {
  for (const Duration spacing : {20us, 2500us}) {
    auto triggers = Triggers{}.then(79, 5ms).then(1, 3s).then(1, spacing);
    for (int burst = 0; burst < 30; ++burst) triggers.then(1, 20ms - 3 * spacing).then(3, spacing);
    PacketHall hall(1, 4, 20ms, with_neither);
    send_frames(hall, 0, triggers);
    EXPECT_EQ(hall.run().size(), 20) << spacing / 1us;
  }
}

TEST(SlowTriggers, AModuleThatIsLateByLessThanTheirDistanceIsKept) {
  const auto triggers = Triggers{}.then(20, 20ms).then(20, 100ms).then(1, 3s).then(8, 100ms);
  PacketHall hall(3, 1, 20ms, with_neither);
  for (const std::uint16_t module : {0, 1, 2}) {
    send_frames(hall, module, triggers, 40, triggers.times[40] + (module == 1 ? 60ms : 0ms));
  }
  EXPECT_EQ(hall.run().size(), 3 * 50);
}

TEST(SlowTriggers, AMissedOneIsSeenWithNoTimestampsHoweverSoonTheNextComes) {
  for (const Duration next : {20ms, 40ms, 70ms, 100ms, 900ms}) {
    for (unsigned missed = 36; missed < 44; ++missed) {
      auto triggers = Triggers{}.then(20, 20ms).then(20, 100ms).then(20, next);
      PacketHall hall(3, 1, 20ms, with_neither);
      send_frames(hall, 0, triggers);
      send_frames(hall, 1, triggers);
      triggers.times.erase(triggers.times.begin() + missed);
      send_frames(hall, 2, triggers);
      EXPECT_EQ(std::ranges::count(hall.run(), 2U, &PacketHall::Stored::module), missed)
          << next / 1ms << " ms";
    }
  }
}

TEST(SlowTriggers, ASingleShotDoesNotWaitThoughTheTwoBeforeItWereEvenlySpaced) {
  const auto triggers = Triggers{}.then(20, 20ms).then(2, 900ms).then(1, 200ms).then(1, 3s);
  PacketHall hall(1, 1, 20ms, with_ids);
  for (unsigned at = 0; at < triggers.times.size(); ++at) {
    const Duration time = triggers.times[at];
    hall.send(
        time,
        {.frame = at + 1, .bunch_id = 1000 + at, .time = static_cast<std::uint64_t>(time / 100ns)},
        {at});
  }
  EXPECT_EQ(hall.run().size(), 25);
  EXPECT_LT(hall.longest_wait(), 400ms);
}

}  // namespace
}  // namespace trainline
