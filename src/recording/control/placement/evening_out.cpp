#include "control/placement/evening_out.h"

#include <algorithm>

#include "catalog/layout.h"

namespace trainline {

Imbalance Imbalance::among(const std::map<unsigned, double>& rooms) {
  if (rooms.empty()) return {};
  const auto [least, most] =
      std::ranges::minmax_element(rooms, {}, [](const auto& entry) { return entry.second; });
  Imbalance imbalance{
      .roomiest = most->first, .spare_bytes = most->second - 2 * least->second, .rooms = rooms};
  for (const auto& [node, room] : rooms) {
    if (2 * room < most->second) imbalance.crowded.insert(node);
  }
  return imbalance;
}

std::optional<Place> even_out(RangeKey range, const RunSettings& rule, const Placement& placement,
                              const Imbalance& imbalance, double share_bytes) {
  const unsigned taker = imbalance.roomiest;
  if (placement.homes.empty() || placement.is_freed() || taker >= rule.storage ||
      (placement.nodes & imbalance.crowded).empty()) {
    return std::nullopt;
  }
  Place place{range, placement.version + 1, placement.nodes};
  place.nodes.insert(taker);
  place.takers = placement.takers;
  place.protection = rule.protection;
  place.homes = placement.homes;
  if (place.nodes != placement.nodes) {
    place.takers = place.nodes - placement.nodes;
    return place;
  }

  // More modules on one machine could call for more parity.
  if (failure_groups(rule, place.nodes).size() != place.nodes.size()) return std::nullopt;
  const auto load = [&](unsigned node) -> std::size_t {
    return std::ranges::count_if(place.homes, [node](const std::vector<Segment>& segments) {
      return std::ranges::count(segments, node, &Segment::node) != 0;
    });
  };
  const std::size_t modules = place.homes.size();
  const std::size_t nodes = place.nodes.size();
  for (unsigned module = taker; module < modules; module += rule.storage) {
    std::vector<Segment>& segments = place.homes[module];
    const unsigned giver = segments.front().node;
    if (segments.size() == 1 && imbalance.crowded.contains(giver) &&
        imbalance.rooms.at(giver) >= share_bytes && load(giver) > (modules + nodes - 1) / nodes &&
        load(taker) < modules / nodes) {
      segments.front().node = taker;
    }
  }
  return place.homes == placement.homes ? std::nullopt : std::optional(std::move(place));
}

}  // namespace trainline
