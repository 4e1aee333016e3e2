#include "catalog/run_index.h"

#include <gtest/gtest.h>

#include <cstdint>
#include <utility>

#include "catalog/catalog.h"

namespace trainline {
namespace {

TEST(RunIndex, FindsRunsByRequestAndByTimeAlsoAfterADeletionAndARestart) {
  constexpr unsigned kRuns = 5000;
  const RunSettings settings{
      .shape = {2, 1, 1, 1}, .trains_per_file = 2, .builders = 2, .storage = 3};
  const auto train_of = [](unsigned run) { return TrainId{1000 + run}; };
  Catalog catalog;
  const auto apply = [&](Command command) {
    catalog.apply(encode_entry({catalog.index() + 1, {std::move(command)}}));
  };
  for (unsigned run = 1; run <= kRuns; ++run) {
    apply(StartRun{run + 70, settings, train_of(run), train_of(run)});
    apply(Decide{RunId{run}, {train_of(run), Outcome::lost, Reason::overload}});
  }
  apply(DeleteRun{RunId{kRuns}});

  for (const Catalog& it : {catalog, Catalog::from_snapshot(catalog.snapshot()).value()}) {
    ASSERT_EQ(it.runs().size(), kRuns - 1);
    EXPECT_TRUE(it.open_runs().empty());
    EXPECT_TRUE(it.runs(RunIndex::Group::dark).empty());
    EXPECT_EQ(it.started_by(71), it.find(RunId{1}));
    EXPECT_EQ(it.started_by(kRuns + 70), nullptr);
    EXPECT_EQ(it.triggering_at(settings.beat.trigger_of(train_of(kRuns - 3))),
              it.find(RunId{kRuns - 1}));
    EXPECT_EQ(it.triggering_at(settings.beat.trigger_of(train_of(kRuns))), nullptr);
  }
}

}  // namespace
}  // namespace trainline
