#include <sys/stat.h>

#include <thread>

#include "files/checked_archive.h"
#include "files/disk_file.h"
#include "fixture.h"

namespace trainline::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::uint64_t space_used(const fs::path& path) {
  struct stat status {};
  stat(path.c_str(), &status);
  return status.st_blocks * 512;
}

TEST_F(ShelfTest, KeepsPiecesOfEverySizeAndAlignment) {
  std::vector<Piece> pieces;
  for (const std::size_t size : {0, 1, 4026, 4096, 262144, 262145, 266170, 266171, 9'000'001}) {
    pieces.push_back(parity_piece(pieces.size(), noise(size, size)));
    pieces.push_back(parity_piece(pieces.size(), noise(size + 3, size).slice(3, size), 2));
  }
  shelf->store(pieces);
  expect_holds(pieces);
  restart();
  expect_holds(pieces);
  shelf->seal(kParity, keys_of(pieces), {});
  restart();
  expect_holds(pieces);
  expect_clean(State::sealed, kParity);
}

TEST_F(ShelfTest, LeavesTheCallersBufferAlone) {
  const Bytes buffer = noise(600'000, 1);
  const std::string before(buffer.text());
  store(parity_piece(1, buffer.slice(4096, 300'001)));
  EXPECT_TRUE(buffer.text() == before);
}

TEST_F(ShelfTest, PacksSmallPieces) {
  std::vector<Piece> pieces;
  for (unsigned train = 0; train < 200; ++train)
    pieces.push_back(parity_piece(train, noise(2100, 1)));
  shelf->store(pieces);
  EXPECT_LT(space_used(folder / "parity-S00000.log"), 200 * 2100 * 1.05);
}

TEST_F(ShelfTest, ListsAKeyOnceHoweverOftenItIsStored) {
  const Piece piece = module_piece(10);
  shelf->store(std::vector{piece, piece});
  store(piece);
  expect_holds({piece});
  restart();
  expect_holds({piece});
  publish({piece});
  expect_clean(State::visible);
}

TEST_F(ShelfTest, OnlyAVisibleFileEndsInH5) {
  const std::vector pieces{module_piece(10)};
  shelf->store(pieces);
  EXPECT_THROW(shelf->set_visible(kModule, true), std::runtime_error);
  shelf->seal(kModule, keys_of(pieces), contents_of(pieces));
  EXPECT_FALSE(fs::exists(h5));
  restart();
  shelf->set_visible(kModule, true);
  EXPECT_TRUE(slurp(h5).starts_with("\x89HDF"));
  shelf->set_visible(kModule, false);
  EXPECT_FALSE(fs::exists(h5));
  expect_clean(State::sealed);
  shelf->set_visible(kModule, true);
  store(module_piece(11));
  EXPECT_FALSE(fs::exists(h5));
  expect_clean(State::open);
}

TEST_F(ShelfTest, AFileThatCeasesToBeHdf5LosesThatName) {
  const std::vector pieces{module_piece(10)};
  shelf->store(pieces);
  shelf->seal(kModule, keys_of(pieces), contents_of(pieces));
  shelf->set_visible(kModule, true);
  shelf->seal(kModule, keys_of(pieces), std::nullopt);
  EXPECT_FALSE(fs::exists(h5));
  expect_clean(State::sealed);
}

TEST_F(ShelfTest, AFileThatGrowsStaysAsItWasForItsReaders) {
  const std::vector pieces{module_piece(10), module_piece(11)};
  store(pieces[0]);
  publish({pieces[0]});
  const std::string before = slurp(h5);
  const DiskFile reader(h5, DiskFile::Mode::read_only);
  store(pieces[1]);
  publish(pieces);
  EXPECT_TRUE(reader.read(0, reader.stamp().size).text() == before);
  expect_holds(pieces);
  expect_clean(State::visible);
}

TEST_F(ShelfTest, AFileThatCannotBeCopiedDoesNotGrowUnderItsReader) {
  const std::vector pieces{module_piece(10), module_piece(11)};
  store(pieces[0]);
  publish({pieces[0]});
  const std::string before = slurp(h5);
  const DiskFile reader(h5, DiskFile::Mode::read_only);
  fs::create_directory(h5.parent_path() / (open_name(kModule) + ".part"));  // Fails one copy.
  EXPECT_THROW(store(pieces[1]), Unrecognised);
  store(pieces[1]);
  publish(pieces);
  EXPECT_TRUE(reader.read(0, reader.stamp().size).text() == before);
  expect_holds(pieces);
}

TEST_F(ShelfTest, ALinkUnderAnotherOfItsNamesDoesNotReplaceAFile) {
  const std::vector pieces{module_piece(10), module_piece(11)};
  shelf->store(pieces);
  publish(pieces);
  for (const std::string& name : {open_name(kModule), sealed_name(kModule)}) {
    fs::create_symlink(h5, h5.parent_path() / name);
    restart();
    expect_holds(pieces);
    EXPECT_TRUE(fs::is_regular_file(fs::symlink_status(h5)));
  }
}

TEST_F(ShelfTest, SealingFreesLosersForGood) {
  const std::vector winners{module_piece(10, kLarge, 2), module_piece(11, kLarge, 2)};
  shelf->store(std::vector{module_piece(10, kLarge), winners[1], module_piece(12), winners[0],
                           module_piece(11, kLarge)});
  publish(winners, kLarge);
  expect_holds(winners);
  expect_clean(State::visible);
  EXPECT_LT(space_used(h5), 2 * winners[0].bytes.size() + 40'000);

  store(winners[0]);
  restart();
  expect_holds(winners);
}

TEST_F(ShelfTest, SealingAgainWritesNothingUnlessSomethingChanged) {
  const std::vector pieces{module_piece(10), module_piece(11)};
  shelf->store(pieces);
  publish(pieces);
  const auto stamp = stamp_of(h5);
  restart();
  shelf->seal(kModule, keys_of(pieces), contents_of(pieces));
  EXPECT_EQ(stamp_of(h5), stamp);

  shelf->seal(kModule, keys_of({pieces[1]}), contents_of(pieces));
  expect_holds({pieces[1]});
  expect_clean(State::visible);
}

TEST_F(ShelfTest, RefusesASealThatWouldMisstateTheData) {
  const std::vector pieces{module_piece(10), module_piece(10, kTiny, 2)};
  shelf->store(pieces);
  const std::vector absent{module_piece(11)};
  EXPECT_THROW(shelf->seal(kModule, keys_of(absent), contents_of(absent)), std::runtime_error);
  EXPECT_THROW(shelf->seal(kModule, keys_of(pieces), contents_of({pieces[0]})), std::runtime_error);
  EXPECT_THROW(shelf->seal(kModule, keys_of(pieces), contents_of(absent)), std::runtime_error);
  expect_holds(pieces);
}

TEST_F(ShelfTest, SealsAFileThatHasNoPieces) {
  publish({});
  restart();
  expect_clean(State::visible);
  EXPECT_THAT(shelf->ranges(), ElementsAre(kRange));
}

TEST_F(ShelfTest, KeepsLedgersAndConstants) {
  const Bytes bytes = noise(5000, 1);
  for (const PieceKey& key : {ledger_key({RunId{12345}, 123456}), constants_key(RunId{2}, 63)}) {
    store({{key, digest_of(bytes)}, bytes});
    shelf->seal(file_of(key), {&key, 1}, {});
    restart();
    EXPECT_THAT(shelf->ranges(), ElementsAre(key.range));
    EXPECT_EQ(shelf->list(key.range, true).files.at(file_of(key)), State::sealed);
    EXPECT_TRUE(shelf->read(key)->bytes.text() == bytes.text());
    shelf->remove(file_of(key));
    shelf->remove(file_of(key));
  }
  EXPECT_TRUE(fs::is_empty(node / "runs"));
}

TEST_F(ShelfTest, IgnoresOtherPeoplesFiles) {
  store(module_piece(10));
  for (const char* name : {"karabo_data_map.json", "module3-S1.log", "module128-S00001.log",
                           "RAW-R0002-AGIPD03-S00004.h5", "parity01-S00005.log"}) {
    overwrite(folder / name, "x");
  }
  overwrite(node / "runs" / "r0002", "x");
  fs::create_directories(folder / "module01-S00007.log");
  EXPECT_THAT(shelf->ranges(), ElementsAre(kRange));
  expect_clean(State::open);
  EXPECT_THAT(shelf->list({RunId{2}, 0}, true).files, IsEmpty());
}

TEST_F(ShelfTest, NoticesAChangeToAFolderThatHadSettled) {
  store(module_piece(10));
  fs::last_write_time(folder, fs::last_write_time(folder) - 1h);
  EXPECT_THAT(shelf->ranges(), ElementsAre(kRange));
  EXPECT_THAT(shelf->ranges(), ElementsAre(kRange));
  fs::remove(log);
  EXPECT_THAT(shelf->ranges(), IsEmpty());
}

TEST_F(ShelfTest, KeepsTheCatalogUpToItsFirstDamagedRecord) {
  const std::vector<std::string> entries{"one", "two"};
  EXPECT_THAT(shelf->read_catalog(), IsEmpty());
  shelf->replace_catalog(HallId{0xab}, "old");
  shelf->append_to_catalog(entries);
  shelf->replace_catalog(HallId{0xab}, "new");
  shelf->append_to_catalog(entries);
  restart();
  EXPECT_THAT(shelf->read_catalog(), ElementsAre("new", "one", "two"));
  EXPECT_ANY_THROW(shelf->append_to_catalog(entries)) << "its end may be torn";
  const fs::path copy = node / "catalog-00000000000000ab";
  fs::resize_file(copy, fs::file_size(copy) - 1);
  EXPECT_THAT(shelf->read_catalog(), ElementsAre("new", "one"));
  flip(copy, 16);
  EXPECT_THAT(shelf->read_catalog(), ElementsAre("new"));
}

TEST_F(ShelfTest, AppendsNoCatalogBehindBytesThatWereAddedDuringAWrite) {
  shelf->replace_catalog(HallId{0xab}, "snapshot");
  const fs::path copy = node / "catalog-00000000000000ab";
  std::jthread stranger([&, size = fs::file_size(copy)](const std::stop_token& stop) {
    while (fs::file_size(copy) == size && !stop.stop_requested()) std::this_thread::yield();
    std::ofstream(copy, std::ios::app).put('\0');
  });
  const std::vector entries{std::string(16 << 20, 'e')};  // So that the write takes a while.
  EXPECT_ANY_THROW({
    shelf->append_to_catalog(entries);
    stranger.join();
    shelf->append_to_catalog(entries);
  });
}

TEST_F(ShelfTest, WritesNoCatalogIntoAFolderThatHasTakenThePlaceOfItsOwn) {
  fs::create_directory(node);
  shelf->read_catalog();
  fs::rename(node, temp.path / "aside");
  fs::create_directory(node);
  EXPECT_ANY_THROW(shelf->replace_catalog(HallId{1}, "snapshot"));
  EXPECT_TRUE(fs::is_empty(node));
}

TEST_F(ShelfTest, ReadsTheMarkOfTheFirstRelease) {
  EXPECT_EQ(shelf->mark().index, 0);
  fs::create_directory(node);
  std::ofstream(node / "catalog-mark") << to_checked_archive(CatalogMark{7, 9});
  EXPECT_EQ(shelf->mark().index, 9);
  flip(node / "catalog-mark", 9);
  EXPECT_EQ(shelf->mark().index, 0);
  fs::remove_all(node);
  EXPECT_GT(shelf->free_bytes(), 0);
  EXPECT_NE(shelf->device(), 0);
  EXPECT_EQ(shelf->device(), DiskShelf(temp.path / "storage-1").device());
}

TEST_F(TmpfsShelfTest, ForgetsFilesWithoutLosingThem) {
  constexpr unsigned kFiles = 2500;
  const auto piece = [](unsigned n) { return module_piece(n, kTiny, 1, {{RunId{1}, n}, {}}); };
  for (unsigned n = 0; n < kFiles; ++n) store(piece(n));
  EXPECT_EQ(shelf->ranges().size(), kFiles);
  for (unsigned n = 0; n < kFiles; ++n) ASSERT_TRUE(shelf->read(piece(n).info.key));
  EXPECT_LT(std::distance(fs::directory_iterator("/proc/self/fd"), {}), 20);
}

TEST_F(TmpfsShelfTest, ServesManyThreadsAtOnce) {
  std::vector<Piece> pieces;
  for (unsigned train = 1; train <= 200; ++train) pieces.push_back(module_piece(train));
  {
    std::jthread auditor([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) EXPECT_THAT(shelf->list(kRange, true).problems, IsEmpty());
    });
    std::vector<std::jthread> writers;
    for (unsigned first = 0; first < 4; ++first) {
      writers.emplace_back([&, first] {
        const FileKey own{{RunId{1}, 1}, module_part(first)};
        for (unsigned n = first; n < pieces.size(); n += 4) {
          store(pieces[n]);
          EXPECT_TRUE(shelf->read(pieces[n].info.key));
          const std::vector other{module_piece(n + 1, kTiny, 1, own)};
          shelf->store(other);
          shelf->seal(own, keys_of(other), contents_of(other));
          shelf->remove(own);
        }
      });
    }
  }
  expect_holds(pieces);
  publish(pieces);
  expect_clean(State::visible);
}

}  // namespace
}  // namespace trainline::test
