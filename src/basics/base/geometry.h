#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace trainline {

inline constexpr std::string_view kDefaultDetectorName = "HLS_DET_AGIPD1M-1";

// Where a module lies in the plane of the detector. Positions are in pixels from the beam, along
// the axes of NeXus and CrystFEL: z follows the beam, y points up, and x completes a right hand.
struct ModulePlace {
  std::array<double, 2> corner{};         // The outer corner of the pixel at row 0, column 0.
  std::array<double, 2> col_step{-1, 0};  // From a column to the next. Its length is 1.
  std::array<double, 2> row_step{0, -1};  // The same for rows.
  bool is_oriented = true;  // If not, nobody has said whether row_step or its opposite is true.
  bool operator==(const ModulePlace&) const = default;
};

// The same for one chip, with z from the plane of the detector.
struct ChipPlace {
  std::array<float, 3> corner{};
  std::array<float, 3> col_step{};
  std::array<float, 3> row_step{};
  bool operator==(const ChipPlace&) const = default;
};

// A rectangle of one module's pixels.
struct PixelArea {
  std::uint32_t module = 0, row = 0, col = 0, rows = 0, cols = 0;
  bool operator==(const PixelArea&) const = default;
};

// The pixels whose middles lie within these bounds, in the units and axes of ModulePlace.
struct Shadow {
  double min_x = 0, max_x = 0, min_y = 0, max_y = 0;
  bool operator==(const Shadow&) const = default;
};

// How a module is divided into chips (panels.h). Stored: add only at the end.
enum class Sensor : std::uint8_t { flat, jungfrau, agipd };

// What it takes to turn a pixel's position into a scattering angle.
struct Geometry {
  double distance_mm = 0;  // From the sample to the plane of the detector.
  double wavelength_angstrom = 0;
  double pixel_mm = 0;
  double sensor_mm = 0;  // The thickness of the silicon.
  std::vector<ModulePlace> modules;
  Sensor sensor = Sensor::flat;
  bool is_stacked = false;           // `modules` are in the default layout, and were not given.
  std::string file;                  // A CrystFEL geometry file, or empty.
  std::vector<ChipPlace> chips;      // Once that is read. They take the place of `modules`.
  std::vector<PixelArea> bad_areas;  // These two are the file's bad regions and unused panels.
  std::vector<Shadow> shadows;
  bool is_pixel_unstated = false;      // `pixel_mm` is a default that may not fit the detector.
  std::optional<double> polarisation;  // As in Binning, if it is stated.
  bool operator==(const Geometry&) const = default;
};

}  // namespace trainline
