#include "storage/write_limit.h"

#include <gtest/gtest.h>

#include <vector>

namespace trainline {
namespace {

constexpr std::size_t kPieceBytes = 1000;

struct Write {
  std::size_t pieces = 1;
  Duration time{};
};

// Of a backlog that never ends.
std::vector<Write> writes_to(Duration fsync, Duration each_piece, WriteLimit& limit) {
  std::vector<Write> all;
  for (std::size_t pieces = 1; all.size() < 10;) {
    all.push_back({pieces, fsync + each_piece * static_cast<int>(pieces)});
    limit.note_write(pieces, pieces * kPieceBytes, all.back().time);
    pieces = 1;
    while (pieces < 10'000 && limit.allows((pieces + 1) * kPieceBytes)) ++pieces;
  }
  return all;
}

TEST(WriteLimit, KeepsTheWritesOfAnOverloadedDiskShort) {
  WriteLimit limit;
  const std::vector<Write> writes = writes_to(1ms, 150ms, limit);
  for (const Write& write : writes) EXPECT_LT(write.time, 1500ms);
  EXPECT_LT(writes.back().time, 700ms);
}

TEST(WriteLimit, LetsADiskWithSlowFsyncsWriteMuchAtOnce) {
  WriteLimit limit;
  const std::vector<Write> writes = writes_to(1s, 1ms, limit);
  EXPECT_GE(writes[6].pieces, 64U);
  EXPECT_GE(writes.back().pieces, 500U);
}

TEST(WriteLimit, FollowsADiskWhoseFsyncsTurnSlow) {
  WriteLimit limit;
  writes_to(1ms, 1ms, limit);
  EXPECT_GE(writes_to(1s, 1ms, limit).back().pieces, 100U);
}

TEST(WriteLimit, DoesNotHoldAFastDiskBack) {
  WriteLimit limit;
  EXPECT_EQ(writes_to(100us, 10us, limit)[2].pieces, 10'000U);
}

}  // namespace
}  // namespace trainline
