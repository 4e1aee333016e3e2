#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/gain_mode.h"
#include "base/ids.h"

namespace trainline {

// Stored: add only at the end.
enum class GainUnit : std::uint8_t { nominal, per_photon, per_kev };

// In ADU, the noise that most pixels stay within, for each later gain stage that a dark run has
// measured. The key is the stage, plus 3 in high gain.
using LaterNoise = std::map<std::uint8_t, float>;

// The same of the first stage, by memory cell.
using CellNoise = std::map<std::uint16_t, float>;

// Something that a module's constants have, and where it came from.
struct ConstantsPart {
  // Stored: add only at the end.
  enum class Kind : std::uint8_t { pedestals, gains, mask, thresholds };
  static constexpr std::uint16_t kEveryCell = UINT16_MAX;

  Kind kind = Kind::pedestals;
  bool high_gain = false;
  std::uint8_t stage = 0;  // Of pedestals, or below thresholds. Gains are for all stages.
  std::uint16_t first_cell = 0;
  std::uint16_t last_cell = kEveryCell;

  RunId run{};       // The dark run or import that gave it. 0 for the one that has this record.
  std::string file;  // Its name, if it was imported.
  GainUnit unit = GainUnit::nominal;
  double wavelength_angstrom = 0;  // When gains in ADU a photon were imported, or 0 if unknown.
  ExposureTime exposure = 0;       // Of pedestals.

  [[nodiscard]] bool covers(unsigned cell) const { return first_cell <= cell && cell <= last_cell; }
  bool operator==(const ConstantsPart&) const = default;
};

}  // namespace trainline
