#include "client/runs/binning_choice.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "base/panels.h"
#include "client/error.h"
#include "processing/scattering/module_integration.h"

namespace trainline {
namespace {

constexpr std::uint32_t kUsualBins = 400;
constexpr std::uint32_t kMostValuesOfTrain = 1 << 21;
constexpr double kHorizontal = 1;  // As synchrotrons and most free-electron lasers are polarised.

[[noreturn]] void refuse_bins(const std::string& cause) {
  throw ClientError(ClientError::Kind::bad_request, cause);
}

}  // namespace

Binning choose_binning(const Config& config, const IntegrationRequest& request) {
  if (!config.geometry || !places_rings(*config.geometry)) {
    refuse_bins("I(q) needs a [geometry] that states its orientation and pixel_mm");
  }
  const Shape& shape = config.detector.shape;
  const std::uint32_t most = std::min(Binning::most_bins(shape), kMostValuesOfTrain / shape.frames);
  const auto [least_q, most_q] = q_range_of(*config.geometry, shape);
  const Binning binning{.q_min = request.q_min.value_or(least_q * (1 - 1e-9)),
                        .q_max = request.q_max.value_or(most_q * (1 + 1e-9)),
                        .bins = request.bins.value_or(std::min(kUsualBins, most)),
                        .polarisation = config.geometry->polarisation.value_or(kHorizontal)};
  if (binning.bins == 0 || binning.bins > most) {
    refuse_bins(fmt::format("this detector's I(q) can have from 1 to {} bins", most));
  }
  if (!binning.fits(shape) || !std::isfinite(binning.q_max) || binning.q_max <= least_q ||
      binning.q_min > most_q) {
    refuse_bins(fmt::format(
        "the range of q must rise, and meet the detector's, which is {:.4g} to {:.4g} per ångström",
        least_q, most_q));
  }
  return binning;
}

}  // namespace trainline
