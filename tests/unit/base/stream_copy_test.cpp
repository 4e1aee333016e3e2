#include "base/stream_copy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace trainline {
namespace {

TEST(StreamCopy, ItWritesExactlyItsBytesAtAnyAlignment) {
  std::vector<std::byte> from(300);
  for (std::size_t i = 0; i < from.size(); ++i) from[i] = static_cast<std::byte>(i % 251 + 1);
  for (std::size_t place = 0; place < 64; ++place) {
    for (std::size_t size = 0; size < from.size(); ++size) {
      const auto bytes = std::span(from).last(size);
      std::vector<std::byte> expected(400);
      std::vector<std::byte> to(400);
      std::ranges::copy(bytes, expected.data() + place);
      stream_copy(bytes, to.data() + place);
      ASSERT_EQ(to, expected) << place << " " << size;
    }
  }
}

TEST(StreamCopy, ItGathersPartsInOrderAndOfTheLastOnlyWhatFits) {
  std::vector<std::byte> from(600);
  for (std::size_t i = 0; i < from.size(); ++i) from[i] = static_cast<std::byte>(i % 251 + 1);
  const std::vector<const std::byte*> parts{&from[400], &from[3], &from[200]};
  std::vector<std::byte> all;
  for (const std::byte* part : parts) all.insert(all.end(), part, part + 200);
  for (std::size_t size = 0; size <= all.size(); ++size) {
    std::vector<std::byte> expected(700);
    std::vector<std::byte> to(700);
    std::copy_n(all.begin(), size, &expected[5]);
    stream_gather(parts, 200, std::span(to).subspan(5, size));
    ASSERT_EQ(to, expected) << size;
  }
}

}  // namespace
}  // namespace trainline
