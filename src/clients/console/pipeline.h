#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "catalog/phases.h"
#include "catalog/places.h"
#include "client/nodes/status.h"
#include "console/json.h"

namespace trainline::console {

struct Bottleneck {
  std::string stage;  // A role's name. Empty if the pipeline keeps up.
  std::vector<NodeId> nodes;
  std::string text;
};

// How busy a node is, from two of its statuses.
struct NodeLoad {
  NodeId node;
  NodeState state = NodeState::down;
  double buffer = 0;  // The share of its slots or memory that is taken.
  double credit = 0;  // What it has granted to senders, as a share of one fragment.
  double granted_bytes = 0;
  double cores = 0;  // Without the time that a simulated detector takes.
  double bytes_per_s = 0;
  double backlog_s = 0;      // Storage: the age of its oldest write.
  std::optional<Limp> limp;  // Storage: why it cannot take its share.
  unsigned restarts = 0;     // Also those between two statuses.
  double restarted_at = 0;
  std::vector<std::string> warnings;
  std::vector<std::string> hall_warnings;  // Those of them that are not about this node.
};

// `delay` is the coordinator's finding. It comes first, unless a whole stage is out.
Bottleneck find_bottleneck(std::span<const NodeLoad> loads, const std::optional<Delay>& delay);

// Turns each round of statuses into what the pipeline's panel shows.
class Pipeline {
 public:
  explicit Pipeline(const Config& config) : config_(config) {}

  std::vector<NodeLoad> measure(const std::vector<NodeStatus>& statuses);

 private:
  struct Lives {
    double uptime_s = 0;
    unsigned restarts = 0;
    double restarted_at = 0;
  };

  const Config& config_;
  std::map<NodeId, Json> before_;
  std::map<NodeId, Lives> lives_;
};

Json pipeline_json(std::span<const NodeLoad> loads, const std::optional<Delay>& delay);

}  // namespace trainline::console
