#include <gmock/gmock.h>

#include "client/runs/ledger_feed.h"
#include "fake_hall.h"

namespace trainline {
namespace {

using testing::ElementsAre;

std::vector<unsigned> rows_of(FakeHall& hall, bool follow) {
  std::vector<unsigned> rows;
  Session session(hall, hall.config, {});
  const LedgerSink sink = [&](const RunSettings&, std::span<const LedgerRow> fresh) {
    for (const LedgerRow& row : fresh) rows.push_back(row.train - FakeHall::kFirst);
  };
  EXPECT_TRUE(hall.perform(
      session, {Session::make_step<LedgerFeed>(session, FakeHall::kRun, follow, sink)}));
  return rows;
}

void save(FakeHall& hall, std::initializer_list<unsigned> trains) {
  for (const unsigned n : trains) hall.save(n);
}

TEST(Ledger, JoinsArchivedAndOpenRangesInTrainOrder) {
  FakeHall hall(12);
  save(hall, {9, 3, 2, 5, 0, 1});
  hall.archive(0);
  hall.kill(0);
  EXPECT_THAT(rows_of(hall, false), ElementsAre(0, 1, 2, 3, 5, 9));
}

TEST(Ledger, FollowsInTheOrderOfDecision) {
  FakeHall hall(6);
  save(hall, {2, 0});
  hall.at(1s, [&] { save(hall, {5, 1, 4, 3}); });
  EXPECT_THAT(rows_of(hall, true), ElementsAre(0, 2, 5, 1, 4, 3));
}

TEST(Ledger, NeitherSkipsNorRepeatsWhenARangeIsArchivedDuringAnOutage) {
  FakeHall hall(8);
  save(hall, {2});
  hall.at(1s, [&] {
    save(hall, {5});
    hall.control_silent = true;
    save(hall, {3, 0, 1, 6});
    hall.archive(0);
  });
  hall.at(21s, [&] {
    hall.control_silent = false;
    hall.send_snapshot();
    save(hall, {7, 4});
  });
  EXPECT_THAT(rows_of(hall, true), ElementsAre(2, 5, 3, 0, 1, 6, 7, 4));
}

TEST(Ledger, KeepsNewVerdictsBehindABacklogThatIsSlowToRead) {
  FakeHall hall(8);
  save(hall, {0, 1, 2, 3, 6});
  hall.archive(0);
  hall.paused = {0b111};
  hall.at(1s, [&] {
    save(hall, {7, 4, 5});
    hall.archive(1);
    hall.paused = {};
  });
  EXPECT_THAT(rows_of(hall, true), ElementsAre(0, 1, 2, 3, 6, 7, 4, 5));
}

TEST(Ledger, FollowFailsWhenCutOffForLong) {
  FakeHall hall(8);
  hall.at(1s, [&] { hall.control_silent = true; });
  EXPECT_THROW(rows_of(hall, true), ClientError);
  EXPECT_GT(hall.elapsed, 30s);
}

TEST(Ledger, FailsRatherThanSkipAnUnreadableRange) {
  FakeHall hall(8);
  hall.record_all();
  for (auto& disk : hall.disks) disk.erase(ledger_key({FakeHall::kRun, 0}));
  EXPECT_THROW(rows_of(hall, false), ClientError);
}

}  // namespace
}  // namespace trainline
