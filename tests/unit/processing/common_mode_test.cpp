#include "processing/calibration/common_mode.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <random>
#include <vector>

#include "base/shape.h"

namespace trainline {
namespace {

constexpr double kPhoton = 66;

class CommonMode : public testing::Test {
 protected:
  // `photons` gives each pixel's count. One pixel in a hundred is masked.
  int estimate(const std::function<int()>& photons, double shift, double gain_spread = 0.05) {
    std::vector<std::int16_t> values(kChipSide * kChipSide);
    for (std::size_t i = 0; i < values.size(); ++i) {
      const double gain = kPhoton * (1 + gain_spread * normal_(random_));
      const double adu = photons() * gain + shift + 10 * normal_(random_);
      values[i] = i % 100 == 0 ? kMaskedPixel : static_cast<std::int16_t>(std::lrint(adu));
    }
    const Chip chip{values.data(), kChipSide, kChipSide, kChipSide};
    found_ = common_mode_of(SimdPath::portable, chip, kPhoton);
    for (const SimdPath path : simd_paths()) EXPECT_EQ(common_mode_of(path, chip, kPhoton), found_);
    return found_.adu;
  }
  std::function<int()> light(double mean) {
    return [this, poisson = std::poisson_distribution(mean)]() mutable { return poisson(random_); };
  }

  trainline::CommonMode found_;
  std::mt19937 random_{1};
  std::normal_distribution<double> normal_;
};

TEST_F(CommonMode, IsFoundUnderAnyLightThatLeavesPeaks) {
  for (const double mean : {1e-9, 0.01, 0.3, 1.0, 2.0, 3.0, 5.0}) {
    for (int shift = -30; shift <= 30; shift += 3) {
      EXPECT_NEAR(estimate(light(mean), shift), shift, mean < 3 ? 1 : 3) << mean;
    }
  }
}

TEST_F(CommonMode, MayExceedAPhotonWhereManyPixelsHaveNone) {
  for (const double mean : {0.01, 0.3, 1.0, 2.0}) {
    for (const int shift : {-800, -200, -66, -40, 40, 66, 100, 132, 160}) {
      EXPECT_NEAR(estimate(light(mean), shift), shift, 1) << mean;
    }
  }
}

TEST_F(CommonMode, NeverTakesAPhotonFromABrightChip) {
  for (double mean = 4; mean < 400; mean *= 1.05) {
    for (const double gain_spread : {0.0, 0.05}) {
      EXPECT_NEAR(estimate(light(mean), 0, gain_spread), 0, 8) << mean;
    }
  }
}

TEST_F(CommonMode, IsFoundInTheShadowOfABrightChip) {
  const auto bright = light(200);
  int pixel = 0;
  EXPECT_NEAR(estimate([&] { return ++pixel % 20 == 0 ? 0 : bright(); }, 20), 20, 3);
}

TEST_F(CommonMode, LeavesATestPulse) {
  for (const int photons : {1, 2, 3, 10, 100}) {
    EXPECT_NEAR(estimate([=] { return photons; }, 5, 0), 5, 5) << photons;
  }
}

TEST_F(CommonMode, IgnoresWildPixels) {
  const auto dim = light(1);
  int pixel = 0;
  EXPECT_NEAR(estimate([&] { return ++pixel % 100 == 7 ? -1 - pixel % 7 : dim(); }, 10), 10, 1);
}

TEST_F(CommonMode, IgnoresABroadSpreadOfNegativeValues) {
  std::uniform_int_distribution wild(-16, 16);
  int pixel = 0;
  EXPECT_NEAR(estimate([&] { return ++pixel % 5 == 0 ? wild(random_) : 0; }, 10), 10, 1);
}

TEST_F(CommonMode, IsRightOrDoubtful) {
  for (const double mean : {1e-9, 0.01, 1.0, 3.0, 4.0, 5.0, 6.0, 7.0, 10.0, 20.0, 100.0}) {
    for (int shift = -300; shift <= 300; shift += 5) {
      const int error = std::abs(estimate(light(mean), shift, 0) - shift);
      EXPECT_TRUE(error <= 3 || found_.is_doubtful) << mean << " photons, shifted by " << shift;
    }
  }
}

TEST_F(CommonMode, IsNotDoubtfulWhereManyPixelsHaveNoPhoton) {
  for (const double mean : {0.01, 0.3, 1.0, 2.0}) {
    for (int shift = -300; shift <= 160; shift += 5) {
      estimate(light(mean), shift);
      EXPECT_FALSE(found_.is_doubtful) << mean << " photons, shifted by " << shift;
    }
  }
}

TEST_F(CommonMode, IsZeroForAMaskedChip) {
  const std::vector<std::int16_t> values(6, kMaskedPixel);
  for (const double adu_per_photon : {1.0, 66.0, 32767.0}) {
    EXPECT_EQ(common_mode_of(best_simd_path(), {values.data(), 2, 3, 3}, adu_per_photon),
              trainline::CommonMode{});
  }
}

}  // namespace
}  // namespace trainline
