// Modules whose counters or clocks begin anew, or slip by a part of a train.

#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "packet_hall.h"

namespace trainline {
namespace {

using enum PacketHall::Headers;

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
  PacketHall hall(3, kFrames, 200ms, with_ids);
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
      PacketHall hall(modules, kFrames, kPeriod, with_ids);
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

TEST(SameTrigger, NoTrainIsStoredWhileTheIdChangesWithinEachBurst) {
  for (const Duration pace : {kPeriod, kPeriod / 5, kPeriod * 3 / 2}) {
    for (const unsigned frames : {2, 4, 16}) {
      for (const unsigned change_at : {1U, frames / 2, frames - 1}) {
        SCOPED_TRACE(fmt::format("{} ms, at {} of {}", pace / 1ms, change_at, frames));
        PacketHall hall(1, frames, kPeriod, with_ids);
        for (unsigned trigger = 0; trigger < 60; ++trigger) {
          for (unsigned at = 0; at < frames; ++at) {
            const bool is_torn = trigger < 40 && at >= change_at;
            const Duration taken = pace * trigger + 20us * at;
            if (trigger == 0 && !is_torn) continue;
            hall.send(1s + taken,
                      {.frame = trigger * frames + at + 1,
                       .bunch_id = kFirstId + trigger + (is_torn ? 1 : 0),
                       .time = stamp(taken)},
                      {trigger, at});
          }
        }
        const std::vector<PacketHall::Stored> stored = hall.run();
        for (const auto& it : stored)
          EXPECT_EQ(it.frames.front().trigger, it.frames.back().trigger);
        EXPECT_GE(stored.size(), 19);
      }
    }
  }
}

TEST(SameTrigger, ATrainWhoseFramesComeInTwoGroupsIsKept) {
  using Times = std::vector<Duration>;
  for (const Times& times :
       {Times{0us, 20us, 30ms, 30020us}, Times{0ms, 70ms}, Times{0ms, 1ms, 2ms, 90ms}}) {
    PacketHall hall(1, times.size(), kPeriod, with_ids);
    for (unsigned trigger = 0; trigger < 20; ++trigger) {
      for (unsigned at = 0; at < times.size(); ++at) {
        const Duration taken = kPeriod * trigger + times[at];
        hall.send(1s + taken,
                  {.frame = trigger * times.size() + at + 1,
                   .bunch_id = kFirstId + trigger,
                   .time = stamp(taken)},
                  {trigger, at});
      }
    }
    EXPECT_EQ(hall.run().size(), 20) << times.back() / 1ms;
  }
}

TEST(SameTrigger, ASpuriousTriggerOfAllModulesDoesNotTakeTheNextTrain) {
  constexpr unsigned kSpurious = 1000;
  for (const Duration period : {100ms, 1000ms}) {
    for (const std::uint16_t modules : {1, 2}) {
      for (const int percent : {15, 50, 80, 95}) {  // Of a period after trigger 19.
        SCOPED_TRACE(fmt::format("{} ms, {} modules, at {}%", period / 1ms, modules, percent));
        PacketHall hall(modules, kFrames, period, with_ids);
        std::uint64_t counter = 0;
        const auto burst = [&](Duration time, unsigned train, unsigned trigger) {
          for (unsigned at = 0; at < kFrames; ++at) {
            ++counter;
            for (std::uint16_t module = 0; module < modules; ++module) {
              hall.send(1s + time + 20us * at,
                        {.frame = counter,
                         .bunch_id = kFirstId + train,
                         .time = stamp(time + 20us * at),
                         .module = module},
                        {trigger, at});
            }
          }
        };
        for (unsigned trigger = 0; trigger < 40; ++trigger) {
          if (trigger == 20) burst(period * 19 + period * percent / 100, 20, kSpurious);
          burst(period * trigger, trigger, trigger);
        }
        const std::vector<PacketHall::Stored> stored = hall.run();
        for (const auto& it : stored) EXPECT_EQ(it.frames[0].trigger, raw(it.id) - kFirstId);
        EXPECT_GE(stored.size(), modules * (percent == 15 ? 40 : 39));
      }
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
    for (const unsigned from : {0, 120, 121, 122, 123, 124, 126}) {
      for (const unsigned slip : {0, 1, 2, 3, 5}) {
        SCOPED_TRACE(fmt::format("feed {}, by {} from {}", has_feed, slip, from));
        PacketHall hall(3, kFrames, kPeriod, has_feed ? with_ids : with_timestamps);
        send_even_frames(hall, has_feed, from, slip);
        auto trains = expect_none_mixed(hall);
        EXPECT_EQ(trains[0], 80);
        EXPECT_EQ(trains[1] == 80, slip == 0);
      }
    }
  }
}

TEST(SameTrigger, AClockThatBeganAFrameEarlierCostsNothingAndNorDoesSuchADelay) {
  for (const bool is_delayed : {false, true}) {
    PacketHall hall(3, kFrames, kPeriod, with_timestamps);
    if (is_delayed) hall.tolerate_arrivals(kPeriod / 2);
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

TEST(SameTrigger, ASlipIsNotForgottenAfterManyPausesThoughArrivalsShowNothing) {
  constexpr Duration kSpacing = 625us;
  PacketHall hall(2, kFrames, kSpacing * kFrames, with_timestamps);
  hall.tolerate_arrivals(1500ms);
  Duration time{};
  for (unsigned trigger = 0; trigger < 8000; ++trigger, time += kSpacing) {
    if (trigger > 6000 && trigger % 100 == 2) time += 20ms;
    for (std::uint16_t module = 0; module < 2; ++module) {
      if (module == 0 && trigger == 1702) continue;
      const unsigned frame = trigger + (module == 0 && trigger > 1702 ? 0 : 1);
      hall.send(1s + time, {.frame = frame, .time = stamp(time), .module = module}, {trigger});
    }
  }
  EXPECT_EQ(expect_none_mixed(hall)[1], 2000);
}

// The clocks could drift by many triggers in the pause. Module 1's front-end is `behind` the hall.
std::map<unsigned, unsigned> kept_over_a_long_pause(unsigned frames, unsigned resumed, bool misses,
                                                    Duration behind) {
  constexpr Duration kSpacing = 1250us;
  PacketHall hall(3, frames, kSpacing * frames, with_timestamps);
  if (behind != 0ns) hall.tolerate_arrivals(1500ms);
  for (unsigned trigger = 0; trigger < 60 * frames; ++trigger) {
    const Duration time = kSpacing * trigger + (trigger < resumed ? 0s : 50s);
    for (std::uint16_t module = 0; module < 3; ++module) {
      const bool slips = misses && module == 2;
      if (slips && trigger == resumed) continue;
      const unsigned frame = trigger + (slips && trigger > resumed ? 0 : 1);
      hall.send(1s + time + (module == 1 ? behind : 0ns),
                {.frame = frame, .time = stamp(time), .module = module}, {trigger});
    }
  }
  return expect_none_mixed(hall);
}

TEST(SameTrigger, TheDriftOverALongPauseHidesNoMissedTriggerAndCostsNoSoundModule) {
  for (const auto& [frames, resumed] : {std::pair(1U, 30U), {4, 120}, {4, 121}, {4, 123}}) {
    for (const Duration behind : {0ms, 7ms}) {
      for (const bool misses : {false, true}) {
        SCOPED_TRACE(fmt::format("{} frames, resumed at {}, {} ms behind, misses {}", frames,
                                 resumed, behind / 1ms, misses));
        auto trains = kept_over_a_long_pause(frames, resumed, misses, behind);
        EXPECT_EQ(trains[0], 60);
        EXPECT_EQ(trains[1], 60);
        EXPECT_EQ(trains[2], misses ? 30 : 60);
      }
    }
  }
}

// Single shots come after these pauses, and the last begins fast triggers. Module 2 may miss it.
std::map<unsigned, unsigned> kept_after_shots(unsigned frames, const std::vector<Duration>& pauses,
                                              bool misses, Duration behind, int speed_up = 1) {
  constexpr Duration kSpacing = 1250us;
  PacketHall hall(3, frames, kSpacing * frames * speed_up, with_timestamps);
  if (behind != 0ns) hall.tolerate_arrivals(1500ms);
  const unsigned first_shot = 20 * frames;
  const unsigned resumed = first_shot + pauses.size() - 1;
  Duration time{};
  for (unsigned trigger = 0; trigger < 60 * frames; ++trigger) {
    time += trigger >= first_shot && trigger <= resumed ? pauses[trigger - first_shot] : kSpacing;
    for (std::uint16_t module = 0; module < 3; ++module) {
      const bool slips = misses && module == 2;
      if (slips && trigger == resumed) continue;
      const unsigned frame = trigger + (slips && trigger > resumed ? 0 : 1);
      hall.send(1s + time + (module == 1 ? behind : 0ns),
                {.frame = frame, .time = stamp(time), .module = module}, {trigger});
    }
  }
  return expect_none_mixed(hall);
}

void expect_miss_seen(unsigned frames, const std::vector<Duration>& pauses) {
  for (const Duration behind : {0ms, 7ms}) {
    for (const bool misses : {false, true}) {
      SCOPED_TRACE(fmt::format("{} frames, {} shots, the last after {} ms, {} ms behind, misses {}",
                               frames, pauses.size(), pauses.back() / 1ms, behind / 1ms, misses));
      auto trains = kept_after_shots(frames, pauses, misses, behind);
      EXPECT_EQ(trains[0], 60);
      EXPECT_EQ(trains[1], 60);
      EXPECT_EQ(trains[2], misses ? 20 + (pauses.size() - 1) / frames : 60);
    }
  }
}

TEST(SameTrigger, AMissedTriggerIsSeenIfItBeginsFastOnesAfterSingleShots) {
  for (const auto& [frames, shots] : {std::pair(1U, 3U), {1, 5}, {4, 9}, {4, 10}, {4, 12}}) {
    std::vector<Duration> pauses(shots, 30s);
    for (unsigned at = 0; at + 1 < shots; ++at) pauses[at] = 300ms + 70ms * at;
    expect_miss_seen(frames, pauses);
  }
}

TEST(SameTrigger, AMissedTriggerIsSeenIfItBeginsFastOnesOnTheBeatOfSlowOnes) {
  for (const unsigned frames : {1, 4}) {
    for (const unsigned shots : {2, 3, 4, 5, 9, 10, 13, 17, 21, 24}) {
      for (const Duration pause : {200ms, 2000ms, 10'000ms}) {
        expect_miss_seen(frames, std::vector(shots, pause));
      }
    }
  }
  expect_miss_seen(1, std::vector<Duration>(5, 30s));
}

TEST(SameTrigger, AMissedTriggerIsSeenIfItBeginsOnesThatOutrunTheBeatOnThatOfSlowOnes) {
  for (const int speed_up : {2, 3, 6}) {
    for (const bool misses : {false, true}) {
      auto trains = kept_after_shots(1, std::vector<Duration>(6, 10s), misses, 0ms, speed_up);
      EXPECT_EQ(trains[2], misses ? 25 : 60) << speed_up;
    }
  }
}

// Known issue 1.43.
TEST(SameTrigger, AMissedTriggerIsSeenIfItBeginsOnesThatOutrunTheBeatAfterSingleShots) {
  const std::vector<Duration> pauses{300ms, 370ms, 30s};
  for (const Duration behind : {0ms, 7ms}) {
    unsigned kept = 0;
    EXPECT_NONFATAL_FAILURE(kept = kept_after_shots(1, pauses, true, behind, 3)[2], "mixed");
    EXPECT_LE(kept, 23);  // Only the first train is mixed.
  }
}

// By how many trains module 0 differs from the others in each.
struct Lead {
  int id = 0;
  int counter = 0;
  int clock = 0;
  int arrival = 0;
};

unsigned trains_kept_of_50(Duration period, const Lead& lead, bool is_declared = false) {
  PacketHall hall(3, kFrames, period, with_ids);
  if (is_declared) hall.tolerate_arrivals(3 * period);
  for (int trigger = 10; trigger < 60; ++trigger) {
    for (std::uint16_t module = 0; module < 3; ++module) {
      const Lead own = module == 0 ? lead : Lead{};
      for (unsigned at = 0; at < kFrames; ++at) {
        hall.send(1s + period * (trigger + own.arrival) + 20us * at,
                  {.frame = (trigger + own.counter) * kFrames + at + 1,
                   .bunch_id = kFirstId + trigger + own.id,
                   .time = stamp(period * (trigger + own.clock) + 20us * at),
                   .module = module},
                  {static_cast<unsigned>(trigger), at});
      }
    }
  }
  auto trains = expect_none_mixed(hall);
  EXPECT_EQ(trains[1], 50);
  return trains[0];
}

TEST(SameTrigger, AtAHighRateAnOffsetFromTheStartIsLeftOutWhateverCountersAndClocksSay) {
  for (const Duration period : {2500us, 500us}) {
    for (const int by : {-2, -1, 1, 2}) {
      SCOPED_TRACE(fmt::format("{} us, by {}", period / 1us, by));
      EXPECT_EQ(trains_kept_of_50(period, {.id = by}), 0);
      EXPECT_EQ(trains_kept_of_50(period, {.id = by, .counter = 700, .clock = 31}), 0);
      EXPECT_EQ(trains_kept_of_50(period, {.counter = by, .clock = by}), 50);
      // These are the packets of a module whose IDs are off, at the same times.
      for (const Lead late : {Lead{.counter = by, .arrival = by}, {.clock = by, .arrival = by}}) {
        EXPECT_EQ(trains_kept_of_50(period, late), 0);
        EXPECT_EQ(trains_kept_of_50(period, late, true), 50);
      }
    }
  }
}

TEST(TriggerTimes, WithNoTimestampsEveryTrainThatWasHeldUpIsDoubtful) {
  for (const Duration period : {100'000us, 2500us, 500us}) {
    for (const int percent : {1, 60, 100}) {  // Of a period between trains. At 100 it was a pause.
      SCOPED_TRACE(fmt::format("{} us, {}%", period / 1us, percent));
      DetectorConfig detector;
      detector.beat.period = period;
      StepRecord record(detector);
      Instant arrived{};
      for (int trigger = 0; trigger < 600; ++trigger) {
        const Instant due{1h + period * trigger};
        arrived = std::max(due, arrived + period * percent / 100);
        if (trigger == 100) arrived += period * 100;
        const bool is_doubtful =
            record.add(TrainId{kFirstId + trigger}, {.arrived = arrived}).evidence.is_time_doubtful;
        if (trigger == 99 || trigger >= 500) {
          ASSERT_FALSE(is_doubtful) << trigger;
        } else if (percent < 100 && arrived > due) {
          ASSERT_TRUE(is_doubtful) << trigger;
        }
      }
    }
  }
}

TEST(TriggerTimes, AClockThatBeganAnewAmongMissedTrainsIsNotCountedOnFromItsOldReading) {
  const DetectorConfig detector;
  StepRecord record(detector);
  const Instant began{1h};
  record.add(TrainId{kFirstId}, {.arrived = began, .header = {1, 40ms}});
  const Sighting later{.arrived = began + 4s, .header = {141, 3500ms}, .lost_before = 34};
  EXPECT_EQ(record.add(TrainId{kFirstId + 40}, later).triggered, later.arrived);
}

// How far each train's time is from its trigger's, at the most.
Duration time_error(Duration period, const std::function<Duration(int)>& triggered,
                    const std::function<Duration(int)>& arrived) {
  DetectorConfig detector;
  detector.beat.period = period;
  Duration worst{};
  int passed = 0;
  HoldUps hold_ups(detector, [&](const HoldUps::ReadTrain& it, bool /*is_break*/) {
    const Instant time = it.sighting.arrived - it.sighting.held_up;
    worst = std::max(worst, abs(time - Instant{triggered(passed++)}));
  });
  for (int trigger = 0; trigger < 600; ++trigger) {
    const Instant now{arrived(trigger)};
    hold_ups.advance(now);
    hold_ups.add({.train = TrainId{kFirstId + trigger}, .sighting = {.arrived = now}}, false, now);
  }
  EXPECT_EQ(passed, 600);
  return worst;
}

TEST(TriggerTimes, WithNoTimestampsAPauseInAHoldUpMakesNoTimeEarlyThoughTriggersOutrunTheBeat) {
  const auto triggered = [](int trigger) {
    return 16'600us * trigger + (trigger < 110 ? 0ms : 68ms);
  };
  DetectorConfig detector;
  detector.beat.period = 20ms;
  int passed = 0;
  HoldUps hold_ups(detector, [&](const HoldUps::ReadTrain& it, bool /*is_break*/) {
    EXPECT_GE(it.sighting.arrived - it.sighting.held_up, Instant{triggered(passed)}) << passed;
    ++passed;
  });
  for (int trigger = 0; trigger < 200; ++trigger) {
    const Instant now{std::max<Duration>(triggered(trigger), trigger < 100 ? 0ms : 1867ms)};
    hold_ups.advance(now);
    hold_ups.add({.train = TrainId{kFirstId + trigger}, .sighting = {.arrived = now}}, false, now);
  }
  EXPECT_EQ(passed, 200);
}

// Known issue 3.69.
TEST(TriggerTimes, WithNoTimestampsTriggersThatSpeedUpAsAHoldUpBeginsMakeNoTimeEarly) {
  const auto triggered = [](int trigger) {
    return trigger < 100 ? 20ms * trigger : 2068ms + 16'600us * (trigger - 100);
  };
  const DetectorConfig detector{.beat = {.period = 20ms}};
  int passed = 0;
  int early = 0;
  HoldUps hold_ups(detector, [&](const HoldUps::ReadTrain& it, bool /*is_break*/) {
    if (it.sighting.arrived - it.sighting.held_up < Instant{triggered(passed++)}) ++early;
  });
  for (int trigger = 0; trigger < 200; ++trigger) {
    const Instant now{std::max<Duration>(triggered(trigger), trigger < 100 ? 0ms : 2270ms)};
    hold_ups.advance(now);
    hold_ups.add({.train = TrainId{kFirstId + trigger}, .sighting = {.arrived = now}}, false, now);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(early, 0), "early");
}

TEST(TriggerTimes, ATimestampThatWasRoundedDownMakesNoTimeEarly) {
  DetectorConfig detector;
  detector.clock_tolerance = 0;
  StepRecord record(detector);
  const Instant began{1h};
  record.add(TrainId{kFirstId}, {.arrived = began, .header = {1, 1s}});
  const Sighting next{.arrived = began + 100ms + 99ns, .header = {2, 1100ms}, .lost_before = 0};
  EXPECT_EQ(record.add(TrainId{kFirstId + 1}, next).triggered, next.arrived);
}

TEST(TriggerTimes, WithNoTimestampsTrainsThatCatchUpGetTheTimesOfTheirTriggers) {
  for (const Duration period : {1'000'000us, 100'000us, 2500us, 500us}) {
    const auto triggered = [&](int trigger) { return period * trigger; };
    const auto arrived = [&](int trigger) {
      return std::max(triggered(trigger), trigger < 100 ? 0ns : period * 1304 / 10);
    };
    // A train cannot wait for one that is a second later.
    EXPECT_EQ(time_error(period, triggered, arrived), period == 1s ? 400ms : 0ms);
  }
}

TEST(TriggerTimes, FasterTriggersAfterAPauseAreNoHoldUp) {
  for (const Duration period : {100'000us, 2500us, 500us}) {
    const auto triggered = [&](int trigger) {
      return trigger < 100 ? period * trigger : period * 100 + 80ms + period / 3 * (trigger - 100);
    };
    EXPECT_EQ(time_error(period, triggered, triggered), 0ns);
  }
}

}  // namespace
}  // namespace trainline
