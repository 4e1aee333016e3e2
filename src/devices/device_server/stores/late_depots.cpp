#include "device_server/stores/late_depots.h"

#include <utility>

namespace trainline::devices {

LateDepots::LateDepots(DepotLink& depots, Silent silent, Found found)
    : depots_(depots),
      silent_(std::move(silent)),
      thread_([this, found = std::move(found)](const std::stop_token& stop) { ask(stop, found); }) {
}

void LateDepots::ask(const std::stop_token& stop, const Found& found) {
  constexpr Duration kPatience = 500ms;
  while (!silent_.empty() && !stop.stop_requested()) {
    Silent still;
    for (const auto& [life, nodes] : silent_) {
      auto [entries, silent] = depots_.collect(life, kPatience, nodes, stop);
      found(life, std::move(entries), silent.empty());
      if (!silent.empty()) still[life] = std::move(silent);
    }
    const std::lock_guard lock(mutex_);
    silent_ = std::move(still);
  }
}

std::string LateDepots::silent_names() const {
  const std::lock_guard lock(mutex_);
  std::set<unsigned> all;
  for (const auto& [life, nodes] : silent_) all.insert(nodes.begin(), nodes.end());
  std::string names;
  for (const unsigned index : all) {
    names += (names.empty() ? "" : ", ") + node_name(control_node(index));
  }
  return names;
}

}  // namespace trainline::devices
