#include "control/rival_logs.h"

#include <set>

namespace trainline {

std::optional<RivalLog> rival_log(const HallView& view, const Catalog& catalog, NodeId self) {
  std::map<NodeId, Stamp> rivals;
  std::set<NodeId> allies{self};
  bool is_served = false;
  for (const auto& [node, peer] : view.peers()) {
    if (!view.is_up(node)) continue;
    for (const HeardLog& log : peer.report.logs) {
      const NodeId control = control_node(log.control);
      if (control == self || catalog.continues(log.end)) {
        allies.insert(control);
      } else {
        rivals[control] = log.end;
        is_served |= log.is_served;
      }
    }
  }
  if (rivals.empty()) return std::nullopt;
  std::erase_if(allies, [&](NodeId node) { return rivals.contains(node); });
  const auto& [reader, end] = *rivals.begin();
  const bool prevails =
      rivals.size() == allies.size() ? reader < *allies.begin() : rivals.size() > allies.size();
  return RivalLog{reader, end, is_served, prevails};
}

}  // namespace trainline
