#include "control/runs/report_age.h"

#include <gmock/gmock.h>

namespace trainline {
namespace {

Instant at(Duration time) { return Instant{} + time; }

TEST(ReportAge, CountsTheTimeThatReportsWereHeldUp) {
  ReportAge age;
  age.note(at(100s), 1s);
  for (Duration uptime = 1200ms; uptime <= 4s; uptime += 200ms) age.note(at(110s), uptime);
  EXPECT_EQ(age.at(at(110s)), 7s);
  age.note(at(110s), 11s);
  EXPECT_EQ(age.at(at(110s)), 0s);
}

TEST(ReportAge, BeginsAnewWithARestart) {
  ReportAge age;
  age.note(at(100s), 50s);
  age.note(at(110s), 1s);
  EXPECT_EQ(age.at(at(110s)), 0s);
}

TEST(ReportAge, SoonBelievesANodeWhoseClockStoodStill) {
  ReportAge age;
  age.note(at(100s), 1s);
  for (Duration later = 0s; later <= 600ms; later += 200ms) age.note(at(900s + later), 2s + later);
  EXPECT_EQ(age.at(at(901s)), 400ms);
}

}  // namespace
}  // namespace trainline
