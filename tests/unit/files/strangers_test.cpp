// Other people's files that have a name which one of the run's files could have.

#include "fixture.h"

namespace trainline::test {
namespace {

using testing::IsEmpty;

class Strangers : public TmpfsShelfTest {
 protected:
  static RunLabel label_in(std::uint64_t hall) { return {HallId{hall}, RunUid{7}, TrainId{10}, 8}; }

  Strangers() {
    shelf->set_run_label(kRange.run, label_in(1));
    shelf->store(pieces);
  }

  // A sealed file of the same module and range, in a folder of its own.
  std::string file_of_hall(std::uint64_t hall, const std::vector<Piece>& its, const Shape& shape) {
    DiskShelf other(temp.path / "other");
    other.set_run_label(kRange.run, label_in(hall));
    other.store(its);
    other.seal(kModule, keys_of(its), contents_of(its, shape));
    return slurp(temp.path / "other/runs/r0001" / sealed_name(kModule));
  }

  void expect_harmless(const char* name, const std::string& bytes) {
    publish(pieces);
    const auto stamp = stamp_of(h5);
    overwrite(folder / name, bytes);
    for (int turn = 0; turn < 2; ++turn, restart()) {
      expect_holds(pieces);
      expect_clean(State::visible);
    }
    EXPECT_EQ(stamp_of(h5), stamp);
    EXPECT_TRUE(slurp(folder / name) == bytes);
  }

  void expect_outlasts_removal(const char* name) {
    shelf->remove(kModule);
    EXPECT_THAT(shelf->list(kRange, true).files, IsEmpty());
    EXPECT_FALSE(shelf->has(kModule));
    EXPECT_TRUE(fs::exists(folder / name));
  }

  std::vector<Piece> pieces{module_piece(10), module_piece(11)};
  std::string plain{noise(100'000, 1).text()};
};

TEST_F(Strangers, AFileOfAnotherProgramIsLeftAlone) {
  expect_harmless("CORR-R0001-AGIPD03-S00000.h5", plain);
  expect_outlasts_removal("CORR-R0001-AGIPD03-S00000.h5");
}

TEST_F(Strangers, AnotherHallsFileHidesNothing) {
  expect_harmless("RAW-R0001-JNGFR03-S00000.h5", file_of_hall(2, pieces, kTiny));
  expect_outlasts_removal("RAW-R0001-JNGFR03-S00000.h5");
}

TEST_F(Strangers, AFileWithOtherFramesOfTheSameTrainsIsNoSecondCopy) {
  expect_harmless("CORR-R0001-AGIPD03-S00000.h5",
                  file_of_hall(1, {module_piece(10, kLarge)}, kLarge));
}

TEST_F(Strangers, OneThatHasTheNeededNameIsKeptUnderAnother) {
  overwrite(h5, plain);
  const fs::path aside = h5.string() + ".aside-" + std::to_string(stamp_of(h5)->inode);
  publish(pieces);
  expect_clean(State::visible);
  EXPECT_TRUE(slurp(aside) == plain);
}

TEST_F(Strangers, AnotherHallsFileKeepsTheNeededName) {
  const std::string theirs = file_of_hall(2, pieces, kTiny);
  overwrite(h5, theirs);
  EXPECT_THROW(publish(pieces), Unrecognised);
  expect_holds(pieces);
  EXPECT_TRUE(slurp(h5) == theirs);
}

}  // namespace
}  // namespace trainline::test
