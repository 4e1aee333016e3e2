#pragma once

#include <nlohmann/json.hpp>

#include "base/tuning.h"

namespace trainline {

nlohmann::ordered_json tuning_json(const Tuning& tuning);
// `tuning` is the train's, and names its regions.
nlohmann::ordered_json result_json(const TrainResult& result, const Tuning& tuning);

}  // namespace trainline
