#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <thread>

#include "../files/fixture.h"
#include "disks/disk_array.h"
#include "files/store/run_folders.h"

namespace trainline::test {
namespace {

// Two storage nodes of one host.
class OpenRange : public testing::Test {
 protected:
  OpenRange() { spdlog::set_level(spdlog::level::err); }

  // Each letter is a disk. One that is a file is out.
  void start(unsigned node, std::string_view disks, bool has_a_disk = true) {
    const std::string name = node_name(storage_node(node));
    nodes[node].reset();
    DiskOptions options{.home = temp.path / "home" / name, .node = node, .host_nodes = [] {
                          return StorageSet::first(2);
                        }};
    fs::create_directories(options.home);
    for (const char disk : disks) options.folders.push_back(path_of(disk) / name);
    nodes[node] = std::make_unique<DiskArray>(options);
    nodes[node]->set_label({HallId{7}, node, DiskId{node + 1}});
    const auto is_settled = [](const DisksReport::Disk& it) {
      return it.in_use || fs::is_regular_file(it.path);
    };
    const Instant deadline = std::chrono::steady_clock::now() + 30s;
    while (!std::ranges::all_of(nodes[node]->disks().disks, is_settled)) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      std::this_thread::sleep_for(10ms);
    }
    if (has_a_disk) nodes[node]->set_run_label(kRange.run, {HallId{7}, RunUid{9}, TrainId{0}, 10});
  }

  static Piece piece(unsigned module, std::uint32_t train) {
    return module_piece(train, kTiny, 1, {{kRange.run, train / 10}, module_part(module)});
  }
  void store(unsigned node, unsigned module, std::uint32_t train) {
    nodes[node]->store(std::vector{piece(module, train)});
  }

  [[nodiscard]] fs::path path_of(char disk) const { return temp.path / std::string(1, disk); }
  [[nodiscard]] std::string disks_with(unsigned node, std::uint32_t range) const {
    std::string disks = "abcd";
    std::erase_if(disks, [&](char disk) {
      const RunFolders folders(path_of(disk) / node_name(storage_node(node)));
      return std::ranges::count(folders.ranges_of(kRange.run), range, &RangeKey::index) == 0;
    });
    return disks;
  }
  void expect_apart(std::uint32_t range) const {
    EXPECT_EQ(disks_with(0, range).find_first_of(disks_with(1, range)), std::string::npos)
        << disks_with(0, range) << " and " << disks_with(1, range) << " in range " << range;
  }

  TempFolder temp{"/dev/shm"};
  std::array<std::unique_ptr<DiskArray>, 2> nodes;
};

TEST_F(OpenRange, SharesNoDiskWhileOneIsOutAndEnoughAreLeft) {
  overwrite(path_of('a'), "");
  start(0, "abc");
  start(1, "abc");
  for (std::uint32_t range = 0; range < 6; ++range) {
    for (const unsigned node : {range % 2, 1 - range % 2}) {
      store(node, 2 * node, 10 * range);
      store(node, 2 * node + 1, 10 * range);
    }
    expect_apart(range);
  }
}

TEST_F(OpenRange, SharesNoDiskAfterOneWasTakenOffTheList) {
  start(0, "abc");
  start(1, "abc");
  store(0, 0, 0);
  store(0, 1, 0);
  store(1, 2, 0);
  const std::string others = disks_with(0, 0);
  ASSERT_EQ(others.size(), 2U);
  start(1, others);
  store(1, 2, 1);
  store(1, 3, 1);
  expect_apart(0);
}

TEST_F(OpenRange, IsNotBegunOnADiskThatHasJustChangedHands) {
  start(0, "abc");
  start(1, "abc");
  store(0, 0, 0);
  store(0, 1, 0);
  start(1, disks_with(0, 0));
  EXPECT_THROW(store(1, 2, 0), Unrecognised);
  store(1, 2, 10);
}

TEST_F(OpenRange, IsRebuiltOnADiskThatHasChangedHandsOnceItsFormerOwnerKeepsItNoMore) {
  start(0, "abc");
  start(1, "abc");
  store(0, 0, 0);
  store(0, 1, 0);
  const std::string disks = disks_with(0, 0);
  nodes[0].reset();
  start(1, disks);
  nodes[1]->note_keepers(kRange, StorageSet::first(2));
  EXPECT_THROW(store(1, 0, 0), Unrecognised);
  nodes[1]->note_keepers(kRange, StorageSet::only(1));
  store(1, 0, 0);
  EXPECT_TRUE(nodes[1]->read(piece(0, 0).info.key));
  EXPECT_EQ(disks_with(0, 0), disks);
}

TEST_F(OpenRange, ANodeWithAnOlderListDoesNotTakeItsDiskBack) {
  start(0, "badc");
  start(1, "badc");
  start(0, "ac");
  store(0, 0, 0);
  EXPECT_EQ(disks_with(0, 0), "c");
  std::this_thread::sleep_for(2s);  // Eight looks.
  EXPECT_THAT(slurp(path_of('c') / "storage-1/claim.json"), testing::HasSubstr("\"number\": 1\n"));
}

TEST_F(OpenRange, OnlyItsOwnerLacksADiskThatHasGone) {
  start(0, "ab");
  start(1, "ab");
  store(0, 0, 0);
  const Instant deadline = std::chrono::steady_clock::now() + 30s;
  while (!DiskRoll::read(temp.path / "home/storage-1").is_unused(path_of('a') / "storage-1")) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::sleep_for(10ms);
  }
  nodes = {};
  fs::rename(path_of('a'), temp.path / "away");
  overwrite(path_of('a'), "");
  start(0, "ab", /*has_a_disk=*/false);
  start(1, "ab");
  EXPECT_TRUE(nodes[0]->disks().has_none);
  EXPECT_ANY_THROW(store(0, 0, 1));
  EXPECT_NE(nodes[0]->disks().lacks_until, WallTime{});
  EXPECT_EQ(nodes[1]->disks().lacks_until, WallTime{});
  EXPECT_FALSE(nodes[1]->list(kRange, false).lacks_a_disk);
}

TEST_F(OpenRange, ANewFileOpensNoEarlierOneAgain) {
  start(0, "ab");
  const std::vector pieces{piece(0, 0)};
  const FileKey file = file_of(pieces.front().info.key);
  nodes[0]->store(pieces);
  nodes[0]->begin_changes(kRange);
  nodes[0]->seal(file, keys_of(pieces), contents_of(pieces));
  nodes[0]->set_visible(file, true);

  const Descriptor watch(inotify_init1(IN_NONBLOCK), "cannot watch a file");
  const fs::path sealed =
      path_of(disks_with(0, 0).at(0)) / "storage-0/runs/r0001/RAW-R0001-AGIPD00-S00000.h5";
  ASSERT_GE(inotify_add_watch(watch.get(), sealed.c_str(), IN_OPEN), 0);
  store(0, 0, 10);
  store(0, 0, 20);
  inotify_event event{};
  EXPECT_EQ(read(watch.get(), &event, sizeof event), -1);
}

}  // namespace
}  // namespace trainline::test
