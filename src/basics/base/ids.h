#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/index_set.h"

namespace trainline {

enum class TrainId : std::uint64_t {};
enum class RunId : std::uint32_t {};      // Counts from 1. RunId{} means none.
enum class AttemptId : std::uint64_t {};  // One builder's try at one train. Random.

template <class Enum>
  requires std::is_enum_v<Enum>
constexpr auto raw(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

constexpr TrainId operator+(TrainId train, std::uint64_t n) { return TrainId{raw(train) + n}; }
constexpr TrainId operator-(TrainId train, std::uint64_t n) { return TrainId{raw(train) - n}; }
constexpr std::uint64_t operator-(TrainId a, TrainId b) { return raw(a) - raw(b); }
constexpr TrainId& operator++(TrainId& train) { return train = train + 1; }

// A run records each of its further sources as a *track* (catalog/tracks.h), which has a RunId of
// its own: a mark, the run's number, and the track's index. Stored: never change this.
inline constexpr std::uint32_t kTrackMark = 1U << 31U;
inline constexpr unsigned kTrackBits = 6;
inline constexpr unsigned kMostTracks = (1U << kTrackBits) - 1;
inline constexpr RunId kLastRunWithTracks{(kTrackMark >> kTrackBits) - 1};

constexpr unsigned track_index(RunId track) { return raw(track) & kMostTracks; }
constexpr bool is_track(RunId id) { return raw(id) >= kTrackMark && track_index(id) < kMostTracks; }
constexpr RunId track_id(RunId run, unsigned index) {
  return RunId{kTrackMark | raw(run) << kTrackBits | index};
}
// The number that users know: the run's own, or that of a track's run.
constexpr std::uint32_t run_number(RunId id) {
  return is_track(id) ? (raw(id) - kTrackMark) >> kTrackBits : raw(id);
}
constexpr RunId main_of(RunId id) { return RunId{run_number(id)}; }

// Tracks rank just before their run. So one is no newer than the newest run once it has begun.
constexpr std::uint64_t rank_of(RunId id) {
  return is_track(id) ? raw(id) - kTrackMark : std::uint64_t{raw(id)} << kTrackBits | kMostTracks;
}
// An enum's built-in operators would win over those that follow from the first.
constexpr std::strong_ordering operator<=>(RunId a, RunId b) { return rank_of(a) <=> rank_of(b); }
constexpr bool operator<(RunId a, RunId b) { return rank_of(a) < rank_of(b); }
constexpr bool operator>(RunId a, RunId b) { return b < a; }
constexpr bool operator<=(RunId a, RunId b) { return !(b < a); }
constexpr bool operator>=(RunId a, RunId b) { return !(a < b); }

// A train as part of a run. Stopping a run can hand its last IDs to the next one.
struct TrainKey {
  RunId run{};
  TrainId train{};
  std::uint32_t count = 0;  // If not 0, the key is of a block of so many trains, from `train` on.
  auto operator<=>(const TrainKey&) const = default;
};

enum class Role : std::uint8_t { frontend, builder, storage, control, device_server, client };

struct NodeId {
  Role role{};
  std::uint32_t index = 0;  // A front-end's index is its module. A client's is random.
  auto operator<=>(const NodeId&) const = default;
};

constexpr NodeId frontend_node(unsigned index) { return {Role::frontend, index}; }
constexpr NodeId builder_node(unsigned index) { return {Role::builder, index}; }
constexpr NodeId storage_node(unsigned index) { return {Role::storage, index}; }
constexpr NodeId control_node(unsigned index) { return {Role::control, index}; }

// Each front-end and builder serves one detector. Those of the hall's first further detector are
// numbered from 1000, and so on. They number each other from 0 (protocol/detector_node.h).
inline constexpr std::uint32_t kNodesPerDetector = 1000;
inline constexpr unsigned kMostFurtherDetectors = 8;

constexpr bool serves_one_detector(Role role) {
  return role == Role::frontend || role == Role::builder;
}
// The detector's number. It is 0 for the main one, and for a node that serves all.
constexpr unsigned detector_of(NodeId node) {
  return serves_one_detector(node.role) ? node.index / kNodesPerDetector : 0;
}
constexpr NodeId within_detector(NodeId node) {
  return {node.role, node.index - detector_of(node) * kNodesPerDetector};
}
constexpr NodeId within_hall(NodeId node, unsigned detector) {
  return {node.role,
          node.index + (serves_one_detector(node.role) ? detector * kNodesPerDetector : 0)};
}

std::string_view role_name(Role role);  // "frontend", "device-server"
std::string node_name(NodeId node);     // "builder-7"
std::vector<std::string> node_names(const std::vector<NodeId>& nodes);
std::optional<NodeId> parse_node_name(std::string_view name);

}  // namespace trainline
