#include "disks/disk_array.h"

#include <thread>

#include "../files/fixture.h"

namespace trainline::test {
namespace {

class DiskArrayTest : public testing::Test {
 protected:
  DiskArrayTest() {
    spdlog::set_level(spdlog::level::err);
    fs::create_directories(temp.path / "home");
    start({"a"});
    array->set_label({HallId{7}, 0, DiskId{1}});
    array->set_run_label(kRange.run, {HallId{7}, RunUid{9}, TrainId{1}, 100});
  }

  void start(const std::vector<std::string>& names) {
    array.reset();
    DiskOptions options{.home = temp.path / "home"};
    for (const std::string& name : names) options.folders.push_back(temp.path / name / "storage-0");
    array = std::make_unique<DiskArray>(options);
    array->run_label(kRange.run);
  }

  // The pieces go to a part on disk b, while disk a is away.
  void store_on_b(const std::vector<Piece>& pieces) {
    fs::rename(temp.path / "a", temp.path / "away");
    start({"a", "b"});
    array->set_run_label(kRange.run, {HallId{7}, RunUid{9}, TrainId{1}, 100});
    array->store(pieces);
  }

  void bring_back_a() {
    fs::rename(temp.path / "away", temp.path / "a");
    const Instant deadline = std::chrono::steady_clock::now() + 30s;
    while (!array->disks().disks.front().in_use) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      std::this_thread::sleep_for(10ms);
    }
  }

  fs::path log_on(const std::string& name) const {
    return temp.path / name / "storage-0/runs/r0001" / open_name(kModule);
  }

  TempFolder temp;
  std::unique_ptr<DiskArray> array;
};

TEST_F(DiskArrayTest, TouchesNothingOnADiskThatCameAfterTheListing) {
  const std::vector pieces{module_piece(1), module_piece(2)};
  array->store({&pieces.front(), 1});
  store_on_b({pieces.back()});
  EXPECT_NE(array->disks().lacks_until, WallTime{});
  array->begin_changes(kRange);
  ASSERT_EQ(array->list(kRange, false).pieces.size(), 1U);

  bring_back_a();
  EXPECT_EQ(array->disks().lacks_until, WallTime{});
  EXPECT_THROW(array->remove(kModule), Unrecognised);
  EXPECT_THROW(array->seal(kModule, keys_of({pieces.back()}), std::nullopt), Unrecognised);
  EXPECT_EQ(array->list(kRange, false).pieces.size(), 2U);
}

TEST_F(DiskArrayTest, KeepsTheIntactCopyOfAPieceWhenItJoinsAFile) {
  const std::vector pieces{module_piece(1, kLarge), module_piece(2, kLarge),
                           module_piece(3, kLarge)};
  array->store({&pieces.front(), 1});
  store_on_b(pieces);
  bring_back_a();
  flip(log_on("b"), 3 * kPage);

  array->begin_changes(kRange);
  array->seal(kModule, keys_of(pieces), contents_of(pieces, kLarge));
  EXPECT_FALSE(fs::exists(log_on("a")));
  const ShelfListing listing = array->list(kRange, true);
  EXPECT_EQ(listing.files.at(kModule), State::sealed);
  for (const Piece& piece : pieces) {
    EXPECT_EQ(array->read(piece.info.key).value_or(Piece{}).bytes.text(), piece.bytes.text());
  }
}

// Disk a has the file, which a link shows on disk b too.
class LinkedFileTest : public DiskArrayTest, public testing::WithParamInterface<const char*> {};

TEST_P(LinkedFileTest, IsNotTakenForASpareCopy) {
  const std::vector pieces{module_piece(1), module_piece(2)};
  array->store(pieces);
  array->begin_changes(kRange);
  array->seal(kModule, keys_of(pieces), std::nullopt);
  start({"a", "b"});
  const fs::path link = temp.path / "b/storage-0" / GetParam();
  fs::create_directories(link.parent_path());
  if (link.has_extension()) fs::copy(log_on("a").parent_path() / kLabelName, link.parent_path());
  fs::create_symlink(temp.path / "a/storage-0" / GetParam(), link);

  for (const std::vector<std::string>& disks : {std::vector<std::string>{"a", "b"}, {"b", "a"}}) {
    start(disks);
    array->begin_changes(kRange);
    array->seal(kModule, keys_of(pieces), std::nullopt);
    EXPECT_EQ(array->list(kRange, true).pieces.size(), 2U);
  }
  array->remove(kModule);
  EXPECT_FALSE(fs::exists(log_on("a").parent_path() / sealed_name(kModule)));
}

INSTANTIATE_TEST_SUITE_P(Links, LinkedFileTest,
                         testing::Values("runs", "runs/r0001",
                                         "runs/r0001/module03-S00000.sealed"));

TEST_F(DiskArrayTest, ARunFolderOfAnotherRunOnOneDiskIsNotTakenForTheRuns) {
  start({"a", "b"});
  DiskShelf(temp.path / "b/storage-0").set_run_label(kRange.run, {HallId{7}, RunUid{10}});
  EXPECT_EQ(array->run_label(kRange.run), RunLabel{HallId{7}});
}

TEST(DiskChoice, GoesByRoomThenSpeedAndMovesAFileOnlyForAClearGain) {
  constexpr std::uint64_t kBytes = 20'000'000;
  const DiskOffer usual{
      .free_bytes = 2 * 1000 * kBytes, .room_bytes = 1000 * kBytes, .s_per_byte = 2e-9};
  std::vector disks{usual, usual};
  disks[1].free_bytes *= 2;
  EXPECT_EQ(choose_disk(disks, kBytes), 1U);
  disks[1].files = 1;
  EXPECT_EQ(choose_disk(disks, kBytes), 0U);
  disks[1].room_bytes = 0;
  EXPECT_EQ(choose_disk(disks, kBytes, 1, false), 0U);

  disks = {usual, usual};
  EXPECT_EQ(choose_disk(disks, kBytes, 1, true), 1U);
  disks[1].s_per_byte *= 3;
  EXPECT_EQ(choose_disk(disks, kBytes, 1, false), 1U);
  EXPECT_EQ(choose_disk(disks, kBytes, 1, true), 0U);
  disks[0].free_bytes = disks[1].free_bytes = kBytes;
  EXPECT_EQ(choose_disk(disks, kBytes, 1, true), std::nullopt);
}

}  // namespace
}  // namespace trainline::test
