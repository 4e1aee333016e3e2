#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "v4/ids.h"
#include "v4/value.h"

namespace trainline::v4 {

// One property of a recorded device, as it was at each train's trigger.
struct Series {
  struct Step {
    TrainId from{};  // It holds until the next step.
    devices::Reading reading;
  };
  std::string device;
  std::string property;
  std::string unit;
  std::vector<Step> steps;  // Until the first, the value of the train before `Readings` holds.
};

// The recorded devices' values for consecutive trains of one range. They are kept with the range's
// verdicts: in the catalog, and then in its ledger block.
struct Readings {
  struct Silence {
    std::string device;
    std::uint64_t trains = 0;  // For which its values are unknown.
  };
  TrainId first{};
  TrainId last{};
  std::vector<Series> series;
  std::vector<Silence> silences;
};

}  // namespace trainline::v4
