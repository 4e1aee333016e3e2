#include "files/folders/export_file.h"
#include "fixture.h"

namespace trainline::test {
namespace {

using ExportTest = ShelfTest;

TEST_F(ExportTest, ReplacesAnEarlierCopyOnlyOnceItIsWhole) {
  const std::vector pieces{module_piece(10, kLarge), module_piece(11, kLarge)};
  fs::create_directories(folder);
  overwrite(h5, "earlier");
  ExportFile(folder, kModule, contents_of(pieces, kLarge)).add(pieces[0]);
  EXPECT_EQ(slurp(h5), "earlier");
  EXPECT_EQ(std::distance(fs::directory_iterator(folder), {}), 1);

  overwrite(h5.string() + ".part", noise(3'000'000, 1).text());  // From a fetch that was killed.
  ExportFile file(folder, kModule, contents_of(pieces, kLarge));
  EXPECT_THROW(ExportFile(folder, kModule, {}), std::runtime_error);
  for (const Piece& piece : pieces) file.add(piece);
  EXPECT_EQ(file.finish(), h5);
  expect_clean(State::visible);
  expect_holds(pieces);
}

}  // namespace
}  // namespace trainline::test
