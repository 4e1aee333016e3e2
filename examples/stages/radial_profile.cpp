// The mean photons in a pixel and frame, by distance from the beam. Every module is taken to see
// the beam at (center_row, center_col); a real geometry would only change how `bin_` is filled.

#include <algorithm>
#include <cmath>
#include <stdexcept>

#include "stage_sdk/stage.h"

using namespace trainline::stages;

class RadialProfile : public Stage {
 public:
  explicit RadialProfile(const Setup& setup)
      : sum_(std::size_t{setup.rows} * setup.cols), good_(sum_.size()) {
    const double bins = setup.number("bins", 64);
    if (bins < 1 || bins > kMostValues) throw std::invalid_argument("bins must be from 1 to 512");
    bins_ = static_cast<std::size_t>(bins);

    const double center_row = setup.number("center_row", 0);
    const double center_col = setup.number("center_col", setup.cols / 2.0);
    std::vector<double> radii;
    for (unsigned row = 0; row < setup.rows; ++row) {
      for (unsigned col = 0; col < setup.cols; ++col) {
        radii.push_back(std::hypot(row - center_row, col - center_col));
      }
    }
    const double width = (std::ranges::max(radii) + 1) / static_cast<double>(bins_);
    for (const double radius : radii) bin_.push_back(static_cast<unsigned>(radius / width));
  }

  std::vector<float> process(const Train& train) override {
    std::vector<double> adu(bins_);
    std::vector<double> pixels(bins_);
    for (const unsigned module : train.modules) {
      // Adding up the frames first is many times faster than binning each.
      std::ranges::fill(sum_, 0);
      std::ranges::fill(good_, 0);
      for (unsigned position = 0; position < train.frames; ++position) {
        const auto frame = train.frame(module, position);
        for (std::size_t i = 0; i < frame.size(); ++i) {
          const bool is_good = frame[i] != kMasked;  // Each frame has its own mask.
          sum_[i] += is_good ? frame[i] : 0;
          good_[i] += is_good ? 1 : 0;
        }
      }
      for (std::size_t i = 0; i < sum_.size(); ++i) {
        adu[bin_[i]] += sum_[i];
        pixels[bin_[i]] += good_[i];
      }
    }
    std::vector<float> profile(bins_);
    for (std::size_t bin = 0; bin < bins_; ++bin) {
      profile[bin] = static_cast<float>(adu[bin] / pixels[bin] / train.adu_per_photon);
    }
    return profile;
  }

 private:
  std::size_t bins_ = 0;
  std::vector<unsigned> bin_;  // Of each pixel.
  std::vector<std::int32_t> sum_;
  std::vector<std::int32_t> good_;  // How many frames are in each sum.
};

TRAINLINE_STAGE_PLUGIN(RadialProfile)
