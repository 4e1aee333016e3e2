#include "builder/missing_trains.h"

#include <gmock/gmock.h>

#include "catalog/ledger_row.h"

namespace trainline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Block : public testing::Test {
 protected:
  static constexpr std::uint32_t kTrains = 8;
  static constexpr unsigned kModules = 3;

  void offer(unsigned module, const std::vector<BlockGap>& gaps = {}) {
    missing.offer(module, gaps);
    pieces[module].size = 1;
    const std::vector<std::uint32_t> offsets = trains_outside(gaps, kTrains).value();
    for (const std::uint32_t offset : offsets) {
      steps[offset].modules.insert(module);
      steps[offset].good.insert(module);
    }
  }
  void slip(unsigned module, std::uint32_t offset) {
    steps[offset].good.erase(module);
    steps[offset].apart[module] = {100 + offset};
    steps[offset].failures[module] = "off by " + std::to_string(offset);
  }
  [[nodiscard]] std::vector<LedgerRow> rows(bool brief = false) const {
    return rows_of(
        Verdict{.outcome = Outcome::partial,
                .pieces = pieces,
                .block = {kTrains, std::vector<BlockTrain>(kTrains), missing.gaps(steps, brief)}},
        1);
  }

  MissingTrains missing{kTrains};
  std::vector<TrainStep> steps{kTrains};
  std::vector<Digest> pieces{kModules};
};

TEST_F(Block, ALostPacketCostsOneModuleOfOneTrain) {
  offer(0);
  offer(1, {{{5, 1}, {}, Reason::packets_missing, 7, "on port 3"}});
  offer(2);
  for (const LedgerRow& row : rows()) {
    EXPECT_EQ(row.outcome, row.offset == 5 ? Outcome::partial : Outcome::complete);
  }
  const LedgerRow row = rows().at(5);
  EXPECT_THAT(row.good().members(), ElementsAre(0, 2));
  EXPECT_EQ(row.reason, Reason::packets_missing);
  EXPECT_EQ(row.detail, "on port 3");
  EXPECT_THAT(row.lost_packets, ElementsAre(std::pair(1, 7)));
}

TEST_F(Block, EachTrainNamesAllOfItsOwnCauses) {
  offer(0, {{{2, 2}, {}, Reason::id_skipped}});
  offer(1);
  offer(2);
  missing.lack(2, {.reason = Reason::frontend_silent});
  pieces[2] = {};
  EXPECT_EQ(rows().at(1).reason, Reason::frontend_silent);
  EXPECT_EQ(rows().at(1).detail, "");
  EXPECT_EQ(rows().at(3).reason, Reason::missed_trigger);
  EXPECT_THAT(rows().at(3).detail, HasSubstr("for module 2"));
  EXPECT_EQ(missing.gaps(steps, false).size(), 4U);
}

TEST_F(Block, ATrainThatNoModuleHasIsLostForWhatThoseSayThatKnow) {
  offer(0, {{{0, 1}, {}, Reason::not_read_out},
            {{1, 2}, {}, Reason::no_trigger},
            {{3, 1}, {}, Reason::id_skipped}});
  offer(1, {{{0, 1}, {}, Reason::not_read_out},
            {{1, 2}, {}, Reason::no_trigger},
            {{3, 1}, {}, Reason::id_skipped}});
  const std::vector<BlockGap> own{{{0, 1}, {}, Reason::bad_readout},
                                  {{1, 1}, {}, Reason::no_trigger},
                                  {{2, 1}, {}, Reason::nothing_came},
                                  {{3, 1}, {}, Reason::packets_missing, 1}};
  missing.lack(2, {.reason = Reason::overload}, own);
  std::vector<Reason> reasons;
  for (const LedgerRow& row : rows()) {
    EXPECT_EQ(row.saved(), row.offset > 3);
    if (row.offset <= 4) reasons.push_back(row.reason);
  }
  EXPECT_THAT(reasons, ElementsAre(Reason::bad_readout, Reason::no_trigger, Reason::nothing_came,
                                   Reason::missed_trigger, Reason::overload));
}

TEST_F(Block, TrainsOutOfStepKeepTheirOwnHeaders) {
  for (unsigned module = 0; module < kModules; ++module) offer(module);
  for (std::uint32_t offset = 3; offset < 7; ++offset) slip(1, offset);
  for (const bool brief : {false, true}) {
    for (const LedgerRow& row : rows(brief)) {
      const bool has_slipped = row.offset >= 3 && row.offset < 7;
      EXPECT_EQ(row.good().contains(1), !has_slipped);
      if (has_slipped) {
        EXPECT_EQ(row.out_of_step.at(1).number, 100 + row.offset);
      }
    }
  }
  EXPECT_EQ(rows().at(4).detail, "off by 4");
  EXPECT_EQ(missing.gaps(steps, true).size(), 1U);
}

TEST(Gaps, ThatOverlapOrLeaveTheBlockAreRefused) {
  EXPECT_THAT(trains_outside(std::vector<BlockGap>{{{0, 1}}, {{2, 1}}}, 4).value(),
              ElementsAre(1, 3));
  for (const BlockSpan second :
       {BlockSpan{1, 1}, {0, 1}, {3, 2}, {4, 1}, {3, 0}, {3, UINT32_MAX}}) {
    EXPECT_FALSE(trains_outside(std::vector<BlockGap>{{{1, 1}}, {second}}, 4));
  }
}

}  // namespace
}  // namespace trainline
