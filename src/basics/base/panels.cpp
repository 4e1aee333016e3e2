#include "base/panels.h"

#include <algorithm>
#include <stdexcept>

namespace trainline {
namespace {

constexpr std::uint32_t kSeamPixels = 2;
constexpr std::uint32_t kJungfrauChipSide = 256, kJungfrauRows = 512, kJungfrauCols = 1024;
constexpr std::uint32_t kAgipdChipRows = 64, kAgipdRows = 512, kAgipdCols = 128;

// Where each chip begins along one axis, and then where the last one ends.
std::vector<std::uint32_t> edges(std::uint32_t pixels, std::uint32_t chip) {
  std::vector<std::uint32_t> found;
  for (std::uint32_t at = 0; at < pixels; at += chip) found.push_back(at);
  found.push_back(pixels);
  return found;
}

std::vector<std::uint32_t> row_edges(Sensor sensor, const Shape& shape) {
  if (sensor == Sensor::agipd) return edges(shape.rows, kAgipdChipRows);
  if (sensor == Sensor::flat) return {0, shape.rows};
  // A partial readout takes the rows around the module's middle.
  const bool is_partial = shape.cols == kJungfrauCols && shape.rows < kJungfrauRows;
  return edges(shape.rows, is_partial ? (shape.rows + 1) / 2 : kJungfrauChipSide);
}

// Seen from the sample, whether the rows follow the columns as a page's lines follow its letters.
template <class Place>
bool reads_like_a_page(const Place& place) {
  return place.col_step[0] * place.row_step[1] > place.col_step[1] * place.row_step[0];
}

Panel::Vector widened(const std::array<float, 3>& v) { return {v[0], v[1], v[2]}; }

}  // namespace

Sensor usual_sensor(const Shape& shape, std::string_view detector_name) {
  if (shape.gain_stages == GainStages::jungfrau) return Sensor::jungfrau;
  if (shape.gain_stages == GainStages::agipd) return Sensor::agipd;
  if (shape.rows == kJungfrauRows && shape.cols == kJungfrauCols) return Sensor::jungfrau;
  const bool is_agipd = shape.rows == kAgipdRows && shape.cols == kAgipdCols &&
                        detector_name.find("AGIPD") != std::string_view::npos;
  return is_agipd ? Sensor::agipd : Sensor::flat;
}

std::vector<ChipArea> chips_of(Sensor sensor, const Shape& shape) {
  const std::vector rows = row_edges(sensor, shape);
  const std::vector cols =
      edges(shape.cols, sensor == Sensor::jungfrau ? kJungfrauChipSide : shape.cols);
  std::vector<ChipArea> chips;
  for (std::uint32_t r = 0; r + 1 < rows.size(); ++r) {
    for (std::uint32_t c = 0; c + 1 < cols.size(); ++c) {
      chips.push_back({rows[r], cols[c], rows[r + 1] - rows[r], cols[c + 1] - cols[c],
                       rows[r] + r * kSeamPixels, cols[c] + c * kSeamPixels});
    }
  }
  return chips;
}

std::vector<std::size_t> double_size_pixels(Sensor sensor, const Shape& shape) {
  std::vector<std::size_t> pixels;
  for (const ChipArea& chip : chips_of(sensor, shape)) {
    const std::size_t first = std::size_t{chip.row} * shape.cols + chip.col;
    for (std::size_t col = 0; chip.row != 0 && col < chip.cols; ++col) {
      pixels.insert(pixels.end(), {first + col - shape.cols, first + col});
    }
    for (std::size_t row = 0; chip.col != 0 && row < chip.rows; ++row) {
      pixels.insert(pixels.end(), {first + row * shape.cols - 1, first + row * shape.cols});
    }
  }
  return pixels;
}

std::vector<ModulePlace> stack_modules(Sensor sensor, const Shape& shape, bool rows_go_up) {
  const ChipArea last = chips_of(sensor, shape).back();
  const double width = last.cols_away + last.cols;
  const double height = last.rows_away + last.rows;
  const double up = rows_go_up ? 1 : -1;
  std::vector<ModulePlace> modules;
  for (unsigned module = 0; module < shape.modules; ++module) {
    const double from_middle = module - shape.modules / 2.0;
    modules.push_back(
        {.corner = {width / 2, up * from_middle * height + 0.0}, .row_step = {0, up}});
  }
  return modules;
}

Panel::Vector Panel::at(double row, double col) const {
  Vector place{};
  for (std::size_t axis = 0; axis < place.size(); ++axis) {
    place[axis] = corner[axis] + row * row_step[axis] + col * col_step[axis];
  }
  return place;
}

std::vector<Panel> panels_of(const Geometry& geometry, const Shape& shape) {
  const std::vector<ChipArea> chips = chips_of(geometry.sensor, shape);
  if (geometry.modules.size() != shape.modules ||
      geometry.chips.size() != (geometry.file.empty() ? 0 : shape.modules * chips.size())) {
    throw std::runtime_error("the geometry is of another detector");
  }
  std::vector<Panel> panels;
  for (unsigned module = 0; module < shape.modules; ++module) {
    for (unsigned chip = 0; chip < chips.size(); ++chip) {
      Panel panel{module, chip, chips[chip]};
      if (geometry.chips.empty()) {
        const ModulePlace& place = geometry.modules[module];
        panel.corner = {place.corner[0], place.corner[1], 0};
        panel.col_step = {place.col_step[0], place.col_step[1], 0};
        panel.row_step = {place.row_step[0], place.row_step[1], 0};
        panel.corner = panel.at(panel.area.rows_away, panel.area.cols_away);
      } else {
        const ChipPlace& place = geometry.chips[panels.size()];
        panel.corner = widened(place.corner);
        panel.col_step = widened(place.col_step);
        panel.row_step = widened(place.row_step);
      }
      panels.push_back(panel);
    }
  }
  return panels;
}

std::vector<bool> pixels_left_out(const Geometry& geometry, const Shape& shape) {
  std::vector<bool> left_out(shape.modules * shape.frame_pixels());
  const auto leave_out = [&](std::size_t module, std::size_t row, std::size_t col) {
    left_out.at((module * shape.rows + row) * shape.cols + col) = true;
  };
  for (const PixelArea& area : geometry.bad_areas) {
    for (std::size_t at = 0; at < std::size_t{area.rows} * area.cols; ++at) {
      leave_out(area.module, area.row + at / area.cols, area.col + at % area.cols);
    }
  }
  for (const Panel& panel : panels_of(geometry, shape)) {
    for (std::uint32_t row = 0; row < panel.area.rows; ++row) {
      for (std::uint32_t col = 0; col < panel.area.cols; ++col) {
        const Panel::Vector middle = panel.at(row + 0.5, col + 0.5);
        const auto covers = [&](const Shadow& it) {
          return it.min_x <= middle[0] && middle[0] <= it.max_x && it.min_y <= middle[1] &&
                 middle[1] <= it.max_y;
        };
        if (std::ranges::any_of(geometry.shadows, covers)) {
          leave_out(panel.module, panel.area.row + row, panel.area.col + col);
        }
      }
    }
  }
  return left_out;
}

bool is_oriented(const Geometry& geometry) {
  return std::ranges::all_of(geometry.modules, &ModulePlace::is_oriented);
}

Geometry oriented_like(Geometry geometry, const Geometry& stated, const Shape& shape) {
  if (geometry.is_stacked) {
    geometry.modules = stated.modules;
    geometry.is_stacked = stated.is_stacked;
    geometry.file = stated.file;
    geometry.chips = stated.chips;
    geometry.bad_areas = stated.bad_areas;
    geometry.shadows = stated.shadows;
    // A file's offsets may be a part of its own distance, which is not the run's.
    if (stated.distance_mm == geometry.distance_mm) return geometry;
    double sum = 0;
    for (const ChipPlace& chip : stated.chips) sum += chip.corner[2];
    for (ChipPlace& chip : geometry.chips) {
      chip.corner[2] -= static_cast<float>(sum / static_cast<double>(stated.chips.size()));
    }
    return geometry;
  }
  for (const Panel& panel : panels_of(stated, shape)) {
    ModulePlace& place = geometry.modules.at(panel.module);
    if (!place.is_oriented && reads_like_a_page(place) != reads_like_a_page(panel)) {
      place.row_step = {0.0 - place.row_step[0], 0.0 - place.row_step[1]};
    }
    place.is_oriented = true;
  }
  return geometry;
}

}  // namespace trainline
