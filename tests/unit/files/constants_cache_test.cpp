#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <latch>
#include <set>
#include <thread>
#include <vector>

#include "base/descriptor.h"
#include "files/store/mapped_constants_cache.h"
#include "fixture.h"

namespace trainline::test {
namespace {

Piece constants(unsigned run) {
  const Bytes bytes = noise(10'000, run);
  return {{constants_key(RunId{run}, 5), digest_of(bytes)}, bytes};
}

bool has(ConstantsCache& cache, const Piece& piece) {
  const auto found = cache.find(piece.info.key, piece.info.digest);
  return found && found->text() == piece.bytes.text();
}

// How many copies of constants this process has open.
std::size_t copies_in_memory() {
  std::set<ino_t> copies;
  for (const auto& entry : fs::directory_iterator("/proc/self/fd")) {
    std::error_code closed;
    struct stat status {};
    if (fs::read_symlink(entry, closed).native().starts_with("/memfd:trainline-constants") &&
        ::stat(entry.path().c_str(), &status) == 0) {
      copies.insert(status.st_ino);
    }
  }
  return copies.size();
}

class ConstantsCacheTest : public testing::Test {
 protected:
  bool volunteers(ConstantsCache& cache) const {
    return cache.volunteer(piece.info.key, piece.info.digest);
  }

  TempFolder temp;
  fs::path folder = temp.path / ".cache";
  MappedConstantsCache one{folder, 1h};
  MappedConstantsCache other{folder, 1h};
  Piece piece = constants(1);
};

TEST_F(ConstantsCacheTest, OneBuilderFetchesForAll) {
  EXPECT_FALSE(has(one, piece));
  EXPECT_TRUE(volunteers(one));
  EXPECT_FALSE(volunteers(other));
  EXPECT_TRUE(volunteers(one));
  one.put(piece);
  EXPECT_TRUE(has(other, piece));
  EXPECT_FALSE(other.find(piece.info.key, constants(2).info.digest));
}

TEST_F(ConstantsCacheTest, AVolunteerThatKeepsFailingIsReplaced) {
  MappedConstantsCache impatient(folder, 200ms);
  const auto deadline = std::chrono::steady_clock::now() + 20s;
  while (volunteers(one) && !volunteers(impatient)) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
  }
}

TEST_F(ConstantsCacheTest, AStalledVolunteerIsReplacedWhicheverWayTheClockSteps) {
  for (const auto step : {-2h, 2h}) {
    fs::remove_all(folder);
    EXPECT_TRUE(volunteers(one));
    const fs::path claim = fs::directory_iterator(folder / "r0001")->path();
    fs::last_write_time(claim, fs::last_write_time(claim) + step);
    EXPECT_TRUE(volunteers(other));
    MappedConstantsCache third(folder, 1h);
    EXPECT_FALSE(volunteers(third));
  }
}

TEST_F(ConstantsCacheTest, ADamagedFileIsFetchedAgain) {
  one.put(piece);
  const fs::path file = fs::directory_iterator(folder / "r0001")->path();
  flip(file, 77);
  EXPECT_FALSE(other.find(piece.info.key, piece.info.digest));
  fs::resize_file(file, 100);
  EXPECT_FALSE(other.find(piece.info.key, piece.info.digest));
  EXPECT_TRUE(volunteers(other));
  other.put(piece);
  EXPECT_TRUE(has(one, piece));
}

TEST_F(ConstantsCacheTest, AMappingOutlivesTheFolder) {
  one.put(piece);
  const auto mapped = other.find(piece.info.key, piece.info.digest);
  fs::remove_all(folder);
  EXPECT_TRUE(mapped->text() == piece.bytes.text());
}

TEST_F(ConstantsCacheTest, StayAsTheyWereCheckedThoughTheirFileChanges) {
  one.put(piece);
  const fs::path file = fs::directory_iterator(folder / "r0001")->path();
  const auto mapped = other.find(piece.info.key, piece.info.digest);
  flip(file, 77);
  ASSERT_TRUE(mapped->text() == piece.bytes.text());
  fs::resize_file(file, 0);
  EXPECT_TRUE(mapped->text() == piece.bytes.text());
}

TEST_F(ConstantsCacheTest, AreInMemoryOnceForAllThatUseThem) {
  one.put(piece);
  const fs::path file = fs::directory_iterator(folder / "r0001")->path();
  auto mapped = one.find(piece.info.key, piece.info.digest);
  fs::remove(file);
  EXPECT_TRUE(has(other, piece));
  mapped.reset();
  EXPECT_FALSE(has(other, piece));
}

TEST_F(ConstantsCacheTest, AreInMemoryOnceThoughAllLoadThemTogether) {
  one.put(piece);
  for (int round = 0; round < 10; ++round) {
    std::array<std::optional<Bytes>, 16> found;
    std::latch start(found.size());
    std::vector<std::jthread> builders;
    builders.reserve(found.size());
    for (std::optional<Bytes>& bytes : found) {
      builders.emplace_back([&] {
        start.arrive_and_wait();
        bytes = MappedConstantsCache(folder, 1h).find(piece.info.key, piece.info.digest);
      });
    }
    builders.clear();
    for (const auto& bytes : found) ASSERT_TRUE(bytes && bytes->text() == piece.bytes.text());
    ASSERT_EQ(copies_in_memory(), 1);
  }
}

TEST_F(ConstantsCacheTest, AreLoadedThoughTheBuilderWhoseTurnItIsHasStalled) {
  one.put(piece);
  const fs::path file = fs::directory_iterator(folder / "r0001")->path();
  const Descriptor stalled(::open(file.c_str(), O_RDONLY | O_CLOEXEC), "open");
  ASSERT_EQ(::flock(stalled.get(), LOCK_EX), 0);
  MappedConstantsCache impatient(folder, 20ms);
  EXPECT_TRUE(has(impatient, piece));
}

TEST_F(ConstantsCacheTest, KeepsTheTwoNewestDarkRuns) {
  for (const unsigned run : {1, 4, 9}) one.put(constants(run));
  EXPECT_FALSE(has(other, constants(1)));
  EXPECT_TRUE(has(other, constants(4)));
  EXPECT_TRUE(has(other, constants(9)));
}

TEST_F(ConstantsCacheTest, WorksWithoutADisk) {
  overwrite(folder, "in the way");
  EXPECT_TRUE(volunteers(one));
  EXPECT_TRUE(volunteers(other));
  one.put(piece);
  EXPECT_TRUE(has(one, piece));
}

}  // namespace
}  // namespace trainline::test
