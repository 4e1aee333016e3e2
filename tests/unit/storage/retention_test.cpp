#include "storage/retention.h"

#include <gtest/gtest.h>

namespace trainline {
namespace {

Verdict block_of(std::uint64_t first, std::uint32_t count, Outcome outcome) {
  return {.train = TrainId{first},
          .outcome = outcome,
          .attempt = AttemptId{first},
          .pieces = {{10, 1}},
          .block = {.count = count}};
}

TEST(Retention, APieceOfABlockGoesOnlyIfOtherAttemptsHaveAllItsTrainsComplete) {
  trainline::Run run{.id = RunId{1}, .first = TrainId{10}, .last = TrainId{23}};
  run.settings.block_trains = 8;
  LedgerBlock ledger{block_of(10, 3, Outcome::complete), block_of(11, 5, Outcome::complete),
                     block_of(16, 2, Outcome::partial), block_of(18, 8, Outcome::complete)};
  ledger[1].trimmed = {{0, 2}};
  ledger[3].trimmed = {{6, 2}};
  const auto fate = [&](std::uint64_t first, std::uint32_t count, std::uint64_t attempt) {
    return fate_of(run, ledger,
                   {.key = {{run.id, 0}, TrainId{first}, AttemptId{attempt}, module_part(0)},
                    .block = {.count = count}});
  };
  EXPECT_EQ(fate(11, 5, 11), Fate::listed);  // Although another attempt has its first train.
  EXPECT_EQ(fate(10, 6, 99), Fate::superseded);
  EXPECT_EQ(fate(10, 7, 99), Fate::unlisted);
  EXPECT_EQ(fate(18, 6, 99), Fate::superseded);
  EXPECT_EQ(fate(18, 7, 99), Fate::unlisted);  // Its last lies past the end.
}

}  // namespace
}  // namespace trainline
