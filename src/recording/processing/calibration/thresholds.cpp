#include "processing/calibration/thresholds.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace trainline {
namespace {

constexpr float kLeastStep = 30;  // In ADU.
constexpr float kLeastStepInNoise = 6;

// A bad upper threshold costs only the later stages.
std::uint16_t no_threshold_above(unsigned below) {
  return below == 0 ? kBadThreshold : kNoThreshold;
}

int step_above(const StageConstants& constants, unsigned cell, unsigned below, std::size_t pixel) {
  return constants.level.at(cell, below + 1)[pixel] - constants.level.at(cell, below)[pixel];
}

// Releases up to 0.4.0 put a threshold between any two levels.
bool is_baseless(std::uint16_t threshold, unsigned below, int step) {
  return threshold != no_threshold_above(below) && step < static_cast<int>(kLeastStep);
}

// For most pixels, from each stage that has levels to the next that has.
bool levels_rise(const StageConstants& constants, unsigned cell) {
  std::span<const std::uint16_t> lower;
  for (unsigned stage = 0; stage < constants.level.planes; ++stage) {
    const std::span upper = constants.level.at(cell, stage);
    if (upper.front() == 0) continue;
    std::size_t flat = 0;
    for (std::size_t i = 0; i < lower.size(); ++i) {
      flat += upper[i] - lower[i] < least_step_for(0) ? 1 : 0;
    }
    if (2 * flat > upper.size()) return false;
    lower = upper;
  }
  return true;
}

std::vector<std::uint16_t> without_refuted(const StageConstants& constants, unsigned cell,
                                           unsigned below) {
  const std::span given = constants.threshold.at(cell, below);
  std::vector<std::uint16_t> in_force(given.begin(), given.end());
  if (!constants.level.covers(cell) ||
      constants.threshold_origin(cell, below) != ThresholdOrigin::imported) {
    return in_force;
  }
  for (const unsigned stage : {below, below + 1}) {
    const LevelOrigin origin = constants.level_origin.at(cell, stage).front();
    if (origin.is_superseded && !origin.gave_pedestals) continue;  // Nothing in use rests on them.
    const std::span level = constants.level.at(cell, stage);
    const std::span least_step = constants.least_step.at(cell, stage);
    for (std::size_t i = 0; i < given.size(); ++i) {
      if (level[i] == 0 || given[i] == kBadThreshold) continue;
      const int room = stage == below ? given[i] - level[i] : level[i] - given[i];
      if (2 * room < least_step[i]) in_force[i] = no_threshold_above(below);
    }
  }
  return in_force;
}

// A pixel whose level of stage 1 is not known to lie below stage 2 may have been in that stage, and
// its real stage 1 may then lie midway.
void lower_where_unconfirmed(const StageConstants& constants, unsigned cell,
                             std::span<std::uint16_t> lower) {
  const std::vector<std::uint16_t> upper = without_refuted(constants, cell, 1);
  const bool knows_upper = constants.knows_threshold(cell, 1);
  for (std::size_t i = 0; i < lower.size(); ++i) {
    if (lower[i] == kBadThreshold || (knows_upper && upper[i] != kNoThreshold)) continue;
    const int room = std::max(std::min(step_above(constants, cell, 0, i) / 4, kGuessedStep),
                              constants.least_step.at(cell, 0)[i] / 2);
    lower[i] = std::min<int>(lower[i], constants.level.at(cell, 0)[i] + room);
  }
}

}  // namespace

std::uint16_t least_step_for(float noise) {
  return std::lrint(std::clamp<float>(kLeastStepInNoise * noise, kLeastStep, UINT16_MAX));
}

bool are_apart(const StageConstants& constants, unsigned cell, unsigned below, std::size_t pixel) {
  const auto& least = constants.least_step;
  return constants.level.at(cell, below)[pixel] != 0 &&
         step_above(constants, cell, below, pixel) >=
             std::max(least.at(cell, below)[pixel], least.at(cell, below + 1)[pixel]);
}

void measure_thresholds(StageConstants& constants, unsigned cell, unsigned below) {
  const std::span threshold = constants.threshold.at(cell, below);
  const std::span lower = constants.level.at(cell, below);
  const std::span upper = constants.level.at(cell, below + 1);
  for (std::size_t i = 0; i < threshold.size(); ++i) {
    threshold[i] = are_apart(constants, cell, below, i) ? (lower[i] + upper[i]) / 2
                                                        : no_threshold_above(below);
  }
}

std::vector<std::uint16_t> thresholds_in_force(const StageConstants& constants, unsigned cell,
                                               unsigned below) {
  std::vector<std::uint16_t> in_force = without_refuted(constants, cell, below);
  if (below == 0 && constants.threshold_origin(cell, 0) == ThresholdOrigin::measured) {
    lower_where_unconfirmed(constants, cell, in_force);
  }
  return in_force;
}

void supersede_levels(StageConstants& constants, unsigned cell) {
  for (unsigned stage = 0; stage < constants.level.planes; ++stage) {
    constants.level_origin.at(cell, stage).front().is_superseded = true;
  }
  // Three levels that lie apart were the three stages, even if the gain signals have moved since.
  for (std::size_t i = 0; i < constants.level.pixels; ++i) {
    if (!are_apart(constants, cell, 0, i) || !are_apart(constants, cell, 1, i)) continue;
    for (unsigned stage = 0; stage < constants.level.planes; ++stage) {
      constants.level.at(cell, stage)[i] = 0;
    }
  }
}

void recover_level_origins(StageConstants& constants) {
  const auto& level = constants.level;
  widen(constants.least_step, level.cells, least_step_for(0));
  widen(constants.level_origin, level.cells, {});
  for (unsigned cell = 0; cell < level.cells; ++cell) {
    for (unsigned stage = 0; stage < level.planes; ++stage) {
      if (level.at(cell, stage).front() == 0) continue;
      constants.level_origin.at(cell, stage).front() = LevelOrigin::of_dark_run();
    }
    for (unsigned below = 0; below < 2; ++below) {
      if (constants.threshold_origin(cell, below) != ThresholdOrigin::measured) continue;
      const std::span threshold = constants.threshold.at(cell, below);
      for (std::size_t i = 0; i < level.pixels; ++i) {
        if (is_baseless(threshold[i], below, step_above(constants, cell, below, i))) {
          threshold[i] = no_threshold_above(below);
        } else if (threshold[i] == no_threshold_above(below) &&
                   are_apart(constants, cell, below, i)) {
          // Either stage may have been the noisy one, so both must be measured again.
          constants.least_step.at(cell, below)[i] = UINT16_MAX;
          constants.least_step.at(cell, below + 1)[i] = UINT16_MAX;
        }
      }
    }
    if (levels_rise(constants, cell)) continue;
    // Any of the dark runs may have been the one that was not held.
    for (unsigned stage = 0; stage < level.planes; ++stage) {
      constants.level_origin.at(cell, stage).front().is_trusted = false;
    }
  }
}

void forget_unheld_dark_runs(StageConstants& constants) {
  const auto is_measured = [&](unsigned cell, unsigned stage) {
    return constants.level.at(cell, stage).front() != 0;
  };
  const auto is_doubted = [&](unsigned cell, unsigned stage) {
    return is_measured(cell, stage) && !constants.level_origin.at(cell, stage).front().is_trusted;
  };
  unsigned measured = 0, doubted = 0;
  for (unsigned cell = 0; cell < constants.level.cells; ++cell) {
    measured += is_measured(cell, 1) ? 1 : 0;
    doubted += is_doubted(cell, 1) ? 1 : 0;
  }
  // A few dead cells stay as they are, which is masked.
  if (2 * doubted <= measured || constants.imported_threshold_cells != 0) return;
  for (unsigned cell = 0; cell < constants.level.cells; ++cell) {
    for (unsigned stage = 0; stage < constants.level.planes; ++stage) {
      if (!is_doubted(cell, stage)) continue;
      std::ranges::fill(constants.level.at(cell, stage), 0);
      std::ranges::fill(constants.least_step.at(cell, stage), least_step_for(0));
      if (std::exchange(constants.level_origin.at(cell, stage).front(), {}).gave_pedestals) {
        std::ranges::fill(constants.modes[0].pedestal.at(cell, stage), NAN);
      }
      for (unsigned below = stage == 2 ? 1 : 0; below <= std::min(stage, 1U); ++below) {
        std::ranges::fill(constants.threshold.at(cell, below), kNoThreshold);
      }
    }
  }
}

CellPlanes<std::vector<std::uint8_t>> cells_with_baseless_thresholds(const StageMaps& maps) {
  if (maps.level_origin.cells != 0) return {};
  CellPlanes<std::vector<std::uint8_t>> found{maps.level.cells, 1, 1,
                                              std::vector<std::uint8_t>(maps.level.cells)};
  for (unsigned cell = 0; cell < found.cells; ++cell) {
    for (unsigned below = 0; below < 2; ++below) {
      if (maps.threshold_origin(cell, below) != ThresholdOrigin::measured) continue;
      const std::span threshold = maps.threshold.at(cell, below);
      const std::span lower = maps.level.at(cell, below), upper = maps.level.at(cell, below + 1);
      std::uint8_t any = 0;
      for (std::size_t i = 0; i < threshold.size(); ++i) {
        any |= is_baseless(threshold[i], below, upper[i] - lower[i]) ? 1 : 0;
      }
      found.values[cell] |= any;
    }
  }
  return found;
}

Bytes without_baseless_thresholds(const Shape& shape, const Bytes& constants,
                                  double adu_per_photon) {
  const std::optional<StageMaps> maps = stage_maps_in(shape, constants);
  if (!maps) return constants;
  const std::vector<std::uint8_t> is_flawed = cells_with_baseless_thresholds(*maps).values;
  if (std::ranges::count(is_flawed, 1) == 0) return constants;
  StageConstants renewed = decode_constants(shape, constants, adu_per_photon);
  for (unsigned cell = 0; cell < is_flawed.size(); ++cell) {
    // Any of its three dark runs may have been the one that was not held.
    if (is_flawed[cell] != 0 && !renewed.level_origin.at(cell, 1).front().is_trusted) {
      std::ranges::fill(renewed.threshold.at(cell, 0), kBadThreshold);
    }
  }
  return encode_constants(shape, renewed, adu_per_photon);
}

}  // namespace trainline
