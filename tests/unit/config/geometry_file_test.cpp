#include "config/geometry_file.h"

#include <gmock/gmock.h>

#include <sstream>

#include "base/panels.h"
#include "config/load.h"

namespace trainline {
namespace {

using testing::ElementsAre;
using testing::FloatNear;
using testing::HasSubstr;

constexpr Shape kShape{.modules = 1, .rows = 128, .cols = 8};
const std::string kTwoChips = R"(clen = 0.1
res = 5000
min_fs = 0
max_fs = 7
fs = -y
ss = x
corner_y = 4
a/min_ss = 0
a/max_ss = 63
a/corner_x = 0
b/min_ss = 64
b/max_ss = 127
b/corner_x = 66.5
)";

Geometry read(const std::string& text, double distance_mm = 0) {
  std::istringstream in(text);
  return read_crystfel_geometry(
      in, {.distance_mm = distance_mm, .pixel_mm = 0.2, .sensor = Sensor::agipd, .file = "a.geom"},
      kShape);
}

std::string refusal(const std::string& text, double distance_mm = 0) try {
  read(text, distance_mm);
  return "accepted";
} catch (const ConfigError& error) {
  return error.what();
}

TEST(GeometryFile, TakesTheDistanceFromTheConfigurationIfTheDataWereToGiveIt) {
  const Geometry geometry = read("clen = /LCLS/z\n" + kTwoChips.substr(11) + "b/coffset=1e-3", 70);
  EXPECT_EQ(geometry.distance_mm, 70);
  EXPECT_THAT(geometry.chips.at(1).corner, ElementsAre(66.5, 4, FloatNear(5, 1e-5)));
  EXPECT_THAT(geometry.chips.at(1).col_step, ElementsAre(0, -1, 0));
}

TEST(GeometryFile, RefusesWhatWouldMisplacePixels) {
  ASSERT_EQ(refusal(kTwoChips, 100), "accepted");
  EXPECT_THAT(refusal(kTwoChips, 120), HasSubstr("is 100 mm, but geometry.distance_mm is 120"));
  EXPECT_THAT(refusal(kTwoChips.substr(11)), HasSubstr("geometry.distance_mm must be given"));
  EXPECT_THAT(refusal(kTwoChips.substr(0, kTwoChips.find("b/"))),
              HasSubstr("no panel for module 0 at row 64"));
  const std::pair<const char*, const char*> kMistakes[] = {
      {"a/corner_x = 1,5", R"(a.geom:14: a/corner_x: must be a number, but is "1,5")"},
      {"a/max_ss = 127", "must be one chip of 64 x 8, or a module of 130 x 8"},
      {"b/min_ss = 0\nb/max_ss = 63", "another panel has the same pixels"},
      {"b/dim1 = 1", "is of module 1, but detector.modules is 1"},
      {"a/res = 13333", "geometry.pixel_mm is 0.2"},
      {"a/fs = 2y", "a length of about 1"},
      {"a/fs = -x", "a right angle"},
      {"a/fs = 1.0", "must be like"},
      {"a/clen = 10 cm", "a number of m or mm"},
      {"detector_shift_x = 1 mm", "move the panels' corners"},
      {"a/corner_x 5", "a.geom:14: is not of the form"}};
  for (const auto& [line, cause] : kMistakes) {
    EXPECT_THAT(refusal(kTwoChips + line), HasSubstr(cause));
  }
}

TEST(GeometryFile, NamesALineThatWouldHaveNoEffect) {
  const std::pair<const char*, const char*> kMistakes[] = {
      {"coffset = 0.05", "a.geom:14: coffset: holds for no panel"},
      {"clen = 0.2", "a.geom:14: clen: holds for no panel"},
      {"dim1 = 1", "a.geom:14: dim1: holds for no panel"},
      {"a/cofset = 0.05", "a.geom:14: a/cofset: is not a key of CrystFEL's; did you mean coffset?"},
      {"Coffset = 0.05", "did you mean coffset?"},
      {"a/corner_x = 1", "a.geom:10: a/corner_x: has another value in line 14"},
      {"a/rail_direction = x", "a.geom:14: a/rail_direction cannot be used"}};
  for (const auto& [line, cause] : kMistakes) {
    EXPECT_THAT(refusal(kTwoChips + line), HasSubstr(cause));
  }
  EXPECT_THAT(refusal("clen = 0.2\n" + kTwoChips), HasSubstr("a.geom:1: clen: holds for no panel"));
}

TEST(GeometryFile, TakesRepeatsOverriddenDefaultsAndKeysThatPlaceNothing) {
  for (const std::string& text :
       {kTwoChips + "res = 5000\na/corner_x = 0", "corner_x = 9\n" + kTwoChips,
        "; lines may end in CR\r" + kTwoChips, kTwoChips.substr(11) + "clen = 0.1",
        kTwoChips +
            "photon_energy = 9300\nrigid_group_q0 = a,b\na/adu_per_eV = 1\na/no_index = 0"}) {
    EXPECT_TRUE(read(text) == read(kTwoChips)) << text;
  }
}

TEST(GeometryFile, NamesAMaskThatHasNoEffectAndGoesOn) {
  const std::pair<const char*, const char*> kMistakes[] = {
      {"a/no_index = yes", "a.geom:14: a/no_index: must be true, false or a number"},
      {"a/mask_edge_pixels = two", "a.geom:14: a/mask_edge_pixels: must be a number"},
      {"no_index = 0", "a.geom:14: no_index: holds for no panel"},
      {"mask_edge_pixels = 2", "a.geom:14: mask_edge_pixels: holds for no panel"},
      {"a/mask_edge_pixels = 1\na/mask_edge_pixels = 0", "has another value in line 15"},
      {"bad/min_fs = 0\nbad/max_fs = 3\nbad/min_ss = 0\nbad/max_ss = 3\nbad/pannel = a",
       "a.geom:18: bad/pannel: is not a key of a bad region"}};
  for (const auto& [lines, note] : kMistakes) {
    testing::internal::CaptureStderr();
    EXPECT_NO_THROW(EXPECT_TRUE(read(kTwoChips + lines) == read(kTwoChips)) << lines);
    EXPECT_THAT(testing::internal::GetCapturedStderr(), HasSubstr(note));
  }
  EXPECT_TRUE(read(kTwoChips + "a/no_index = True") == read(kTwoChips + "a/no_index = 1"));
  EXPECT_EQ(read(kTwoChips + "a/no_index = True").bad_areas.size(), 1U);
}

TEST(GeometryFile, NamesAMaskOfTooManyRectanglesAndGoesOn) {
  std::string lines;
  for (int region = 0; region <= 4096; ++region) {
    for (const char* key : {"min_fs", "max_fs", "min_ss", "max_ss"}) {
      lines += "bad" + std::to_string(region) + "/" + key + " = 1\n";
    }
  }
  testing::internal::CaptureStderr();
  EXPECT_NO_THROW(EXPECT_TRUE(read(kTwoChips + lines) == read(kTwoChips)));
  EXPECT_THAT(testing::internal::GetCapturedStderr(), HasSubstr("over 4096 rectangles"));
}

TEST(Panels, APartialReadoutHasTheSeamInItsMiddle) {
  const std::vector chips = chips_of(Sensor::jungfrau, {.rows = 256, .cols = 1024});
  ASSERT_EQ(chips.size(), 8U);
  EXPECT_THAT((std::array{chips[7].row, chips[7].rows_away, chips[7].col, chips[7].cols_away}),
              ElementsAre(128, 130, 768, 774));
}

}  // namespace
}  // namespace trainline
