#pragma once

#include <bit>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

namespace trainline::v4 {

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

// A train as part of a run. Stopping a run can hand its last IDs to the next one.
struct TrainKey {
  RunId run{};
  TrainId train{};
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

std::string_view role_name(Role role);  // "frontend", "device-server"
std::string node_name(NodeId node);     // "builder-7"
std::vector<std::string> node_names(const std::vector<NodeId>& nodes);
std::optional<NodeId> parse_node_name(std::string_view name);

// A set of modules, or of storage nodes.
struct IndexSet {
  static constexpr unsigned kCapacity = 64;
  std::uint64_t bits = 0;

  static constexpr IndexSet first(unsigned count) {
    return {count >= kCapacity ? ~0ULL : (1ULL << count) - 1};
  }
  [[nodiscard]] constexpr bool contains(unsigned index) const {
    return index < kCapacity && ((bits >> index) & 1U) != 0;
  }
  [[nodiscard]] constexpr unsigned size() const { return std::popcount(bits); }
  [[nodiscard]] constexpr bool empty() const { return bits == 0; }
  constexpr void insert(unsigned index) { bits |= 1ULL << index; }
  constexpr void erase(unsigned index) { bits &= ~(1ULL << index); }
  [[nodiscard]] std::vector<unsigned> members() const;

  constexpr IndexSet operator-(IndexSet other) const { return {bits & ~other.bits}; }
  constexpr IndexSet operator&(IndexSet other) const { return {bits & other.bits}; }
  constexpr IndexSet operator|(IndexSet other) const { return {bits | other.bits}; }
  auto operator<=>(const IndexSet&) const = default;
};
using ModuleSet = IndexSet;
using StorageSet = IndexSet;

}  // namespace trainline::v4
