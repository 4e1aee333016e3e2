#include "files/layout/array_spill.h"

#include <gtest/gtest.h>

#include <numeric>

namespace trainline {
namespace {

std::vector<double> array_of(std::size_t step) {
  std::vector<double> array(step % 5 * 2000);
  std::iota(array.begin(), array.end(), static_cast<double>(step));
  return array;
}

TEST(ArraySpill, GivesBackEachArrayFromTheDiskOrFromMemoryAndLeavesNoFile) {
  std::string folder = testing::TempDir() + "spill-XXXXXX";
  ASSERT_NE(mkdtemp(folder.data()), nullptr);
  ArraySpill spill;
  std::vector<ArraySpill::Ticket> tickets;
  int flushes = 0;
  for (std::size_t step = 0; step < 1200; ++step) {
    std::vector<Readings> readings(1);
    devices::Value& value = readings[0].series.emplace_back().steps.emplace_back().reading.value;
    value = array_of(step);
    spill.take_from(readings);
    tickets.push_back(std::get<ArraySpill::Ticket>(std::move(value)));
    ASSERT_LT(tickets.back().capacity(), 10U);
    if (!spill.wants_flush()) continue;
    spill.flush(folder);
    ++flushes;
  }
  EXPECT_EQ(flushes, 2);
  for (std::size_t step = 0; step < tickets.size(); ++step) {
    std::vector<double> array(ArraySpill::length_of(tickets[step]));
    spill.copy(tickets[step], array.data());
    ASSERT_EQ(array, array_of(step));
  }
  spill.clear();
  EXPECT_TRUE(std::filesystem::remove(folder));
}

}  // namespace
}  // namespace trainline
