#include "builder/block_step.h"

#include <gmock/gmock.h>

#include <random>

#include "frontend/readout/step_record.h"
#include "protocol/messages/train_messages.h"

namespace trainline {
namespace {

constexpr unsigned kModules = 4;
constexpr std::uint32_t kTrains = 32;
constexpr Duration kPeriod = 1ms;
constexpr TrainKey kBlock{RunId{1}, TrainId{1000}, kTrains};

// Modules whose clocks run at their own rates, and have been in step for a while.
class Modules {
 public:
  // From this train of the block on, so many of the module's trains are of a later trigger.
  struct Slip {
    unsigned module = 0;
    std::uint32_t offset = kTrains;
    std::uint32_t trains = kTrains;
    Duration by = kPeriod;
  };

  Modules(const Slip& slip, UdpConfig::TrainIdType ids) {
    detector.shape = {kModules, 1, 8, 8};
    detector.source = DetectorConfig::Source::udp;
    detector.udp.train_id = ids;
    detector.beat.period = kPeriod;
    run.settings = {.shape = detector.shape, .beat = detector.beat};
    run.settings.identified_by = detector.identified_by();
    for (unsigned module = 0; module < kModules; ++module) {
      StepRecord record(detector);
      for (TrainId id{900}; id < kBlock.train + kTrains; id = id + 1) {
        const bool has_slipped = module == slip.module && id >= kBlock.train + slip.offset &&
                                 id < kBlock.train + slip.offset + slip.trains;
        const Duration time =
            kPeriod * static_cast<Duration::rep>(raw(id)) + (has_slipped ? slip.by : 0ns);
        const Duration stamp = time + module * (7s + time / 50'000);
        Evidence it =
            record.add(id, {.arrived = Instant{time}, .header = {raw(id), stamp}, .lost_before = 0})
                .evidence;
        record.vouch();
        it.triggered_at = WallTime{time + module * 1us};
        if (id >= kBlock.train) evidence[module][id - kBlock.train] = std::move(it);
      }
    }
  }

  [[nodiscard]] BlockStep::Outcome check(BlockSpan others_elsewhere = {}) const {
    BlockStep step(detector, run, kBlock);
    for (const auto& [module, own] : evidence) {
      std::vector<const Evidence*> trains;
      std::vector<std::uint32_t> offsets;
      for (const auto& [offset, it] : own) trains.push_back(&it), offsets.push_back(offset);
      Offer offer;
      set_evidence(offer, trains);
      step.offer(module, offer, offsets);
      if (module != 0 && others_elsewhere.count != 0) step.note_elsewhere(module, others_elsewhere);
    }
    return step.check();
  }
  [[nodiscard]] StepCheck check_alone(std::uint32_t offset) const {
    std::map<unsigned, Evidence> all;
    for (const auto& [module, own] : evidence) {
      if (own.contains(offset)) all[module] = own.at(offset);
    }
    return check_step(detector, all);
  }

  DetectorConfig detector;
  Run run;
  std::map<unsigned, std::map<std::uint32_t, Evidence>> evidence;  // By module and offset.
};

constexpr auto kCounters = UdpConfig::TrainIdType::frame_number;

TEST(BlockStep, ASteadyBlockNeedsTwoProofsAndEachTrainHasItsOwnTime) {
  const BlockStep::Outcome found = Modules({}, kCounters).check();
  EXPECT_EQ(found.full_proofs, 2U);
  EXPECT_TRUE(found.findings.empty());
  ASSERT_EQ(found.trains.size(), kTrains);
  for (std::uint32_t offset = 0; offset < kTrains; ++offset) {
    EXPECT_EQ(found.trains[offset].good, ModuleSet::first(kModules));
    EXPECT_EQ(found.trains[offset].triggered_at, WallTime{(1000 + offset) * kPeriod + 1us});
  }
}

TEST(BlockStep, ASlipCostsItsModuleFromThatTrainOn) {
  const BlockStep::Outcome found = Modules({.module = 2, .offset = 11}, kCounters).check();
  for (std::uint32_t offset = 0; offset < kTrains; ++offset) {
    EXPECT_EQ(found.trains.at(offset).good.contains(2), offset < 11) << offset;
    EXPECT_EQ(found.trains.at(offset).apart.contains(2), offset >= 11) << offset;
  }
  EXPECT_LE(found.full_proofs, 7U);
  std::vector<TrainId> told;
  for (const auto& [module, finding] : found.findings) {
    EXPECT_EQ(std::pair(module, finding.kind), std::pair(2U, StepFinding::Kind::out_of_step));
    told.push_back(finding.train.train);
  }
  EXPECT_THAT(told, testing::ElementsAre(kBlock.train + 11, kBlock.train + 31));
}

// Also where a slip has undone itself by the block's end.
TEST(BlockStep, FindsWhatTheFullProofOfEachTrainFinds) {
  std::mt19937 random(1);
  unsigned apart = 0;
  for (unsigned round = 0; round < 150; ++round) {
    const auto below = [&](unsigned end) { return static_cast<unsigned>(random() % end); };
    Modules modules({below(kModules), below(kTrains), 1 + below(20),
                     kPeriod * below(900) / 1000 / (1 + below(8))},
                    below(2) == 0 ? kCounters : UdpConfig{}.train_id);
    for (unsigned gaps = below(3); gaps > 0; --gaps) {
      modules.evidence[below(kModules)].erase(below(kTrains));
    }
    const BlockStep::Outcome found = modules.check();
    for (std::uint32_t offset = 0; offset < kTrains; ++offset) {
      const StepCheck alone = modules.check_alone(offset);
      const TrainStep& train = found.trains.at(offset);
      ASSERT_EQ(train.good, alone.good) << "round " << round << ", train " << offset;
      ASSERT_EQ(std::pair(train.triggered_at, train.time_quality),
                std::pair(alone.triggered_at, alone.time_quality));
      for (const auto& [module, header] : train.apart) {
        ASSERT_EQ(header, modules.evidence.at(module).at(offset).header);
      }
      apart += train.apart.size();
    }
  }
  EXPECT_GT(apart, 300U);
}

TEST(BlockStep, AModuleThatHasSlippedIsNotBelievedWhereItIsAlone) {
  Modules modules({.module = 0, .offset = 20}, kCounters);
  for (unsigned module = 1; module < kModules; ++module) modules.evidence[module].erase(31);
  EXPECT_TRUE(modules.check().trains.at(31).good.empty());
}

TEST(BlockStep, TrainsThatMostModulesHaveNotGotToAreGivenBack) {
  Modules modules({}, kCounters);
  for (unsigned module = 1; module < kModules; ++module) {
    modules.evidence[module].erase(30);
    modules.evidence[module].erase(31);
  }
  const BlockStep::Outcome found = modules.check({30, 2});
  EXPECT_TRUE(found.trains.empty());
  ASSERT_EQ(found.findings.size(), 2U);
  EXPECT_EQ(found.findings[0].second.kind, StepFinding::Kind::astray);
  EXPECT_EQ(found.findings[0].second.train, (TrainKey{kBlock.run, kBlock.train + 30}));
}

}  // namespace
}  // namespace trainline
