#include "control/delays/phase_histograms.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <string>

#include "catalog/phase_names.h"

namespace trainline {

void PhaseHistograms::add(const TrainWaits& waits, std::uint32_t trains) {
  for (unsigned phase = 0; phase < kTrainPhases; ++phase) {
    const Duration time = waits[phase].time;
    histograms_[phase].counts[std::ranges::lower_bound(kBounds, time) - kBounds.begin()] += trains;
    histograms_[phase].sum_s += to_seconds(time) * trains;
  }
}

nlohmann::json PhaseHistograms::json() const {
  nlohmann::json all{{"label", "phase"}};
  for (const Duration bound : kBounds) all["bounds"].push_back(to_seconds(bound));
  for (unsigned phase = 0; phase < kTrainPhases; ++phase) {
    all["histograms"][std::string(name_of(static_cast<TrainPhase>(phase)))] = {
        {"counts", histograms_[phase].counts}, {"sum", histograms_[phase].sum_s}};
  }
  return all;
}

}  // namespace trainline
