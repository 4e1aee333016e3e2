#include "processing/codec/sign_filter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "processing/codec/blocks.h"

namespace trainline {
namespace {

// ChunkDecoder would hide a filter that gives up, as it has slower ways to the same bytes.
TEST(SignFilter, DecodesAllButTheEndOfWhatTheEncoderWrites) {
  if (best_simd_path() == SimdPath::portable) GTEST_SKIP();
  std::mt19937 random(1);
  for (const std::uint8_t commoner : {0x00, 0xFF}) {
    for (const unsigned rarer_percent : {0, 5, 48, 90, 100}) {
      for (const unsigned others : {0, 30, 3000}) {
        std::vector<std::uint8_t> plane(10'000 + random() % 64);
        for (auto& sign : plane) sign = random() % 100 < rarer_percent ? ~commoner : commoner;
        for (unsigned i = 0; i < others; ++i) plane[random() % plane.size()] = random();
        std::vector<std::uint8_t> block(3 * plane.size());
        BitWriter out{block.data()};
        put_signs(out, plane, true, commoner, kPortableKernels);

        BitReader in{std::as_bytes(std::span(block.data(), out.next + 1)), 3};
        const auto code = BlockCode::read(in);
        std::vector<std::uint8_t> decoded(plane.size());
        const std::size_t count = filter_signs(*code, in, decoded);
        EXPECT_GT(count + 200, plane.size()) << rarer_percent << "%, " << others;
        EXPECT_TRUE(std::equal(plane.data(), plane.data() + count, decoded.data()));
      }
    }
  }
}

}  // namespace
}  // namespace trainline
