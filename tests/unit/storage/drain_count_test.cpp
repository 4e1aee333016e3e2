#include "storage/drain_count.h"

#include <gtest/gtest.h>

namespace trainline {
namespace {

constexpr RunId kRun{1};

class DrainCount : public testing::Test {
 protected:
  void apply(Command command) { catalog.apply(encode_entry({1, {std::move(command)}})); }

  RunSettings settings{.shape = {.modules = 1}, .trains_per_file = 4, .builders = 1, .storage = 3};
  Catalog catalog;
};

TEST_F(DrainCount, NobodyTakesOverARangeBeyondTheEndOfItsRun) {
  apply(StartRun{1, settings, TrainId{100}, TrainId{105}});
  ASSERT_NE(catalog.find(kRun), nullptr);
  EXPECT_FALSE(is_never_placed(catalog, {kRun, 1}));
  EXPECT_TRUE(is_never_placed(catalog, {kRun, 2}));
}

TEST_F(DrainCount, NorAnImportUnlessItIsFinished) {
  settings.dark = settings.imported = true;
  apply(BeginImport{1, settings, TrainId{100}, {Digest{8, 8}}});
  EXPECT_TRUE(is_never_placed(catalog, {kRun, RangeKey::kConstants}));
  apply(FinishImport{kRun});
  EXPECT_FALSE(is_never_placed(catalog, {kRun, RangeKey::kConstants}));
}

}  // namespace
}  // namespace trainline
