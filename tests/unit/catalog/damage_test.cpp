// Damaged catalogs are refused or borne, and end no process.

#include <gmock/gmock.h>

#include "base/fields.h"
#include "catalog/catalog.h"
#include "catalog/format.h"
#include "catalog/layout.h"
#include "v4/old_formats.h"

namespace trainline {
namespace {

constexpr RunId kRun{1};
constexpr bool kPresent = false;  // Before an optional value.

std::string joined(const auto&... fields) { return (to_archive(fields) + ...); }

std::string start_in_format_3(v4::Shape shape) {
  const std::string geometry = joined(kPresent, 100.0, 1.3, 0.2, 0.5, 0U);
  const std::string settings =
      joined(shape, Duration(100ms), 0U, false, Processing::raw, Keep::all, RunId{}, 256U, 2U, 2U,
             true, v4::Conversion{}, std::uint8_t{3}, std::string("DET")) +
      geometry + joined(false, std::uint8_t{0});
  const std::string start =
      joined(1, 7ULL) + settings + joined(TrainId{10}, std::optional<TrainId>(), v4::kNoHorizon);
  return "TLCAT003" + joined(1ULL, 1U) + start + joined(1ULL, v4::Stamp{}, 0ULL);
}

template <class Harm>
std::optional<Catalog> with_open_run(const Harm& harm) {
  Catalog catalog;
  const RunSettings settings{.shape = {.modules = 2}, .builders = 2, .storage = 2};
  catalog.apply(encode_entry({1, {StartRun{1, settings, TrainId{10}}}}));
  const std::string snapshot = catalog.snapshot();
  auto state = from_fields<Catalog::State>(without_format_mark(snapshot).value()).value();
  harm(state.runs.at(kRun));
  return Catalog::from_snapshot(with_format_mark(to_fields(state)));
}

TEST(Damage, AnOldGeometryOfAnImpossibleModuleIsRefused) {
  EXPECT_TRUE(v4::old_formats::read_entry(start_in_format_3({.rows = 65535})));
  EXPECT_FALSE(v4::old_formats::read_entry(start_in_format_3({.rows = 65536})));
  EXPECT_FALSE(v4::old_formats::read_entry(start_in_format_3({.cols = 0})));
}

TEST(Damage, ADeletedRunIsNotOpen) {
  const Catalog catalog = with_open_run([](auto& run) { run.deleted = true; }).value();
  EXPECT_THAT(catalog.open_runs(), testing::IsEmpty());
}

TEST(Damage, AVerdictWithMorePiecesThanModulesIsRefused) {
  EXPECT_TRUE(with_open_run([](auto& run) { run.verdicts[run.first].pieces.resize(2); }));
  EXPECT_FALSE(with_open_run([](auto& run) { run.verdicts[run.first].pieces.resize(3); }));
}

TEST(Damage, RunNumbersDoNotWrapRound) {
  Catalog catalog;
  const RunSettings settings{.shape = {.modules = 2}, .builders = 2, .storage = 2};
  catalog.apply(
      encode_entry({1, {SkipRunNumbers{RunId{UINT32_MAX}}, StartRun{1, settings, TrainId{10}}}}));
  EXPECT_THAT(catalog.runs(), testing::IsEmpty());
}

TEST(Damage, TheHighestTrainIdHasALayout) {
  const RunSettings rule{.shape = {.modules = 2}, .storage = 3};
  EXPECT_EQ(lay_out(rule, StorageSet::first(3), TrainId{UINT64_MAX}).parity, NodeList(1, 2));
}

}  // namespace
}  // namespace trainline
