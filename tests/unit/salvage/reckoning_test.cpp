#include "salvage/reckoning.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <vector>

#include "files/store/disk_shelf.h"

namespace trainline {
namespace {

// The folder has two blocks of 8 trains, from train 100 on.
class EndOfARun : public testing::Test {
 protected:
  EndOfARun() {
    std::string pattern = testing::TempDir() + "salvage-XXXXXX";
    root_ = mkdtemp(pattern.data());
    DiskShelf shelf(root_);
    for (const TrainId first : {TrainId{100}, TrainId{108}}) {
      const Bytes bytes = Bytes::allocate(8);
      std::ranges::fill(bytes.span(), std::byte{1});
      Piece piece{{{kRange, first, AttemptId{1}, parity_part(0)}, digest_of(bytes)}, bytes};
      piece.info.block.count = 8;
      shelf.store({&piece, 1});
    }
  }
  ~EndOfARun() override { std::filesystem::remove_all(root_); }

  static trainline::Run ending_at(std::uint64_t last, EndCause cause) {
    trainline::Run run{.id = kRange.run, .first = TrainId{100}, .last = TrainId{last}};
    run.end_cause = cause;
    return run;
  }

  [[nodiscard]] std::uint64_t salvaged_to(const std::vector<const trainline::Run*>& copies) const {
    std::vector<std::string> problems;
    StoredPieces pieces({.id = kRange.run, .folders = {root_ / "runs/r0001"}}, problems);
    pieces.check(kRange);
    return raw(newest_train(*copies.front(), kRange, copies, pieces).value());
  }

 private:
  static constexpr RangeKey kRange{RunId{1}, 0};
  std::filesystem::path root_;
};

TEST_F(EndOfARun, HoldsIfItWasAskedFor) {
  const auto stopped = ending_at(105, EndCause::stopped);
  const auto as_planned = ending_at(200, EndCause::none);
  EXPECT_EQ(salvaged_to({&stopped}), 105);
  EXPECT_EQ(salvaged_to({&stopped, &as_planned}), 105);
}

TEST_F(EndOfARun, DoesNotHoldAfterAnOutage) {
  const auto cut_short = ending_at(105, EndCause::hall_down);
  EXPECT_EQ(salvaged_to({&cut_short}), 115);
  auto restored = ending_at(105, EndCause::stopped);
  restored.in_doubt_through = TrainId{120};
  EXPECT_EQ(salvaged_to({&restored}), 115);
}

}  // namespace
}  // namespace trainline
