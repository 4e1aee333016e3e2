#include <gmock/gmock.h>

#include <cmath>
#include <numeric>

#include "console/bulletin.h"
#include "console/picture.h"
#include "console/pipeline.h"
#include "console/timeline.h"

namespace trainline::console {
namespace {

using testing::ElementsAre;

TEST(Bulletin, GivesASlowViewerOnlyTheNewestOfEachTopicInTurn) {
  Bulletin bulletin;
  std::vector<int> got;
  const auto ask = [&, viewer = bulletin.new_viewer()] {
    viewer([&](const http::Message& message) { got.push_back(Json::parse(*message)["n"]); });
  };
  for (int n = 1; n <= 100; ++n) bulletin.publish(Topic::trains, {{"n", n}});
  bulletin.publish(Topic::image, {{"n", -1}});
  ask();
  bulletin.publish(Topic::trains, {{"n", 101}});
  for (int i = 0; i < 3; ++i) ask();
  EXPECT_THAT(got, ElementsAre(100, -1, 101));
  bulletin.publish(Topic::nodes, {{"n", 7}});
  bulletin.publish(Topic::nodes, {{"n", 8}});
  EXPECT_THAT(got, ElementsAre(100, -1, 101, 7));
}

TEST(Picture, PutsRowZeroOfEachStacksFirstModuleAtTheBeam) {
  const Shape shape{.modules = 16, .rows = 8, .cols = 2};
  std::vector<float> frame(shape.modules * shape.frame_pixels());
  std::iota(frame.begin(), frame.end(), 0);
  const Picture picture = assemble(shape, frame, 100);
  ASSERT_EQ(picture.width, 19U);
  ASSERT_EQ(picture.height, 37U);
  const auto at = [&](unsigned x, unsigned y) { return picture.pixels[y * picture.width + x]; };
  EXPECT_THAT((std::array{at(11, 16), at(7, 16), at(7, 20), at(11, 20)}),
              ElementsAre(0, 4 * 16, 8 * 16, 12 * 16));

  std::vector<float> shown = picture.pixels;
  std::erase_if(shown, [](float value) { return std::isnan(value); });
  std::ranges::sort(shown);
  EXPECT_EQ(shown, frame);
}

TEST(Picture, BinsOverGoodPixelsOnly) {
  constexpr float kBad = NAN;
  const std::vector<float> frame{65535, kBad, 20, 61, kBad, kBad, kBad, kBad, -7, -8};
  const Picture picture = assemble({.modules = 1, .rows = 5, .cols = 2}, frame, 3);
  EXPECT_EQ(picture.bin, 2U);
  EXPECT_THAT(picture.pixels, ElementsAre(21872, testing::IsNan(), -7.5));
}

TEST(Picture, FitsAnyNumberOfModules) {
  for (unsigned modules = 1; modules <= 64; ++modules) {
    const Shape shape{.modules = modules, .rows = 513, .cols = 37};
    const Picture picture =
        assemble(shape, std::vector<float>(modules * shape.frame_pixels(), 5), 560);
    EXPECT_LE(std::max(picture.width, picture.height), 560U);
    const auto bins = [&](unsigned side) { return (side + picture.bin - 1) / picture.bin; };
    EXPECT_EQ(std::ranges::count(picture.pixels, 5), modules * bins(513) * bins(37));
  }
}

TEST(Timeline, CountsAVerdictOnceAndClaimsNothingOfSecondsThatItMissed) {
  const WallTime start{1000s};
  const Shape shape{.modules = 2, .frames = 1, .rows = 10, .cols = 10};
  Timeline timeline(Beat{}, start + 500ms);
  const LedgerRow verdict = row_of({.train = TrainId{10'010},
                                    .outcome = Outcome::partial,
                                    .pieces = {{.size = 70}, {}},
                                    .decided_at = start + 1200ms},
                                   0, 1);
  timeline.add(shape.fragment_bytes(), verdict);
  timeline.add(shape.fragment_bytes(), verdict);
  timeline.add(verdict.train, {.frames = 8, .hits = 2});
  timeline.add(verdict.train + 10, {.frames = 8, .hits = 8});  // Its second has only begun.
  for (const auto later : {1s, 2s, 3s}) timeline.forget_old(start + later);

  const Json series = timeline.series(start + 3s);
  const auto tail = [&](const char* name) {
    return Json(std::vector(series[name].end() - 4, series[name].end())).dump();
  };
  EXPECT_EQ(tail("raw_bytes"), "[null,200,0,null]");
  EXPECT_EQ(tail("stored_bytes"), "[null,70,0,null]");
  EXPECT_EQ(tail("hit_rate"), "[null,0.25,null,null]");
}

TEST(Pipeline, CountsARestartWhetherOrNotItSawTheNodeDown) {
  const Config config;
  Pipeline pipeline(config);
  const auto restarts_after = [&](const Json& fields) {
    return pipeline.measure({{storage_node(0), NodeState::up, fields}}).front().restarts;
  };
  EXPECT_EQ(restarts_after({{"uptime_s", 5}}), 0U);
  EXPECT_EQ(restarts_after({{"uptime_s", 0.5}}), 1U);
  EXPECT_EQ(restarts_after(Json::object()), 1U);
  EXPECT_EQ(restarts_after({{"uptime_s", 3}}), 1U);
  EXPECT_EQ(restarts_after(Json::object()), 1U);
  EXPECT_EQ(restarts_after({{"uptime_s", 1}}), 2U);
}

struct Bottlenecks : testing::Test {
  Bottlenecks() {
    for (const Role role : {Role::frontend, Role::builder, Role::storage, Role::control}) {
      for (unsigned index = 0; index < 3; ++index) loads.push_back({{role, index}, NodeState::up});
    }
  }
  NodeLoad& at(NodeId node) { return *std::ranges::find(loads, node, &NodeLoad::node); }
  std::string text() { return find_bottleneck(loads, delay).text; }
  std::vector<NodeLoad> loads;
  std::optional<Delay> delay;
};

TEST_F(Bottlenecks, ThereIsNoneWhileTheOthersCoverForADeadNode) {
  at(builder_node(1)).state = at(storage_node(1)).state = NodeState::down;
  at(builder_node(0)).cores = at(builder_node(2)).cores = 0.95;
  EXPECT_EQ(text(), "");
}

TEST_F(Bottlenecks, AStorageNodeThatCannotTakeItsShareIsNamedWithTheCause) {
  at(storage_node(1)).limp = Limp::link;
  EXPECT_EQ(text(), "storage-1: a slow link, so others take more");
}

TEST_F(Bottlenecks, SuchANodeDoesNotHideThatDataIsMissing) {
  at(storage_node(1)).limp = Limp::disk;
  at(frontend_node(0)).state = NodeState::down;
  EXPECT_EQ(text(), "");  // The page then counts the front-ends that are out.
  at(frontend_node(0)).state = NodeState::up;
  for (unsigned index = 0; index < 3; ++index) at(builder_node(index)).state = NodeState::down;
  EXPECT_THAT(text(), testing::EndsWith("no builder answers"));
}

TEST_F(Bottlenecks, FullBuffersBlameNobodyAndTheCoordinatorsFindingComesFirst) {
  at(frontend_node(0)).buffer = 1;
  EXPECT_EQ(text(), "");
  at(storage_node(2)).backlog_s = 2;
  EXPECT_EQ(text(), "storage-2: writing to disk");
  delay = Delay{TrainPhase::storage, storage_node(2), DelayCause::cpu};
  EXPECT_THAT(text(), testing::EndsWith("storage-2 is short of CPU"));
}

}  // namespace
}  // namespace trainline::console
