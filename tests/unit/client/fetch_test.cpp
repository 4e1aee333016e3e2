#include "client/fetch/fetch.h"

#include <gmock/gmock.h>

#include <cstdlib>
#include <fstream>

#include "fake_hall.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;
using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class Fetch : public testing::Test {
 protected:
  using Files = std::map<std::string, std::string>;

  Fetch() {
    std::string pattern = testing::TempDir() + "fetch-XXXXXX";
    root = mkdtemp(pattern.data());
    hall.record_all();
  }
  ~Fetch() override { fs::remove_all(root); }

  Files fetch(FakeHall& from, const std::string& name, Watcher watcher = {}) {
    report = {};
    {
      Session session(from, from.config, std::move(watcher));
      EXPECT_TRUE(from.perform(
          session, {fetch_step(session, FakeHall::kRun, root / name, options, report)}));
    }
    Files files;
    for (const auto& entry : fs::directory_iterator(root / name)) {
      const fs::path file = entry.path().filename();
      if (file == "manifest.jsonl" || file.string().find("-DA02-") != std::string::npos) continue;
      std::ifstream in(entry.path(), std::ios::binary);
      files[entry.path().filename()] = {std::istreambuf_iterator<char>(in), {}};
    }
    return files;
  }

  Files from_healthy_hall() {
    FakeHall healthy(kTrains);
    healthy.record_all();
    return fetch(healthy, "healthy");
  }

  static constexpr unsigned kTrains = 22;
  FakeHall hall{kTrains};
  fs::path root;
  FetchOptions options;
  FetchReport report;
};

TEST_F(Fetch, WritesAFileForEachModuleAndRange) {
  EXPECT_THAT(fetch(hall, "run"), SizeIs(4 * 6));
  EXPECT_EQ(report.trains, kTrains);
  EXPECT_EQ(report.bytes, hall.catalog.find(FakeHall::kRun)->stored_bytes);
  EXPECT_EQ(report.rebuilt_trains, 0);
  EXPECT_THAT(report.losses, IsEmpty());
}

TEST_F(Fetch, GivesTheSameFilesWithANodeWiped) {
  const Files expected = from_healthy_hall();
  hall.disks[0].clear();
  EXPECT_TRUE(fetch(hall, "run") == expected);
  EXPECT_EQ(report.rebuilt_trains, kTrains);
}

TEST_F(Fetch, GivesTheSameFilesWithANodePaused) {
  const Files expected = from_healthy_hall();
  hall.paused.insert(1);
  EXPECT_TRUE(fetch(hall, "run") == expected);
  EXPECT_THAT(report.silent.members(), testing::ElementsAre(1));
}

TEST_F(Fetch, GivesTheSameFilesWhenANodeDiesHalfway) {
  const Files expected = from_healthy_hall();
  unsigned pulls = 0;
  hall.before_storage_hears = [&](const Message& message) {
    if (std::holds_alternative<PiecePull>(message) && ++pulls == 12) hall.kill(0);
  };
  EXPECT_TRUE(fetch(hall, "run") == expected);
  EXPECT_GT(report.rebuilt_trains, 0);
}

TEST_F(Fetch, OutlastsASecondNodesShortPause) {
  const Files expected = from_healthy_hall();
  hall.kill(0);
  hall.paused.insert(1);
  hall.at(3s, [&] { hall.paused = {}; });
  EXPECT_TRUE(fetch(hall, "run") == expected);
}

TEST_F(Fetch, LeavesOutAndNamesOnlyThePieceThatIsGoneUntilItIsBack) {
  const Files whole = from_healthy_hall();
  const std::uint64_t all_bytes = report.bytes;
  const auto disks = hall.disks;
  std::uint64_t gone_bytes = 0;
  for (auto& disk : hall.disks) {
    std::erase_if(disk, [&](const auto& entry) {
      const PieceKey& key = entry.first;
      if (key.train != FakeHall::kFirst + 6) return false;
      if (key.part == module_part(2)) gone_bytes = entry.second.bytes.size();
      return key.part == module_part(2) || key.part.kind == Part::Kind::parity;
    });
  }
  Files files = fetch(hall, "run");
  const std::string name = "RAW-R0001-AGIPD02-S00001.h5";
  EXPECT_TRUE(std::exchange(files.at(name), whole.at(name)) != whole.at(name));
  EXPECT_TRUE(files == whole);
  EXPECT_EQ(report.bytes, all_bytes - gone_bytes);
  EXPECT_THAT(report.losses, SizeIs(1));
  EXPECT_THAT(report.losses, Each(HasSubstr("AGIPD02-S00001.h5: module 2 of train 1006")));
  EXPECT_THAT(report.losses, Each(HasSubstr("no readable copy")));

  hall.disks = disks;
  EXPECT_TRUE(fetch(hall, "run") == whole);
  EXPECT_THAT(report.losses, IsEmpty());
}

TEST_F(Fetch, CallsNothingLostWhileNodesThatMayHaveItAreSilent) {
  hall.paused = StorageSet::first(2);
  fetch(hall, "run");
  ASSERT_THAT(report.losses, testing::Not(IsEmpty()));
  EXPECT_THAT(report.losses, Each(HasSubstr("out of reach while storage-0, storage-1 cannot")));
}

// The fake run's triggers are long past, so each range is joined as soon as it is whole.
TEST_F(Fetch, AFollowerJoinsShortFilesAsItGoes) {
  FakeHall live(kTrains);
  for (unsigned n = 0; n < kTrains; ++n) live.at(n * 1600ms, [&live, n] { live.save(n); });
  live.at(20s, [&] {
    EXPECT_TRUE(fs::exists(root / "live/RAW-R0001-AGIPD00-S00001.h5"));
    EXPECT_FALSE(fs::exists(root / "live/RAW-R0001-AGIPD00-S900000000.h5"));
  });
  live.at(kTrains * 1600ms, [&] {
    for (std::uint32_t range = 0; range < 6; ++range) live.archive(range);
  });
  options.follow = true;
  const Files followed = fetch(live, "live");
  EXPECT_EQ(report.trains, kTrains);
  EXPECT_THAT(report.files, SizeIs(4 * 6));
  EXPECT_THAT(report.tables, testing::ElementsAre(root / "live/RAW-R0001-DA02-S00000.h5"));
  EXPECT_TRUE(fetch(live, "plain") == followed);
}

TEST_F(Fetch, MayBeRepeatedButNotMixedWithAnotherRun) {
  const Files first = fetch(hall, "run");
  EXPECT_TRUE(fetch(hall, "run") == first);
  for (const char* name : {"RAW-R0002-AGIPD00-S00000.h5", "CORR-R0001-AGIPD00-S00000.h5",
                           "RAW-R0001-AGIPD00-S00006.h5"}) {
    std::ofstream(root / "run" / name) << "x";
    EXPECT_THROW(fetch(hall, "run"), ClientError) << name;
    fs::remove(root / "run" / name);
  }
}

}  // namespace
}  // namespace trainline
