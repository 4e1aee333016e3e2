#include "storage/scrubber.h"

#include <gtest/gtest.h>

#include "base/fields.h"
#include "catalog/format.h"
#include "fakes.h"

namespace trainline {
namespace {

// The shelf lists no bytes, so only the trains can slow it.
TEST(Scrubber, IsPacedByTrainsIfTheirFramesAreTiny) {
  constexpr std::uint32_t kRanges = 10;
  trainline::Run run{.id = RunId{1}, .first = TrainId{1}};
  run.settings.shape = {.modules = 1, .frames = 1, .rows = 1, .cols = 2};
  run.settings.beat.period = 25us;
  run.settings.trains_per_file = 50'000;
  run.settings.block_trains = 1000;
  run.settings.builders = run.settings.storage = 1;
  run.missing_by_module.resize(1);
  run.last = run.newest_decided = TrainId{std::uint64_t{kRanges} * run.settings.trains_per_file};
  run.undecided = run.unread = *run.last + 1;
  for (std::uint32_t range = 0; range < kRanges; ++range) {
    run.placements[range] = {1, StorageSet::only(0), StorageSet::only(0), true};
  }
  Catalog::State state;
  state.index = 1;
  state.newest_run = run.id;
  state.runs[run.id] = run;
  const Catalog catalog = Catalog::from_snapshot(with_format_mark(to_fields(state))).value();

  SteppedHost host;
  EndlessShelf shelf;
  const Config config;
  SpareTime spare(host, 1, [] { return false; });
  unsigned read = 0;
  Scrubber scrubber(host, config, catalog, shelf, spare, [&](RangeKey, const auto&) { ++read; });
  host.time += scrubber.rest();
  for (const Instant end = host.time + 9s; host.time < end; host.time += 100ms) {
    scrubber.advance();
    host.finish_jobs();
  }
  EXPECT_EQ(read, 5);
}

}  // namespace
}  // namespace trainline
