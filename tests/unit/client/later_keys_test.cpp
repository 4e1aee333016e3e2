#include "client/fetch/later_keys.h"

#include <gtest/gtest.h>

#include "base/panels.h"

namespace trainline {
namespace {

Geometry stacked(const Shape& shape, double pixel_mm, bool is_psi) {
  return {.distance_mm = 100,
          .wavelength_angstrom = 1,
          .pixel_mm = pixel_mm,
          .modules = stack_modules(Sensor::flat, shape, is_psi),
          .is_stacked = true};
}

TEST(LaterKeys, OnlyTheDefaultsOfAnOldRunGiveWay) {
  Config config;
  config.detector.source = DetectorConfig::Source::replay;
  config.processing.conversion = {.adu_per_photon = 100, .ceiling_adu = 12000};
  const Shape& shape = config.detector.shape;
  config.geometry = stacked(shape, 0.05, true);
  const RunSettings old{
      .shape = shape, .processing = Processing::offset, .geometry = stacked(shape, 0.2, false)};

  const RunSettings later = with_later_keys(old, config);
  EXPECT_EQ(later.conversion, config.processing.conversion);
  EXPECT_TRUE(later.geometry.value().is_pixel_unstated);
  EXPECT_FALSE(is_oriented(later.geometry.value()));

  RunSettings noted = old;
  noted.notes_unstated = true;
  RunSettings stated = old;
  stated.conversion = {.adu_per_photon = 70, .ceiling_adu = 9000};
  stated.geometry = stacked(shape, 0.1, true);
  RunSettings other = old;
  other.detector_name = "OTHER";
  for (const RunSettings& run : {noted, stated, other}) {
    EXPECT_EQ(with_later_keys(run, config).conversion, run.conversion);
    EXPECT_EQ(with_later_keys(run, config).geometry, run.geometry);
  }

  RunSettings counted = old;
  counted.processing = Processing::photons;
  EXPECT_EQ(with_later_keys(counted, config).conversion, old.conversion);
}

TEST(LaterKeys, AJungfrauHadNoDefaultOrientation) {
  Config config;
  config.detector.source = DetectorConfig::Source::replay;
  const Shape& shape = config.detector.shape;
  config.geometry = stacked(shape, 0.075, true);
  RunSettings old{.shape = shape, .geometry = stacked(shape, 0.075, false)};
  config.geometry->sensor = old.geometry->sensor = Sensor::jungfrau;
  EXPECT_EQ(with_later_keys(old, config).geometry, old.geometry);
}

TEST(LaterKeys, AnOldSyntheticRunIsNotOfTheDetectorThatSendsPacketsToday) {
  Config config;
  config.detector.source = DetectorConfig::Source::udp;
  config.processing.conversion = {.adu_per_photon = 100, .ceiling_adu = 12000};
  RunSettings old{.shape = config.detector.shape, .processing = Processing::offset};
  EXPECT_EQ(with_later_keys(old, config).conversion, old.conversion);
  old.identified_by = IdentifiedBy::inference;
  EXPECT_EQ(with_later_keys(old, config).conversion, config.processing.conversion);
}

}  // namespace
}  // namespace trainline
