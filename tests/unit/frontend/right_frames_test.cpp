// No train holds another trigger's frame, and no train is lost that came whole and rightly
// labelled.

#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>
#include <random>
#include <set>

#include "packet_hall.h"

namespace trainline {
namespace {

using enum PacketHall::Headers;

struct Setting {
  unsigned modules = 3;
  unsigned frames = 4;
  Duration period = 100ms;
  bool has_feed = true;
  bool has_stamps = false;
  Duration spacing = 20us;  // Of a burst's frames.
  bool names_cells = true;
};

// A detector whose faults are scripted, and which knows what each may cost.
class Script {
 public:
  // How one module differs from the others, for as long as the script leaves it so.
  struct Quirks {
    std::int64_t id_offset = 0;
    std::int64_t counter_offset = 0;
    Duration delay{};
    bool last_frame_has_next_id = false;
    std::optional<unsigned> lost_frame;
    bool may_lack = false;
    bool is_deaf = false;
  };

  explicit Script(const Setting& setting)
      : hall(setting.modules, setting.frames, setting.period,
             setting.has_feed     ? with_ids
             : setting.has_stamps ? with_timestamps
                                  : with_neither),
        quirks(setting.modules),
        setting_(setting) {}

  void trigger(unsigned frames) {
    const auto trigger = static_cast<unsigned>(triggers_.size());
    triggers_.push_back({id, frames});
    for (std::uint16_t module = 0; module != setting_.modules; ++module) {
      const Quirks& own = quirks[module];
      if (frames == setting_.frames && own.id_offset == 0 && !own.last_frame_has_next_id &&
          !own.lost_frame && !own.may_lack) {
        due_.emplace(trigger, module);
      }
      for (unsigned at = 0; at < frames; ++at) {
        if (at == own.lost_frame || own.is_deaf) continue;
        const Duration taken = time + setting_.spacing * at;
        const bool is_next = own.last_frame_has_next_id && at + 1 == frames;
        hall.send((taken < held_from ? taken : std::max(taken, held_until)) + own.delay,
                  {.frame = counter + own.counter_offset + at,
                   .bunch_id = setting_.has_feed ? id + own.id_offset + (is_next ? 1 : 0) : 0,
                   .time = setting_.has_stamps ? static_cast<std::uint64_t>(taken / 100ns) : 0,
                   .module = module,
                   .flags = jungfrau::flags_of(setting_.names_cells ? at % 16 : 0, {})},
                  {trigger, at});
      }
    }
    counter += frames;
    ++id;
    time += interval.value_or(setting_.period);
  }

  void trains(std::int64_t count) {
    while (count-- > 0) trigger(setting_.frames);
  }

  void check() {
    std::map<TrainId, unsigned> trigger_of;
    for (const auto& [module, train, frames] : hall.run()) {
      const unsigned trigger = frames.front().trigger;
      const std::string which = fmt::format("trigger {} of module {}", trigger, module);
      std::vector<PacketHall::Tag> sent;
      for (unsigned at = 0; at < triggers_[trigger].frames; ++at) sent.push_back({trigger, at});
      if (may_cut_long_bursts && sent.size() > frames.size()) sent.resize(frames.size());
      ASSERT_TRUE(frames == sent) << which << " is cut or mixed";
      ASSERT_TRUE(!setting_.has_feed || module == may_keep_old_ids ||
                  raw(train) == triggers_[trigger].id)
          << which;
      ASSERT_EQ(trigger_of.try_emplace(train, trigger).first->second, trigger) << which;
      due_.erase({trigger, module});
    }
    EXPECT_TRUE(due_.empty()) << "lost (trigger, module): " << testing::PrintToString(due_);
  }

  PacketHall hall;
  std::vector<Quirks> quirks;
  Duration time = 1s;
  std::uint64_t id = 21'000'000'000;
  std::uint64_t counter = 1;
  Duration held_from{};  // All packets of this time come at its end.
  Duration held_until{};
  std::optional<unsigned> may_keep_old_ids;  // A module, for trains that have no other.
  std::optional<Duration> interval;          // Of the triggers, if it is not the period.
  bool may_cut_long_bursts = false;

 private:
  struct Trigger {
    std::uint64_t id = 0;
    unsigned frames = 0;
  };

  Setting setting_;
  std::vector<Trigger> triggers_;
  std::set<std::pair<unsigned, unsigned>> due_;
};

enum class Fault : std::uint8_t {
  pause,
  hold_up,
  overtaking,
  lost_frame,
  short_burst,
  long_burst,
  restart,
  jump,  // From here on they need a timing feed.
  wrong_id,
  wrong_id_after_pause,
  early_id,
  steady_offset,
};

void befall(Script& script, const Setting& setting, Fault fault, std::mt19937& random) {
  const auto below = [&](unsigned limit) { return static_cast<int>(random() % limit); };
  const unsigned module = below(setting.modules);
  Script::Quirks& own = script.quirks[module];
  const int offset = std::array{-30, -2, -1, 1, 2, 5, 1000}.at(below(7));
  const Duration pause = 1ms * (700 + below(4000));
  const Duration in_burst = script.time + setting.spacing * below(setting.frames);
  switch (fault) {
    case Fault::pause:
      script.time += pause;
      script.id += below(2) * (pause / setting.period);
      break;
    case Fault::hold_up:
      script.held_from = in_burst;
      script.held_until = in_burst + 1ms * below(500);
      script.trains(500ms / setting.period + 1);
      break;
    case Fault::overtaking:
      own.delay = 15ms;
      script.trains(1);
      break;
    case Fault::lost_frame:
      own.lost_frame = below(setting.frames);
      script.trains(1);
      break;
    case Fault::short_burst:
      script.trigger(below(setting.frames));
      script.time += pause;
      break;
    case Fault::long_burst:
      if (setting.has_feed) script.trigger(setting.frames + 1 + below(setting.frames));
      if (!setting.has_feed && setting.frames > 1) script.trigger(setting.frames + 1);
      break;
    case Fault::restart:
      own.may_lack = true;
      script.trains(2);
      script.hall.restart(in_burst + 2 * setting.period, module);
      script.trains(1);
      break;
    case Fault::jump:
      script.id += 1 + below(100);
      break;
    case Fault::wrong_id_after_pause:
      script.time += pause;
      [[fallthrough]];
    case Fault::wrong_id:
      own.id_offset = offset;
      script.trains(1);
      break;
    case Fault::early_id:
      own.last_frame_has_next_id = true;
      script.trains(1);
      break;
    case Fault::steady_offset:
      own.id_offset = setting.modules > 1 ? offset : 0;
      script.trains(2 + below(40));
      // Its first right IDs repeat the last wrong ones.
      own = {.may_lack = offset > 0 && offset <= 30};
      script.trains(own.may_lack ? offset : 1);
      break;
  }
  own = {};
}

TEST(RightFrames, WhateverGoesWrongAtRandom) {
  for (unsigned seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    std::mt19937 random(seed);
    const Setting setting{.modules = std::array{1U, 2U, 3U}.at(random() % 3),
                          .frames = std::array{1U, 2U, 4U, 7U}.at(random() % 4),
                          .period = std::array{1000ms, 200ms, 100ms, 40ms, 10ms}.at(random() % 5),
                          .has_feed = random() % 2 == 0,
                          .has_stamps = random() % 2 == 0};
    std::string story = fmt::format("seed {}: {} modules, {} frames, {} ms, feed {}, stamps {};",
                                    seed, setting.modules, setting.frames, setting.period / 1ms,
                                    setting.has_feed, setting.has_stamps);
    Script script(setting);
    // A counter that is trusted is counted off from frame 1, whatever the bursts are.
    const bool is_trusted = !setting.has_feed && !setting.has_stamps;
    script.counter += random() % 100 * (is_trusted ? setting.frames : 1);
    script.trains(8);
    for (unsigned faults = random() % 5; faults > 0; --faults) {
      const unsigned kinds = setting.has_feed ? raw(Fault::steady_offset) + 1 : raw(Fault::jump);
      const auto fault = static_cast<Fault>(random() % kinds);
      if (is_trusted && (fault == Fault::short_burst || fault == Fault::long_burst)) continue;
      story += fmt::format(" fault {} at {} ms", raw(fault), script.time / 1ms);
      befall(script, setting, fault, random);
      script.trains(6 + 300ms / setting.period);
    }
    SCOPED_TRACE(story);
    script.check();
  }
}

TEST(RightFrames, AWrongIdIsNotBelievedThoughAPauseLeftJustTheTimeForIt) {
  for (const unsigned modules : {1, 2, 3}) {
    for (const Duration period : {1000ms, 100ms, 10ms, 1ms}) {
      for (const int skipped : {1, 2, 5, 30}) {
        SCOPED_TRACE(
            fmt::format("{} modules, {} periods of {} ms", modules, skipped, period / 1ms));
        Script script({.modules = modules, .period = period, .has_stamps = true});
        script.trains(20);
        script.time += period * skipped;
        script.quirks[0].id_offset = skipped;
        script.trains(1);
        script.quirks[0] = {};
        script.trains(40);
        script.check();
      }
    }
  }
}

TEST(RightFrames, AWrongIdIsNotBelievedForBeingAFrontEndsFirst) {
  for (const int offset : {-3, 3}) {
    Script script({.modules = 1, .has_stamps = true});
    script.quirks[0].id_offset = offset;
    script.trains(1);
    script.quirks[0] = {.may_lack = true};
    script.trains(offset);
    script.quirks[0] = {};
    script.trains(20);
    script.check();
  }
}

TEST(RightFrames, AModuleWhoseIdsAreOffFromTheStartIsLeftOutEvenAfterRestarts) {
  for (const Duration period : {1000ms, 100ms, 10ms, 1ms}) {
    for (const int offset : {-23, -1, 1, 3}) {
      Script script({.period = period});
      script.quirks[0].id_offset = offset;
      script.trains(100);
      script.hall.restart(script.time, 0);
      script.trains(100);
      script.check();
    }
  }
}

TEST(RightFrames, AModuleWhoseIdsLeapAloneIsLeftOutThoughItsCounterDiffers) {
  for (const int offset : {-3, -1, 1, 3}) {
    SCOPED_TRACE(offset);
    Script script({});
    script.quirks[0].counter_offset = 4000;
    script.trains(20);
    script.quirks[0].id_offset = offset;
    script.trains(20);
    script.time += 3s;
    script.id += 30;
    script.trains(20);
    script.check();
  }
}

TEST(RightFrames, AnOffsetIsLeftOutAfterARestartThoughNoCounterShowsIt) {
  for (const bool has_stamps : {false, true}) {
    for (const Duration period : {100ms, 10ms}) {
      for (const int trains_before : {0, 100}) {
        for (const int offset : {-3, -1, 1, 3}) {
          SCOPED_TRACE(fmt::format("stamps {}, {} ms, off by {} for {} trains before", has_stamps,
                                   period / 1ms, offset, trains_before));
          Script script({.period = period, .has_stamps = has_stamps});
          script.quirks[0].counter_offset = 400'000;
          script.trains(100);
          script.quirks[0].id_offset = offset;
          script.trains(trains_before);
          script.quirks[0].is_deaf = true;
          script.trains(20);
          script.hall.restart(script.time - 1ms, 0);
          script.quirks[0].is_deaf = false;
          script.trains(100);
          script.check();
        }
      }
    }
  }
}

TEST(RightFrames, ASmallOffsetIsLeftOutWhereTheCountersDiffer) {
  for (const Duration period : {10ms, 1ms}) {
    for (const int offset : {-2, -1, 1}) {
      Script script({.period = period, .has_stamps = true});
      script.quirks[0] = {.id_offset = offset, .counter_offset = 400'000};
      script.trains(1000);
      script.check();
    }
  }
}

TEST(RightFrames, AHoldUpDoesNotHideALeapThatCountersAndTimestampsShow) {
  Script script({.has_stamps = true});
  script.trains(20);
  script.quirks[0] = {.id_offset = 3, .delay = 300ms};
  script.trains(30);
  script.check();
}

TEST(RightFrames, AModuleThatIsAsLateAsItsCounterIsAheadIsKeptIfThatDelayIsDeclared) {
  for (const Duration period : {100ms, 1ms}) {
    for (const std::int64_t trains : {1, 3}) {
      Script script({.period = period, .has_stamps = true});
      script.quirks[2] = {.counter_offset = 4 * trains, .delay = period * trains};
      script.hall.tolerate_arrivals(period * (trains + 1));
      script.trains(1000);
      script.check();
    }
  }
}

TEST(RightFrames, TriggersThatAreOffTheBeatCostNothing) {
  for (const Duration period : {100ms, 10ms, 1ms}) {
    for (const bool has_feed : {true, false}) {
      for (const int per_mille : {-50, -25, -5, 0, 5, 50}) {
        for (const int jitter : {0, 300}) {
          SCOPED_TRACE(fmt::format("{} ms, feed {}, off by {} and up to {} per mille", period / 1ms,
                                   has_feed, per_mille, jitter));
          Script script({.period = period, .has_feed = has_feed, .has_stamps = true});
          if (has_feed) script.quirks[0].counter_offset = 280;
          std::minstd_rand random;
          for (int train = 0; train < 2s / period + 40; ++train) {
            const Duration late = period * static_cast<int>(random() % (2 * jitter + 1)) / 1000;
            script.time += late;
            script.trains(1);
            script.time += period * per_mille / 1000 - late;
          }
          script.check();
        }
      }
    }
  }
}

TEST(RightFrames, WithNoFeedTriggersThatComeCloseTogetherAreKept) {
  for (const bool has_stamps : {true, false}) {
    for (const unsigned frames : {2, 4, 16}) {
      for (const Duration apart : {2ms, 10ms, 20ms, 27ms, 45ms}) {
        SCOPED_TRACE(fmt::format("stamps {}, {} frames, {} ms", has_stamps, frames, apart / 1ms));
        Script script({.frames = frames, .has_feed = false, .has_stamps = has_stamps});
        script.trains(20);
        script.time += 100ms - apart;
        script.trains(15);
        script.time -= 100ms - apart;
        script.trains(20);
        script.check();
      }
    }
  }
}

// Each trigger is late by up to so many thousandths of a period.
void jitter(Script& script, Duration period, unsigned per_mille, unsigned seed) {
  std::minstd_rand random(seed);
  for (int train = 0; train < 400; ++train) {
    const Duration late = period * static_cast<int>(random() % per_mille) / 1000;
    script.time += late;
    script.trains(1);
    script.time -= late;
  }
}

TEST(RightFrames, WithNoFeedTriggersThatJitterByNearlyHalfAPeriodAreKept) {
  for (const Duration period : {100ms, 10ms}) {
    for (unsigned seed = 1; seed <= 6; ++seed) {
      SCOPED_TRACE(fmt::format("{} ms, seed {}", period / 1ms, seed));
      Script script(
          {.modules = seed % 3 + 1, .period = period, .has_feed = false, .has_stamps = true});
      script.trains(2s / period);
      jitter(script, period, 900, seed);
      script.check();
    }
  }
}

TEST(RightFrames, ASteadyDelayOfAllPacketsThatEndsAtOnceCostsNothing) {
  for (const bool has_feed : {true, false}) {
    for (const Duration period : {100ms, 10ms}) {
      for (const int periods : {1, 2, 3}) {
        SCOPED_TRACE(fmt::format("feed {}, {} periods of {} ms", has_feed, periods, period / 1ms));
        Script script({.period = period, .has_feed = has_feed});
        if (has_feed) script.quirks[0].counter_offset = 4L * periods;
        for (int turn = 0; turn < 9; ++turn) {
          script.trains(1600ms / period + turn);
          // The last delayed train has come before the first that is not.
          for (int left = turn % 2 == 0 ? 0 : periods; left > 0; --left) {
            script.time -= period - 100us;
            script.trains(1);
          }
          if (turn % 2 == 0) script.time += period * periods;
        }
        script.trains(20);
        script.check();
      }
    }
  }
}

TEST(RightFrames, ALongBurstIsNotTakenForTheEndOfADelayOfAnotherLength) {
  for (const Duration period : {100ms, 10ms}) {
    for (const int percent : {30, 60, 70, 100, 130, 160, 200, 250, 300, 690}) {
      for (const int trains : {2, 3}) {
        SCOPED_TRACE(fmt::format("{} trains, {}% of {} ms", trains, percent, period / 1ms));
        Script script({.modules = 1, .period = period, .has_feed = false, .has_stamps = true});
        script.trains(20);
        script.time += period * percent / 100;
        script.trains(20);
        script.trigger(4 * trains);
        script.trains(20);
        script.check();
      }
    }
  }
}

TEST(RightFrames, WithNoFeedADelayOfAnyLengthMayEndAtOnce) {
  for (Duration delay = 50ms; delay < 700ms; delay += 7ms) {
    SCOPED_TRACE(delay / 1ms);
    Script script({.modules = 1, .has_feed = false});
    script.trains(20);
    script.quirks[0].delay = delay;
    script.trains(20);
    script.quirks[0].delay = {};
    script.held_from = script.time;
    script.held_until = script.time - 99ms + delay;
    script.trains(20);
    script.check();
  }
}

TEST(RightFrames, JitterDoesNotRefuteAModuleWhoseCounterDiffersByAFewTrains) {
  for (const bool has_stamps : {true, false}) {
    for (const Duration period : {1000ms, 100ms, 10ms}) {
      for (unsigned seed = 1; seed <= 8; ++seed) {
        SCOPED_TRACE(fmt::format("stamps {}, {} ms, seed {}", has_stamps, period / 1ms, seed));
        Script script({.modules = 2 + seed % 2, .period = period, .has_stamps = has_stamps});
        script.quirks[0].counter_offset = 4;
        script.trains(3s / period);
        jitter(script, period, seed <= 4 ? 600 : 900, seed);
        script.check();
      }
    }
  }
}

TEST(RightFrames, ASilentModuleDoesNotOutvoteOneWhoseRateIsALittleOff) {
  Script script({.modules = 2, .has_feed = false, .has_stamps = true});
  for (int train = 0; train < 80; ++train) {
    if (train == 20) script.quirks[0] = {.may_lack = true, .is_deaf = true};
    script.trains(1);
    script.time -= 4ms;
  }
  script.check();
}

TEST(RightFrames, ARateThatIsALittleOffNeitherFeignsNorHidesAnOffset) {
  for (const Duration off : {-400us, 400us}) {
    for (const std::int64_t trains : {-1, 1}) {
      for (const bool ids_leap : {false, true}) {
        SCOPED_TRACE(fmt::format("{} us, {} trains, IDs leap {}", off / 1us, trains, ids_leap));
        Script script({.period = 10ms, .has_stamps = true});
        script.counter += 4;
        if (!ids_leap) script.quirks[0].counter_offset = 4 * trains;
        for (int train = 0; train < 300; ++train) {
          if (ids_leap && train == 150) script.quirks[0].id_offset = trains;
          script.trains(1);
          script.time += off;
        }
        script.check();
      }
    }
  }
}

TEST(RightFrames, NoTrainMixesTriggersWhenMostModulesLeap) {
  for (const bool has_stamps : {false, true}) {
    for (const Duration period : {100ms, 20ms, 2ms}) {
      for (const int leap : {-3, 1, 3}) {
        for (const unsigned behind : {0, 2}) {
          SCOPED_TRACE(fmt::format("stamps {}, {} ms, by {}, without module {}", has_stamps,
                                   period / 1ms, leap, behind));
          Script script({.period = period, .has_stamps = has_stamps});
          script.trains(1s / period);
          for (Script::Quirks& own : script.quirks) own = {.may_lack = true};
          script.id += leap;
          script.quirks[behind].id_offset = -leap;
          script.trains(1s / period);
          for (Script::Quirks& own : script.quirks) own.may_lack = false;
          script.trains(1s / period);
          script.may_keep_old_ids = behind;
          script.check();
        }
      }
    }
  }
}

TEST(RightFrames, WithNoFeedBurstsOfSeveralTrainsAreNeverStored) {
  for (const Duration period : {1000ms, 100ms, 10ms}) {
    for (const Duration pause : {0ms, 5030ms}) {
      for (const int bursts : {1, 2, 30}) {
        for (const unsigned frames : {8, 12}) {
          SCOPED_TRACE(fmt::format("{} ms, {} of {} frames after {} ms", period / 1ms, bursts,
                                   frames, pause / 1ms));
          Script script({.modules = 1, .period = period, .has_feed = false, .has_stamps = true});
          script.trains(20);
          script.time += pause;
          for (int burst = 0; burst < bursts; ++burst) script.trigger(frames);
          script.trains(20);
          script.check();
        }
      }
    }
  }
}

TEST(RightFrames, AModuleThatIsHeldUpAndCatchesUpSlowlyLosesNothing) {
  for (const Duration period : {100'000us, 1000us, 500us}) {
    for (const bool has_feed : {true, false}) {
      Script script({.frames = 1, .period = period, .has_feed = has_feed});
      script.trains(20);
      for (Duration& delay = script.quirks[1].delay = 400ms; delay > 0s; delay -= period / 4) {
        script.trains(1);
      }
      script.trains(20);
      script.check();
    }
  }
}

TEST(RightFrames, PausesAndJumpsCostNothing) {
  Script script({});
  script.trains(20);
  script.id += 5;
  script.trains(20);
  script.time += 1s;
  script.trains(20);
  script.check();
}

TEST(RightFrames, AShortAcquisitionsSuccessorIsNotTakenForRepeatedPackets) {
  for (const unsigned frames : {1, 4}) {
    PacketHall hall(1, frames, 100ms, with_timestamps);
    for (unsigned trigger = 0; trigger < 20; ++trigger) {
      for (unsigned at = 0; at < frames; ++at) {
        const Duration taken = 100ms * (trigger % 10) + 20us * (at + 1);
        hall.send(1s + 1500ms * (trigger / 10) + taken,
                  {.frame = trigger % 10 * frames + at + 1,
                   .time = static_cast<std::uint64_t>(taken / 100ns)},
                  {trigger, at});
      }
    }
    EXPECT_EQ(hall.run().size(), 20) << frames << " frames";
  }
}

TEST(RightFrames, SingleShotsAreKeptWhileTheIdsCountOn) {
  Script script({});
  for (int shot = 0; shot < 5; ++shot) {
    script.trains(1);
    script.time += 3s;
    script.id += 30;
  }
  script.check();
}

TEST(RightFrames, WithNoFeedAModuleThatMissedATriggerIsLeftOut) {
  Script script({.has_feed = false, .has_stamps = true});
  script.trains(20);
  script.quirks[1] = {.may_lack = true, .is_deaf = true};
  script.trains(1);
  script.quirks[1] = {.counter_offset = -4, .may_lack = true};
  script.trains(30);
  script.check();
}

TEST(RightFrames, WithNoFeedBurstsOfAnotherLengthAreNeverStored) {
  for (const unsigned frames : {2, 4, 8, 15, 17, 24}) {
    SCOPED_TRACE(frames);
    Script script({.modules = 1, .frames = 16, .has_feed = false, .has_stamps = true});
    for (int trigger = 0; trigger < 40; ++trigger) script.trigger(frames);
    script.check();
  }
}

TEST(RightFrames, ASenderWithNeitherIdsNorTimestampsIsRefusedUnlessItsCounterIsTrusted) {
  for (const auto headers : {with_ids, with_timestamps, with_neither}) {
    PacketHall hall(1, 4, 100ms, headers);
    for (unsigned frame = 0; frame < 40; ++frame) {
      hall.send(1s + 100ms * (frame / 4), {.frame = frame + 1}, {frame / 4, frame % 4});
    }
    EXPECT_EQ(hall.run().size(), headers == with_neither ? 10 : 0);
  }
}

TEST(RightFrames, WithNoFeedASenderThatStallsAgainAndAgainLosesNothing) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    PacketHall hall(1, 4, 100ms, with_neither);
    Duration sent{};
    for (unsigned frame = 0; frame < 400; ++frame) {
      sent = std::max<Duration>(sent + 20us, 1s + 100ms * (frame / 4));
      if (frame > 20 && frame < 350 && random() % 20 == 0) sent += 1ms * (50 + random() % 450);
      hall.send(sent, {.frame = frame + 1}, {frame / 4, frame % 4});
    }
    const std::vector<PacketHall::Stored> stored = hall.run();
    EXPECT_EQ(std::ranges::count(stored, 0U, [](const auto& it) { return it.frames[0].position; }),
              100)
        << "seed " << seed;
  }
}

TEST(RightFrames, LongStallsWithinBurstsThatFollowEachOtherMixNoTriggers) {
  std::map<unsigned, Duration> stalls{{30, 393ms},  {45, 694ms},  {67, 536ms},  {79, 339ms},
                                      {111, 643ms}, {124, 619ms}, {130, 403ms}, {131, 241ms},
                                      {135, 631ms}, {151, 104ms}, {156, 350ms}};
  PacketHall hall(1, 4, 100ms, with_neither);
  Duration sent{};
  for (unsigned frame = 0; frame < 400; ++frame) {
    sent = std::max<Duration>(sent + 20us, 1s + 100ms * (frame / 4)) + stalls[frame];
    hall.send(sent, {.frame = frame + 1}, {frame / 4, frame % 4});
  }
  const auto mixed =
      std::ranges::count_if(hall.run(), [](const auto& it) { return it.frames[0].position != 0; });
  EXPECT_EQ(mixed, 0);
}

TEST(RightFrames, WithNoTimestampsAShortBurstShiftsNoLaterTrain) {
  for (const Duration period : {1000ms, 500ms, 100ms, 10ms}) {
    for (const std::vector<unsigned>& bursts :
         {std::vector{1U}, {2U}, {3U}, {2U, 2U}, {3U, 3U}, {3U, 4U, 1U}}) {
      SCOPED_TRACE(fmt::format("{} ms, bursts {}", period / 1ms, testing::PrintToString(bursts)));
      Script script({2, 4, period, false});
      script.trains(10);
      for (const unsigned frames : bursts) script.trigger(frames);
      script.trains(bursts == std::vector{2U} ? 1 : 10);
      script.check();
    }
  }
}

TEST(RightFrames, WithNoTimestampsStallsWithinBurstsInARowMixNoTriggers) {
  for (const bool names_cells : {false, true}) {
    for (const Duration stall : {70ms, 80ms, 95ms}) {
      for (const unsigned bursts : {3, 4, 5, 10}) {
        SCOPED_TRACE(fmt::format("cells {}, {} ms, {} bursts", names_cells, stall / 1ms, bursts));
        Script script({.modules = 1, .has_feed = false, .names_cells = names_cells});
        script.trains(10);
        for (unsigned burst = 0; burst < bursts; ++burst) {
          script.held_from = script.time + 30us;
          script.held_until = script.time + stall;
          script.trains(1);
        }
        script.trains(15);
        script.check();
      }
    }
  }
}

TEST(RightFrames, WithNoTimestampsCellsShowAShortBurstAmongPacketsThatWereHeldUp) {
  Script script({.modules = 1, .has_feed = false});
  script.trains(10);
  script.held_from = script.time;
  script.held_until = script.time + 450ms;
  script.trigger(3);
  script.trains(10);
  script.check();
}

TEST(RightFrames, WithNoTimestampsAModuleThatMissesATriggerIsOutOfStep) {
  for (const unsigned modules : {2, 3}) {
    for (const unsigned frames : {1, 4}) {
      for (const Duration period : {1000ms, 100ms, 20ms}) {
        SCOPED_TRACE(fmt::format("{} modules, {} frames, {} ms", modules, frames, period / 1ms));
        const std::int64_t missed = modules == 2 ? 1 : 3;
        Script script({modules, frames, period, false});
        script.trains(20);
        script.quirks[0] = {.may_lack = true, .is_deaf = true};
        script.trains(missed);
        script.quirks[0] = {.counter_offset = -missed * frames, .may_lack = true};
        script.trains(30);
        script.held_from = script.time;
        script.held_until = script.time + 3 * period / 2;
        script.trains(30);
        script.check();
      }
    }
  }
}

TEST(RightFrames, WithNoTimestampsCellsShowBurstsOfAnyOtherLength) {
  for (const Duration period : {1000ms, 100ms, 10ms, 1ms}) {
    for (const unsigned whole_before : {0, 1, 10}) {
      for (const std::vector<unsigned>& bursts :
           {std::vector{5U}, {7U}, {8U}, {16U}, {5U, 3U}, std::vector(9, 3U), std::vector(7, 2U)}) {
        SCOPED_TRACE(fmt::format("{} ms, {} whole, bursts {}", period / 1ms, whole_before,
                                 testing::PrintToString(bursts)));
        Script script({2, 4, period, false});
        script.trains(whole_before);
        for (const unsigned frames : bursts) script.trigger(frames);
        script.trains(30);
        script.check();
      }
    }
  }
}

TEST(RightFrames, WithNoTimestampsCellsShowOddBurstsAmongLostFrames) {
  for (unsigned seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    std::mt19937 random(seed);
    const unsigned frames = std::array{2U, 3U, 4U, 7U, 16U}.at(random() % 5);
    Script script({1, frames, std::array{1000ms, 100ms, 10ms}.at(random() % 3), false});
    std::string story = fmt::format("seed {}, {} frames:", seed, frames);
    script.may_cut_long_bursts = true;
    script.trains(10);
    for (unsigned left = 1 + random() % 10; left > 0; --left) {
      const unsigned sent = random() % 2 == 0 ? frames : 1 + random() % std::min(frames + 2, 16U);
      script.quirks[0] = {.may_lack = true};
      if (random() % 3 == 0) script.quirks[0].lost_frame = random() % 2 * (random() % sent);
      story += fmt::format(" {}-{}", sent, script.quirks[0].lost_frame.value_or(99));
      script.trigger(sent);
    }
    script.quirks[0] = {.may_lack = true};
    script.trains(3);
    script.quirks[0] = {};
    script.trains(40);
    SCOPED_TRACE(story);
    script.check();
  }
}

TEST(RightFrames, WithNoTimestampsCellsShowARowOfSingleFrames) {
  Script script({.modules = 1, .has_feed = false});
  script.trains(10);
  for (int burst = 0; burst < 9; ++burst) script.trigger(1);
  script.trains(10);
  script.check();
}

TEST(RightFrames, WithNoTimestampsCellsAndRestsShowWhereACounterBegan) {
  for (const Duration period : {1000ms, 100ms, 10ms, 1ms}) {
    for (const unsigned offset : {1, 2, 3}) {
      SCOPED_TRACE(fmt::format("{} ms, offset {}", period / 1ms, offset));
      Script script({2, 4, period, false});
      script.counter += 400 + offset;
      script.quirks = {{.may_lack = true}, {.may_lack = true}};
      script.trains(2);
      script.quirks = {{}, {}};
      script.trains(200);
      script.check();
    }
  }
}

TEST(RightFrames, WithNeitherTimestampsNorCellsShiftedBurstsAreNotStoredUntilTheCountIsRight) {
  for (const Duration period : {1000ms, 100ms, 10ms, 1ms}) {
    for (const unsigned odd : {1, 2, 3, 5, 6, 7}) {
      for (const int shifted : {1, 2, 5, 200}) {
        SCOPED_TRACE(fmt::format("{} ms, {} frames, {} shifted", period / 1ms, odd, shifted));
        Script script({.modules = 1, .period = period, .has_feed = false, .names_cells = false});
        script.may_cut_long_bursts = true;
        script.trains(10);
        script.trigger(odd);
        script.quirks[0].may_lack = true;
        script.trains(shifted);
        script.time += 3s;
        script.counter = 4001;
        script.quirks[0] = {};
        script.trains(10);
        script.check();
      }
    }
  }
}

TEST(RightFrames, WithNeitherTimestampsNorCellsBurstsThatAddUpToTrainsAreNotStored) {
  for (const Duration period : {100ms, 10ms, 1ms}) {
    for (const std::vector<unsigned>& bursts :
         {std::vector{2U, 2U}, {3U, 1U}, {3U, 4U, 1U}, {1U, 4U, 4U, 4U, 3U}, {5U, 3U}}) {
      SCOPED_TRACE(fmt::format("{} ms, bursts {}", period / 1ms, testing::PrintToString(bursts)));
      Script script({.modules = 1, .period = period, .has_feed = false, .names_cells = false});
      script.may_cut_long_bursts = true;
      script.trains(10);
      script.quirks[0].may_lack = true;
      for (const unsigned frames : bursts) script.trigger(frames);
      script.quirks[0] = {};
      script.trains(30);
      script.check();
    }
  }
}

TEST(RightFrames, WithNeitherTimestampsNorCellsACounterThatBeganElsewhereMixesNoTriggers) {
  for (const Duration period : {1000ms, 100ms, 10ms, 1ms}) {
    for (const unsigned offset : {1, 2, 3}) {
      SCOPED_TRACE(fmt::format("{} ms, offset {}", period / 1ms, offset));
      Script script({.modules = 1, .period = period, .has_feed = false, .names_cells = false});
      script.counter += offset;
      script.quirks[0].may_lack = true;
      script.trains(100);
      script.held_from = script.time;
      script.held_until = script.time + 5 * period;
      script.trains(100);
      script.check();
    }
  }
}

void miss_a_trigger(Script& script, std::int64_t frames) {
  script.quirks[0] = {.may_lack = true, .is_deaf = true};
  script.trains(1);
  script.quirks[0] = {.counter_offset = -frames, .may_lack = true};
}

TEST(RightFrames, WithNoTimestampsAMissedTriggerIsSeenWhileTriggersComeFasterThanConfigured) {
  for (const unsigned modules : {2, 3}) {
    for (const Duration interval : {150ms, 300ms, 600ms, 850ms}) {
      SCOPED_TRACE(fmt::format("{} modules, {} ms", modules, interval / 1ms));
      Script script({modules, 4, 1000ms, false});
      script.trains(10);
      script.interval = interval;
      script.trains(4);
      miss_a_trigger(script, 4);
      script.trains(20);
      script.check();
    }
  }
}

// How many trains have a module that has missed a trigger at 1 kHz.
std::ptrdiff_t mixed_at_a_kilohertz(std::optional<Duration> tolerance) {
  Script script({2, 1, 1ms, false});
  if (tolerance) script.hall.tolerate_arrivals(*tolerance);
  script.trains(20);
  miss_a_trigger(script, 1);
  script.trains(100);
  return std::ranges::count_if(script.hall.run(), [](const PacketHall::Stored& it) {
    return it.frames[0].trigger + 1 != raw(it.id);
  });
}

TEST(RightFrames, WithNoTimestampsAMissedTriggerIsSeenAtAHighRateIfArrivalsAreSaidToBeSharp) {
  EXPECT_EQ(mixed_at_a_kilohertz(500us), 0);
}

TEST(RightFrames, WithNoTimestampsAMissedTriggerIsSeenAtAHighRate) {
  EXPECT_EQ(mixed_at_a_kilohertz(std::nullopt), 0);
}

TEST(RightFrames, WithNoTimestampsAMissedTriggerIsSeenJustAsTheTriggersSpeedUp) {
  for (const Duration period : {1000ms, 100ms, 10ms, 1ms}) {
    for (const int percent : {15, 30, 45, 60, 75, 85}) {
      for (const unsigned fast_before : {0, 1, 2, 3}) {
        SCOPED_TRACE(fmt::format("{} ms, {}%, after {}", period / 1ms, percent, fast_before));
        Script script({3, 1, period, false});
        script.trains(10);
        script.interval = period * percent / 100;
        script.trains(fast_before);
        miss_a_trigger(script, 1);
        script.trains(20);
        script.check();
      }
    }
  }
}

// Each frame has its own trigger. Module 1 misses one, at each place in a train in turn.
void expect_no_mixing_in_jitter(unsigned frames, Duration interval, Duration jitter) {
  std::ptrdiff_t mixed = 0;
  for (unsigned missed = 400; missed < 416; ++missed) {
    std::mt19937 random(missed);
    PacketHall hall(3, frames, interval * frames, with_neither);
    for (std::uint16_t module = 0; module < 3; ++module) {
      for (unsigned trigger = 0, frame = 1; trigger < 600; ++trigger) {
        if (module == 1 && trigger == missed) continue;
        const Duration time = interval * trigger + 1us * (random() % (jitter / 1us));
        hall.send(1s + time, {.frame = frame++, .module = module}, {trigger});
      }
    }
    const std::vector<PacketHall::Stored> stored = hall.run();
    mixed += std::ranges::count_if(stored, [&](const PacketHall::Stored& it) {
      return it.frames.back().trigger + 1 != raw(it.id) * frames;
    });
    if (jitter >= interval / 4) continue;
    EXPECT_EQ(stored.size(), 1200 / frames + missed / frames);
  }
  EXPECT_EQ(mixed, 0);
}

TEST(RightFrames, WithNoTimestampsJitterHidesNoMissedTrigger) {
  for (const unsigned frames : {1, 8}) {
    for (const Duration interval : {2500us, 20'000us, 100'000us}) {
      SCOPED_TRACE(fmt::format("{} frames, {} us apart", frames, interval / 1us));
      expect_no_mixing_in_jitter(frames, interval, 300us);
    }
  }
}

// Known issue 2.135, and the reason why such trains are marked as unverified.
TEST(RightFrames, WithNoTimestampsJitterOfNearlyATriggerHidesNoMissedOne) {
  EXPECT_NONFATAL_FAILURE(expect_no_mixing_in_jitter(8, 1ms, 900us), "mixed");
}

TEST(RightFrames, WithNoTimestampsAMissedTriggerIsSeenInAHoldUp) {
  for (const Duration hold_up : {150ms, 330ms, 590ms}) {
    SCOPED_TRACE(hold_up / 1ms);
    Script script({.modules = 3, .has_feed = false});
    script.trains(20);
    script.held_from = script.time;
    script.held_until = script.time + hold_up;
    miss_a_trigger(script, 4);
    script.trains(30);
    script.check();
  }
}

TEST(RightFrames, WithNoTimestampsAMissedTriggerIsSeenIfEachFrameHasItsOwn) {
  PacketHall hall(2, 4, 100ms, with_neither);
  for (std::uint16_t module = 0; module < 2; ++module) {
    for (unsigned trigger = 0, frame = 1; trigger < 200; ++trigger) {
      if (module == 1 && trigger == 80) continue;
      hall.send(1s + 25ms * trigger, {.frame = frame++, .module = module}, {trigger});
    }
  }
  const std::vector<PacketHall::Stored> stored = hall.run();
  EXPECT_EQ(std::ranges::count(stored, 0U, &PacketHall::Stored::module), 50);
  EXPECT_EQ(std::ranges::count(stored, 1U, &PacketHall::Stored::module), 20);
}

// How many of 40 trains at 1 Hz keep a module whose frames have a trigger each, and are held up.
std::ptrdiff_t kept_of_even_frames(unsigned held_from, Duration hold_up,
                                   std::optional<unsigned> missed = std::nullopt) {
  PacketHall hall(3, 4, 1000ms, with_neither);
  for (std::uint16_t module = 0; module < 3; ++module) {
    for (unsigned trigger = 0, frame = 1; trigger < 160; ++trigger) {
      if (module == 1 && trigger == missed) continue;
      Duration time = 250ms * trigger;
      if (module == 1 && trigger >= held_from) time = std::max(time, 250ms * held_from + hold_up);
      hall.send(1s + time, {.frame = frame++, .module = module}, {trigger});
    }
  }
  return std::ranges::count(hall.run(), 1U, &PacketHall::Stored::module);
}

TEST(RightFrames, WithNoTimestampsEvenFramesAtALowRateShowAHoldUpFromAMissedTrigger) {
  for (Duration hold_up = 40ms; hold_up < 800ms; hold_up += 40ms) {
    SCOPED_TRACE(hold_up / 1ms);
    for (const unsigned from : {80, 81, 82, 83}) EXPECT_EQ(kept_of_even_frames(from, hold_up), 40);
    EXPECT_EQ(kept_of_even_frames(80, hold_up, 80), 20);
  }
}

// Known issue 2.111.
TEST(RightFrames, WithNoTimestampsAHoldUpThatHidesAPauseCostsNothing) {
  PacketHall hall(3, 1, 100ms, with_neither);
  for (std::uint16_t module = 0; module < 3; ++module) {
    for (unsigned trigger = 0; trigger < 60; ++trigger) {
      Duration time = 100ms * (trigger < 23 ? trigger : trigger + 1);
      if (module == 1 && trigger >= 20) time = std::max<Duration>(time, 2550ms);
      hall.send(1s + time, {.frame = trigger + 1, .module = module}, {trigger});
    }
  }
  const std::size_t kept = hall.run().size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(kept, 180U), "kept");
}

TEST(RightFrames, WithNoTimestampsAModuleThatLagsAndCatchesUpLosesNothing) {
  for (const Duration period : {100ms, 20ms}) {
    for (const Duration lag : {period, period * 6 / 5, period * 5 / 2}) {
      for (const Duration time : {200ms, 500ms}) {
        SCOPED_TRACE(fmt::format("{} ms, {} ms for {}", period / 1ms, lag / 1ms, time / 1ms));
        Script script({.modules = 3, .period = period, .has_feed = false});
        script.trains(20);
        script.quirks[1].delay = lag;
        script.trains(time / period);
        while (script.quirks[1].delay > 0ns) {
          script.quirks[1].delay = std::max(script.quirks[1].delay - period + 1ms, 0ns);
          script.trains(1);
        }
        script.trains(60);
        script.check();
      }
    }
  }
}

TEST(RightFrames, WithNoFeedEvenFramesAreCountedFromTheFirstHoweverTheyAreHeldUp) {
  for (const bool has_stamps : {false, true}) {
    for (const unsigned frames : {2, 4, 8}) {
      SCOPED_TRACE(fmt::format("{} frames, stamps {}", frames, has_stamps));
      std::mt19937 random(frames);
      Script script({2, frames, 5ms * frames, false, has_stamps, 5ms});
      script.trains(10);
      for (int hold_up = 0; hold_up < 100; ++hold_up) {
        script.held_from = script.time + 5ms * (random() % frames);
        script.held_until = script.held_from + 1ms * (random() % 20);
        while (script.time <= script.held_until) script.trains(1);
      }
      script.check();
    }
  }
}

}  // namespace
}  // namespace trainline
