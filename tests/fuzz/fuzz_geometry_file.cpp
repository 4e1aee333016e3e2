#include <sstream>

#include "base/panels.h"
#include "config/geometry_file.h"
#include "config/load.h"
#include "harness.h"

namespace trainline::fuzz {

std::vector<std::string> seeds() {
  return {R"(clen = 95.3 mm ; A comment.
res = 5000
dim0 = %
m0/dim1 = 0
m0/min_fs = 0
m0/max_fs = 7
m0/min_ss = 0
m0/max_ss = 129
m0/fs = -0.001x +y
m0/ss = x +0.001y +0.002z
m0/corner_x = 1.5
m0/corner_y = -2
m0/coffset = 0.001
bad_stop/panel = m0
bad_stop/min_fs = 1
bad_stop/max_fs = 3
bad_stop/min_ss = 60
bad_stop/max_ss = 70
m0/mask_edge_pixels = 1
)"};
}

void run(std::string_view input) {
  const Shape shape{.modules = 1, .rows = 128, .cols = 8};
  std::istringstream text{std::string(input)};
  const Geometry named{.pixel_mm = 0.2, .modules = {{}}, .sensor = Sensor::agipd, .file = "a.geom"};
  try {
    check(panels_of(read_crystfel_geometry(text, named, shape), shape).size() == 2,
          "each chip has a panel");
  } catch (const ConfigError& error) {
    check(std::string_view(error.what()).starts_with("a.geom"), "a refusal names the file");
  }
}

}  // namespace trainline::fuzz
