// A run's folder with more files than storage reads for each range.

#include <thread>

#include "files/names.h"
#include "files/store/folder_index.h"
#include "fixture.h"

namespace trainline::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LargeFolder : public TmpfsShelfTest {
 protected:
  static constexpr std::uint32_t kRanges = 5000;

  LargeFolder() {
    fs::create_directories(folder);
    for (std::uint32_t index = 1; index <= kRanges; ++index) {
      overwrite(folder / sealed_name(parity_of(index)), "");
    }
  }
  static FileKey parity_of(std::uint32_t index) { return {{kRange.run, index}, parity_part(0)}; }
};

TEST_F(LargeFolder, GivesOnlyTheFilesOfTheRangeOnceForEachName) {
  overwrite(log, "");
  overwrite(h5, "");
  FolderIndex index(folder, kRange.run);
  EXPECT_THAT(index.files_of(kRange), ElementsAre(kModule, kModule));
  EXPECT_THAT(index.files_of(parity_of(7).range), ElementsAre(parity_of(7)));
  EXPECT_THAT(index.files_of(parity_of(kRanges + 1).range), IsEmpty());
}

TEST_F(LargeFolder, ListsANewFileThatTheShelfHasForgotten) {
  expect_holds({});
  const std::vector pieces{module_piece(10)};
  shelf->store(pieces);
  publish(pieces);
  for (std::uint32_t index = 1; index <= 200; ++index) shelf->list(parity_of(index).range, false);
  expect_holds(pieces);
}

TEST_F(LargeFolder, FindsAFileThatSomebodyElseHasPutThere) {
  FolderIndex index(folder, kRange.run);
  EXPECT_THAT(index.files_of(kRange), IsEmpty());
  overwrite(h5, "");
  const auto limit = std::chrono::steady_clock::now() + 120s;
  while (index.files_of(kRange).empty() && std::chrono::steady_clock::now() < limit) {
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_THAT(index.files_of(kRange), ElementsAre(kModule));
}

TEST_F(LargeFolder, KnowsAFolderThatHasBeenReplaced) {
  FolderIndex index(folder, kRange.run);
  EXPECT_THAT(index.files_of(kRange), IsEmpty());
  fs::copy(folder, node / "copy");
  overwrite(node / "copy" / h5.filename(), "");
  fs::rename(folder, node / "old");
  fs::rename(node / "copy", folder);
  EXPECT_THAT(index.files_of(kRange), ElementsAre(kModule));
}

TEST(FileNames, EveryPossibleNameIsParsedAndNoNeighbour) {
  for (const FileKey file : {kModule, kParity, FileKey{{track_id(kRange.run, 1), 2}, {}}}) {
    for (const std::string& name : possible_names(file)) {
      EXPECT_EQ(parse_file_name(file.range.run, name), file) << name;
    }
  }
  for (const char* name : {"RAW-R0001-AGIPD03-S00000a.h5", "RAW-R0001-AGIPD03-S00000g.h5",
                           "RAW-R0002-AGIPD03-S00000.h5", "RAW-R0001-JF03-S00000.h5", "RAW-R.h5"}) {
    EXPECT_EQ(parse_file_name(kRange.run, name), std::nullopt) << name;
  }
}

}  // namespace
}  // namespace trainline::test
