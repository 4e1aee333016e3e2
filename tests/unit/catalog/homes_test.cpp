#include "catalog/homes.h"

#include <gmock/gmock.h>

#include <random>

#include "catalog/layout.h"

namespace trainline {
namespace {

using testing::ElementsAre;

constexpr TrainId kFirst{1000};

// A decided range of two modules. Module 1 landed on node 9, and module 0 on the nodes of `landed`.
trainline::Run run_with(std::string_view landed) {
  Run run{.id = RunId{1},
          .settings = {.shape = {.modules = 2}, .storage = 10},
          .first = kFirst,
          .last = kFirst + (landed.size() - 1)};
  for (TrainId train = kFirst; const char node : landed) {
    run.verdicts[train] = {.train = train,
                           .outcome = Outcome::complete,
                           .pieces = {{1, 1}, {1, 1}},
                           .layout = {{static_cast<std::uint8_t>(node - '0'), 9}, {8}}};
    ++train;
  }
  return run;
}

Offers roomy(StorageSet nodes = StorageSet::first(10)) {
  Offers offers{.nodes = nodes};
  for (const unsigned node : nodes.members()) offers.room[node] = 1000;
  return offers;
}

std::vector<Segment> files_of(std::string_view landed, Offers offers = roomy()) {
  return choose_homes(run_with(landed), 0, offers)[0];
}

TEST(Homes, AModuleThatMovedBeginsANewFile) {
  EXPECT_THAT(files_of("333333333355555555555"), ElementsAre(Segment{0, 3}, Segment{10, 5}));
}

TEST(Homes, AFewStrayPiecesMoveInstead) {
  EXPECT_THAT(files_of("553333333343333333377"), ElementsAre(Segment{0, 3}));
}

TEST(Homes, ASlowNodeKeepsWhatItHasAndIsSentNothing) {
  Offers offers = roomy();
  offers.room[3] = 0;
  EXPECT_THAT(files_of("333535555555555555", offers), ElementsAre(Segment{0, 3}, Segment{3, 5}));
}

TEST(Homes, ADeadNodesTrainsJoinTheFileThatFollowsThem) {
  EXPECT_THAT(
      files_of("333333333355555555555", roomy(StorageSet::first(10) - StorageSet{1U << 3U})),
      ElementsAre(Segment{0, 5}));
}

TEST(Homes, SeveralNodesShareWhatNoneHasRoomFor) {
  Offers offers{.nodes = StorageSet{0b11'0011'0000}};
  offers.room[4] = offers.room[5] = 12;
  const std::vector<Segment> files = files_of("33333333333333333333", offers);
  ASSERT_EQ(files.size(), 2);
  EXPECT_EQ(files[1].first, 12);
  EXPECT_THAT((std::set{files[0].node, files[1].node}), ElementsAre(4, 5));
}

TEST(Homes, WhereverPiecesLandedEveryTrainSurvivesAnyNode) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  for (int round = 0; round < 2000; ++round) {
    std::string landed;
    while (landed.size() < 100)
      landed.append(1 + random() % 30, static_cast<char>('0' + random() % 8));
    const trainline::Run run = run_with(landed);
    Offers offers{.nodes = {random() % 1024 | 3U << random() % 8}, .refusing = {random() % 1024}};
    for (const unsigned node : offers.nodes.members())
      offers.room[node] = random() % 2 * (random() % 80);
    Placement placement{.version = 1, .nodes = offers.nodes, .takers = offers.takers()};
    placement.homes = choose_homes(run, 0, offers);
    ASSERT_TRUE(are_sound(placement.homes, 2, placement.nodes)) << landed;
    for (const auto& [train, verdict] : run.verdicts) {
      Copies copies;
      for (const auto& [part, node] : layout_in(run, placement, verdict).parts(verdict.present())) {
        ASSERT_TRUE(placement.nodes.contains(node));
        copies[part].insert(node);
      }
      ASSERT_GE(losses_survived({}, Domain::node, verdict.present(), copies), 1) << landed;
    }
  }
}

}  // namespace
}  // namespace trainline
