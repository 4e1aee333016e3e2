#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/margin.h"
#include "client/nodes/status.h"

namespace trainline {

// What every run that has redundancy survives now, going by what the nodes have said.
struct HallSurvival {
  std::optional<Margin> margin;  // Nothing if no coordinator has answered.
  bool disk = false;  // One of hall.disks on one host, with all the nodes' folders on it.
  std::string text;   // A sentence.

  [[nodiscard]] bool survives_one(Domain kind) const { return margin && margin->meets({1, kind}); }
};
HallSurvival survival_in(const Config& config, const std::vector<NodeStatus>& statuses);

// A sentence on what the run's saved trains survive now. Empty if it has none.
std::string survival_of_run(const Config& config, RunId id);

// {"node": 2, "machine": 1, "rack": 0}
nlohmann::json margin_json(const Margin& margin);

}  // namespace trainline
