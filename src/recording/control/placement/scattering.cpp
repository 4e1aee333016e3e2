#include "control/placement/scattering.h"

#include <algorithm>
#include <array>
#include <vector>

#include "catalog/layout.h"

namespace trainline {
namespace {

// Recording keeps room free for a range's first seal, but not for a move.
constexpr double kRoomForALaterMove = 0.5;

// The bytes that sealing moves.
struct SealingTraffic {
  std::array<std::uint64_t, StorageSet::kCapacity> in{};  // By node.
  std::uint64_t on_busiest_link = 0;                      // In either direction.
};

SealingTraffic traffic_under(const Run& run, const Placement& placement,
                             const std::vector<const Verdict*>& verdicts) {
  std::array<std::uint64_t, StorageSet::kCapacity> in{};
  std::array<std::uint64_t, StorageSet::kCapacity> out{};
  std::uint64_t read_to_rebuild = 0;  // All nodes take turns at that.
  for (const Verdict* verdict : verdicts) {
    const Layout landed = landed_layout(run.settings, *verdict);
    const std::uint64_t longest = std::ranges::max(verdict->pieces).size;
    bool is_rebuilt = false;
    for (const auto& [part, to] : layout_in(run, placement, *verdict).parts(verdict->present())) {
      const std::optional<unsigned> from = landed.node_of(part);
      if (from == to) continue;
      const std::uint64_t bytes =
          part.kind == Part::Kind::module ? verdict->pieces[part.index].size : longest;
      in[to] += bytes;
      if (from && placement.nodes.contains(*from)) {
        out[*from] += bytes;
      } else {
        is_rebuilt = true;
      }
    }
    if (is_rebuilt) read_to_rebuild += stored_bytes(*verdict);
  }
  return {in, std::max(std::ranges::max(in), std::ranges::max(out)) +
                  read_to_rebuild / placement.nodes.size()};
}

}  // namespace

ModuleSet modules_to_leave_scattered(const Run& run, const Place& place, std::uint64_t most_bytes,
                                     const std::map<unsigned, double>& rooms) {
  ModuleSet strayed;
  std::vector<const Verdict*> with_strays;
  std::uint64_t their_bytes = 0;
  const auto end = run.verdicts.upper_bound(run.range_last(place.range.index));
  for (auto it = run.verdicts.lower_bound(run.range_first(place.range.index)); it != end; ++it) {
    const Verdict& verdict = it->second;
    if (!verdict.saved()) continue;
    const Layout landed = landed_layout(run.settings, verdict);
    ModuleSet modules;
    for (const unsigned module : verdict.present().members()) {
      const unsigned node = landed.modules[module];
      if (place.nodes.contains(node) && node != home_of(run, place.homes[module], verdict.train)) {
        modules.insert(module);
      }
    }
    if (modules.empty()) continue;
    strayed = strayed | modules;
    with_strays.push_back(&verdict);
    their_bytes += stored_bytes(verdict);
  }
  if (their_bytes <= most_bytes) return {};

  Placement trial{.nodes = place.nodes,
                  .homes = place.homes,
                  .takers = place.takers,
                  .protection = place.protection};
  const SealingTraffic if_gathered = traffic_under(run, trial, with_strays);
  const auto lacks_room = [&](unsigned node) {
    const double room = rooms.contains(node) ? rooms.at(node) : 0;
    return static_cast<double>(if_gathered.in[node]) > kRoomForALaterMove * room;
  };
  if (if_gathered.on_busiest_link <= most_bytes ||
      std::ranges::any_of(place.nodes.members(), lacks_room))
    return {};
  trial.scattered = strayed;
  const SealingTraffic if_left = traffic_under(run, trial, with_strays);
  return if_gathered.on_busiest_link > if_left.on_busiest_link + most_bytes ? strayed : ModuleSet{};
}

}  // namespace trainline
