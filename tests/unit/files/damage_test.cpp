#include "files/store/piece_file.h"
#include "fixture.h"

namespace trainline::test {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class DamageTest : public TmpfsShelfTest {
 protected:
  // Finds the damage, keeps `at_least` pieces, and is whole again once it is given the rest.
  void expect_found_and_mended(std::size_t at_least, bool audit = true) {
    ShelfListing listing = shelf->list(kRange, audit);
    EXPECT_THAT(listing.problems, Contains(HasSubstr(h5.string())));
    EXPECT_EQ(listing.files[kModule], State::open);
    EXPECT_FALSE(fs::exists(h5));
    EXPECT_GE(listing.pieces.size(), at_least);
    for (const Piece& piece : pieces) {
      if (std::ranges::count(listing.pieces, piece.info) == 0) store(piece);
    }
    publish(pieces);
    expect_holds(pieces);
    expect_clean(State::visible);
  }

  // With padding, and with a freed gap that has whole pages and parts of pages.
  std::string make_sealed_file() {
    shelf->store(std::vector{pieces[1], module_piece(10, {.frames = 60, .rows = 8, .cols = 8}, 2)});
    shelf->store(std::vector{pieces[0], pieces[2]});
    publish(pieces);
    return slurp(h5);
  }

  std::vector<Piece> pieces{module_piece(10), module_piece(11), module_piece(12)};
};

TEST_F(DamageTest, AuditFindsAChangeToAnyByte) {
  const std::string whole = make_sealed_file();
  RunFolders folders(node);
  for (std::size_t offset = 0; offset < whole.size() && !HasFailure(); ++offset) {
    SCOPED_TRACE(offset);
    overwrite(h5, whole);
    PieceFile file(folders, kModule);
    ShelfListing before;
    ShelfListing listing;
    if (offset % 2 == 0) file.list(false, before);
    flip(h5, offset);
    file.list(true, listing);
    EXPECT_THAT(listing.problems, Contains(HasSubstr(h5.string())));
    EXPECT_GE(listing.pieces.size(), 2);
    EXPECT_TRUE(fs::remove(log));
  }
}

TEST_F(DamageTest, ReadingThePiecesAndAuditingAroundThemFindsAChangeAnywhere) {
  const std::string whole = make_sealed_file();
  EXPECT_THAT(shelf->audit_around_pieces(kRange).problems, IsEmpty());
  for (std::size_t offset = 0; offset < whole.size() && !HasFailure(); offset += 211) {
    SCOPED_TRACE(offset);
    overwrite(h5, whole);
    flip(h5, offset);
    restart();
    for (const Piece& piece : shelf->read_together(keys_of(pieces))) {
      EXPECT_EQ(digest_of(piece.bytes), piece.info.digest);
    }
    EXPECT_THAT(shelf->audit_around_pieces(kRange).problems, Contains(HasSubstr(h5.string())));
    EXPECT_TRUE(fs::remove(log));
  }
}

TEST_F(DamageTest, StoringAndSealingMendEveryRegion) {
  const std::string whole = make_sealed_file();
  for (std::size_t back = 1; back <= whole.size() && !HasFailure(); back += 23) {
    SCOPED_TRACE(back);
    overwrite(h5, whole);
    restart();
    flip(h5, whole.size() - back);
    expect_found_and_mended(2);
  }
}

TEST_F(DamageTest, ListingFindsAChangeOfLength) {
  const std::string whole = make_sealed_file();
  for (std::size_t size = 0; size < whole.size(); size += 512) {
    overwrite(h5, whole.substr(0, size));
    expect_found_and_mended(0, false);
  }
  for (const std::string& bytes : {whole.substr(0, whole.size() - 1), whole + '\0'}) {
    overwrite(h5, bytes);
    expect_found_and_mended(3, false);
  }
}

TEST_F(DamageTest, ListingFindsAnotherModulesFile) {
  make_sealed_file();
  const FileKey other{{RunId{1}, 1}, module_part(2)};
  const std::vector others{module_piece(10, kTiny, 1, other)};
  shelf->store(others);
  shelf->seal(other, keys_of(others), contents_of(others));
  fs::rename(folder / sealed_name(other), h5);
  EXPECT_THAT(shelf->list(kRange, false).pieces, IsEmpty());
  expect_found_and_mended(0, false);
}

TEST_F(DamageTest, ReadingFindsARottenPiece) {
  flip(h5, make_sealed_file().find(pieces[1].bytes.text()) + 5);
  EXPECT_FALSE(shelf->read(pieces[1].info.key));
  EXPECT_FALSE(fs::exists(h5));
  expect_holds({pieces[0], pieces[2]});
  expect_found_and_mended(2, false);
}

TEST_F(DamageTest, AuditFindsRotInAnOpenFile) {
  shelf->store(pieces);
  flip(log, kLogStart + 100);
  EXPECT_THAT(shelf->list(kRange, true).problems, Contains(HasSubstr(log.string())));
  expect_holds({pieces[1], pieces[2]});
}

TEST_F(DamageTest, ScanResumesAfterAnyRottenByte) {
  shelf->store(pieces);
  const std::string whole = slurp(log);
  const std::size_t piece = whole.find(pieces[1].bytes.text());
  const std::size_t start = whole.rfind("TLRECORD", piece);
  for (std::size_t n = 0; start + n < piece + pieces[1].bytes.size(); ++n) {
    overwrite(log, whole);
    flip(log, start + n);
    restart();
    expect_holds({pieces[0], pieces[2]});
  }
}

TEST_F(DamageTest, AppendsAfterATornTailAreFound) {
  for (const std::size_t left : {1, 69, 70, 4096, 100'000}) {
    fs::remove_all(node);
    store(pieces[0]);
    store(module_piece(13, kLarge));
    fs::resize_file(log, slurp(log).rfind("TLRECORD") + left);
    restart();
    const Piece large = module_piece(11, kLarge);
    shelf->store(std::vector{large, pieces[2]});
    restart();
    expect_holds({pieces[0], large, pieces[2]});
    publish({pieces[0], pieces[2]});
    expect_clean(State::visible);
  }
}

TEST_F(DamageTest, ARecordInsideADamagedPieceIsNotBelieved) {
  const fs::path parity = folder / "parity-S00000.log";
  store(parity_piece(1, noise(100, 1)));
  const Piece outer = parity_piece(2, Bytes::copy_of(slurp(parity)));
  shelf->remove(kParity);
  store(outer);
  flip(parity, kLogStart);
  restart();
  expect_holds({});
}

TEST_F(DamageTest, AGarbageLogCanBeUsed) {
  fs::create_directories(folder);
  overwrite(log, noise(20'001, 1).text());
  expect_holds({});
  shelf->store(pieces);
  publish(pieces);
  expect_clean(State::visible);
}

TEST_F(DamageTest, NoticesThatAFileOrTheWholeFolderHasGone) {
  make_sealed_file();
  fs::remove(h5);
  EXPECT_FALSE(shelf->read(pieces[0].info.key));
  const ShelfListing listing = shelf->list(kRange, false);
  EXPECT_THAT(listing.problems, Contains(HasSubstr(h5.string())));
  EXPECT_THAT(listing.files, IsEmpty());

  store(pieces[0]);
  fs::rename(node, temp.path / "moved");
  EXPECT_THAT(shelf->ranges(), IsEmpty());
  store(pieces[1]);
  expect_holds({pieces[1]});
  restart();
  expect_holds({pieces[1]});
}

TEST_F(DamageTest, NoticesAnOlderCopy) {
  store(pieces[0]);
  const std::string older = slurp(log);
  store(pieces[1]);
  overwrite(log, older);
  store(pieces[2]);
  EXPECT_THAT(shelf->list(kRange, false).problems, Contains(HasSubstr(log.string())));
  expect_holds({pieces[0], pieces[2]});
}

TEST_F(DamageTest, MergesAnOlderCopyThatHasAnotherName) {
  store(pieces[0]);
  const std::string older = slurp(log);
  make_sealed_file();
  overwrite(log, older);
  expect_holds(pieces);
  publish(pieces);
  expect_clean(State::visible);
  EXPECT_FALSE(fs::exists(log));
}

}  // namespace
}  // namespace trainline::test
