#include <gtest/gtest.h>

#include "catalog/catalog.h"

namespace trainline {
namespace {

TEST(GivingUp, ACopyThatComesLateSparesALaterRun) {
  const RunSettings settings{.beat = {100ms}, .builders = 1, .storage = 2};
  Catalog catalog;
  catalog.apply(encode_entry({1, {StartRun{1, settings, TrainId{10}, TrainId{19}}}}));
  catalog.apply(encode_entry({2, {StartRun{2, settings, TrainId{30}}, GiveUp{RunId{1}}}}));
  EXPECT_TRUE(catalog.find(RunId{1})->gives_up);
  EXPECT_FALSE(catalog.find(RunId{2})->gives_up);
}

}  // namespace
}  // namespace trainline
