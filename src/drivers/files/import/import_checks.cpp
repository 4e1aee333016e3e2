#include "files/import/import_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <stdexcept>

#include "base/nominal_gains.h"
#include "processing/calibration/jungfrau.h"

namespace trainline {
namespace {

constexpr float kUnknown = std::numeric_limits<float>::quiet_NaN();
constexpr std::size_t kSampledPixels = 4096;
constexpr double kHighGainAduPerKev = 100;  // Roughly. It only serves to catch mistakes.
// By how large a factor a module may differ from the nominal gain, and from its ratios of stages.
constexpr double kMostDeviation = 1.55;
constexpr double kMostRatioDeviation = 3;
// Gains in ADU a photon that mean softer photons than these are far more likely in ADU a keV.
constexpr double kLeastLikelyKev = 3;
constexpr double kMostKev = 200;
constexpr float kLeastPedestal = 100;
// With this gain, 14 bits hold no more than ten photons.
constexpr float kMostLikelyGain = 1638;

bool is_within(double value, double expected, double factor) {
  return value / expected >= 1 / factor && value / expected <= factor;
}

class Checks {
 public:
  Checks(const Shape& shape, const GainContext& context, const ImportedArrays& arrays)
      : shape_(shape),
        context_(context),
        arrays_(arrays),
        nominal_(nominal_gains(shape.gain_stages)) {
    if (arrays.high_gain) nominal_[0] = kHighGainAduPerKev;
  }

  void run() const {
    for (unsigned cell = 0; cell < arrays_.gain.cells; ++cell) check_gains(cell);
    for (unsigned cell = 0; cell < arrays_.pedestal.cells; ++cell) check_pedestals(cell);
    for (unsigned cell = 0; cell < arrays_.threshold.cells; ++cell) check_thresholds(cell);
  }

 private:
  [[nodiscard]] std::optional<float> typical(const FloatPlanes& array, unsigned cell,
                                             unsigned plane) const {
    const FloatPlanes& mask = arrays_.mask;
    return typical_value(array.at(cell, plane),
                         mask.covers(cell) ? mask.at(cell, 0) : std::span<const float>{});
  }

  [[noreturn]] void refuse(std::string_view what, const FloatPlanes& array, unsigned cell,
                           unsigned stage, std::string_view why) const {
    throw std::runtime_error(
        fmt::format("the {}{}{}{} are typically {:.4g}{}", arrays_.high_gain ? "high-gain " : "",
                    what, array.planes == 1 ? "" : fmt::format(" of stage {}", stage),
                    array.cells == 1 ? "" : fmt::format(" in cell {}", cell),
                    typical(array, cell, stage).value_or(0), why));
  }

  void check_gains(unsigned cell) const {
    const FloatPlanes& gain = arrays_.gain;
    const std::optional<float> first = typical(gain, cell, 0);
    if (!first) return;
    for (unsigned stage = 0; stage < gain.planes; ++stage) {
      const float value = typical(gain, cell, stage).value_or(0);
      const auto fail = [&](const std::string& why) { refuse("gains", gain, cell, stage, why); };
      if (value == 0) fail(" or NaN, as if they were never written");
      if (value > kMostLikelyGain && (stage > 0 || has_smaller_pedestals(cell, value))) {
        fail(", as pedestals would be; are gains and pedestals swapped?");
      }
      if (shape_.stages() == 1) return;
      if (value * nominal_[stage] < 0) {
        fail(nominal_[stage] > 0 ? ", but must be positive"
                                 : ", but a JUNGFRAU's are negative in stages 1 and 2; give them "
                                   "with their signs, not as magnitudes");
      }
    }
    for (unsigned stage = 1; stage < gain.planes; ++stage) {
      const double expected = *first * nominal_[stage] / nominal_[0];
      if (is_within(typical(gain, cell, stage).value_or(0), expected, kMostRatioDeviation))
        continue;
      refuse("gains", gain, cell, stage,
             fmt::format(", but should be near {:.3g} if those of stage 0 are {:.4g}", expected,
                         *first));
    }
    check_unit(cell, *first / nominal_[0]);
  }

  [[nodiscard]] bool has_smaller_pedestals(unsigned cell, float gain) const {
    return arrays_.pedestal.covers(cell) &&
           typical(arrays_.pedestal, cell, 0).value_or(gain) < gain;
  }

  // `kev` is what gives one of these gains' steps.
  void check_unit(unsigned cell, double kev) const {
    const auto fail = [&](const std::string& why) { refuse("gains", arrays_.gain, cell, 0, why); };
    if (arrays_.unit == GainUnit::per_kev) {
      if (is_within(kev, 1, kMostDeviation)) return;
      const bool seems_high = shape_.gain_stages == GainStages::jungfrau && !arrays_.high_gain &&
                              is_within(kev * nominal_[0], kHighGainAduPerKev, kMostDeviation);
      fail(fmt::format(", but in ADU a keV they should be near {:.3g}{}", nominal_[0],
                       seems_high ? "; if they are for high gain, add --high-gain"
                       : kev > 1  ? "; if they are in ADU a photon, add --gain-unit photon"
                                  : ""));
    }
    if (kev > kMostKev) fail(", which is too large for ADU a photon");
    if (kev >= kLeastLikelyKev || context_.is_unit_stated ||
        (context_.photon_kev && is_within(kev, *context_.photon_kev, 1.2))) {
      return;
    }
    fail(
        ", which looks like ADU a keV, but /gain is in ADU a photon; say which they are with "
        "--gain-unit kev or --gain-unit photon");
  }

  void check_pedestals(unsigned cell) const {
    const FloatPlanes& pedestal = arrays_.pedestal;
    for (unsigned stage = 0; stage < pedestal.planes; ++stage) {
      const std::optional<float> value = typical(pedestal, cell, stage);
      if (!value || !has_values(pedestal.at(cell, stage))) continue;
      const bool falls = nominal_[stage] < 0;  // With light, so the pedestal is near the top.
      const bool has_stages = shape_.stages() > 1;
      const float least = !has_stages ? 0 : falls ? kLeastLaterPedestal : kLeastPedestal;
      const float beyond = has_stages ? jungfrau::kAdcBits : UINT16_MAX;
      if (*value != 0 && *value >= least && *value < beyond) continue;
      refuse("pedestals", pedestal, cell, stage,
             *value == 0 ? " or NaN, as if they were never written; to keep the pedestals in use, "
                           "leave these out of the file"
                         : fmt::format(", which cannot be the {}-bit ADC value of a dark pixel",
                                       has_stages ? 14 : 16));
    }
  }

  void check_thresholds(unsigned cell) const {
    const std::optional<float> lower = typical(arrays_.threshold, cell, 0);
    if (!lower || (*lower > 0 && *lower < typical(arrays_.threshold, cell, 1).value_or(0))) return;
    refuse("thresholds", arrays_.threshold, cell, 0,
           ", but must be above 0 and below the next ones");
  }

  const Shape& shape_;
  const GainContext& context_;
  const ImportedArrays& arrays_;
  std::array<double, 3> nominal_;
};

}  // namespace

std::optional<float> typical_value(std::span<const float> plane, std::span<const float> mask) {
  std::vector<float> some;
  for (std::size_t i = 0; i < plane.size(); i += (plane.size() / kSampledPixels) | 1U) {
    if (mask.empty() || mask[i] == 0) some.push_back(std::isnan(plane[i]) ? 0 : plane[i]);
  }
  if (some.empty()) return std::nullopt;
  const auto median = some.begin() + std::ssize(some) / 2;
  std::ranges::nth_element(some, median);
  return *median;
}

void check_imported(const Shape& shape, const GainContext& context, ImportedArrays& arrays) {
  Checks(shape, context, arrays).run();
  if (shape.stages() == 1) return;
  const std::array nominal = nominal_gains(shape.gain_stages);
  for (unsigned cell = 0; cell < arrays.gain.cells; ++cell) {
    for (unsigned stage = 0; stage < shape.stages(); ++stage) {
      std::ranges::replace_if(
          arrays.gain.at(cell, stage), [&](float it) { return it * nominal[stage] < 0; }, kUnknown);
    }
  }
  // A pixel whose ADC value falls with light has no range below a pedestal of 0.
  for (unsigned cell = 0; cell < arrays.pedestal.cells; ++cell) {
    for (unsigned stage = 0; stage < shape.stages(); ++stage) {
      const auto is_impossible = [falls = nominal[stage] < 0](float it) {
        return it < 0 || (falls && it == 0) || it > jungfrau::kAdcBits;
      };
      std::ranges::replace_if(arrays.pedestal.at(cell, stage), is_impossible, kUnknown);
    }
  }
}

}  // namespace trainline
