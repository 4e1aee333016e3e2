#include "client/verify/verify.h"

#include <gmock/gmock.h>

#include "fake_hall.h"

namespace trainline {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Verify : public testing::Test {
 protected:
  Verify() { hall.record_all(); }

  VerifyReport verify() {
    VerifyReport report;
    Session session(hall, hall.config, {});
    EXPECT_TRUE(hall.perform(session, {verify_step(session, FakeHall::kRun, true, report)}));
    return report;
  }

  FakeHall hall{10};
};

TEST_F(Verify, PassesAnIntactRun) {
  const VerifyReport report = verify();
  EXPECT_THAT(report.problems, IsEmpty());
  EXPECT_EQ(report.trains, 10);
}

TEST_F(Verify, NamesAFileThatItsNodeDoesNotMiss) {
  std::erase_if(hall.disks[1], [](const auto& entry) {
    return file_of(entry.first) == FileKey{{FakeHall::kRun, 1}, module_part(1)};
  });
  const VerifyReport report = verify();
  EXPECT_THAT(report.problems,
              Contains(HasSubstr("storage-1/runs/r0001/RAW-R0001-AGIPD01-S00001.h5 lacks 4")));
  EXPECT_EQ(report.unprotected_trains, 4);
  EXPECT_EQ(report.unreadable_trains, 0);
}

TEST_F(Verify, PassesOnANodesOwnComplaintOnce) {
  hall.problems[2] = {"x.h5 has a damaged header"};
  EXPECT_THAT(verify().problems, ElementsAre("storage-2: x.h5 has a damaged header"));
}

TEST_F(Verify, FailsWithANodeDown) {
  hall.kill(0);
  EXPECT_EQ(verify().unprotected_trains, 10);
}

TEST_F(Verify, PassesWithANodeDownOnceTheOthersHoldEnough) {
  auto everything = hall.disks[0];
  for (const auto& disk : hall.disks) everything.insert(disk.begin(), disk.end());
  hall.disks[1] = hall.disks[2] = everything;
  hall.kill(0);
  const VerifyReport report = verify();
  EXPECT_THAT(report.problems, IsEmpty());
  EXPECT_THAT(report.silent.members(), ElementsAre(0));
}

TEST_F(Verify, CountsTrainsThatCannotBeRebuilt) {
  hall.kill(0);
  hall.kill(1);
  EXPECT_EQ(verify().unreadable_trains, 10);
}

TEST_F(Verify, WantsTwoCopiesOfTheLedger) {
  for (const unsigned node : {0, 1}) hall.disks[node].erase(ledger_key({FakeHall::kRun, 2}));
  EXPECT_THAT(verify().problems, ElementsAre(HasSubstr("trains 1008 to 1009 has only one copy")));
}

}  // namespace
}  // namespace trainline
