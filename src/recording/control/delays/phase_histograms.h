#pragma once

#include <nlohmann/json_fwd.hpp>

#include <array>
#include <cstdint>

#include "catalog/phase_sums.h"

namespace trainline {

// The phases of all trains since the node started, for its metrics.
class PhaseHistograms {
 public:
  void add(const TrainWaits& waits, std::uint32_t trains);
  // In the form that drivers/metrics/exposition.h asks for.
  [[nodiscard]] nlohmann::json json() const;

 private:
  static constexpr std::array<Duration, 14> kBounds{2500us, 5ms, 10ms,   25ms, 50ms, 100ms, 250ms,
                                                    500ms,  1s,  2500ms, 5s,   10s,  25s,   60s};
  struct Histogram {
    std::array<std::uint64_t, kBounds.size() + 1> counts{};
    double sum_s = 0;
  };
  std::array<Histogram, kTrainPhases> histograms_;
};

}  // namespace trainline
