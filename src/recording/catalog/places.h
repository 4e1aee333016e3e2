#pragma once

// What the catalog records of where pieces go, and of where they lie.

#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "catalog/keys.h"

namespace trainline {

using NodeList = std::vector<std::uint8_t>;  // Storage nodes, by module or by row of parity.

// Which storage node keeps each piece of one train. No failure group (layout.h) has more pieces
// than there are parity rows, so any one can be lost.
struct Layout {
  NodeList modules;
  NodeList parity;  // Empty on a single node, or without redundancy.

  // The parts, of a train with these modules, and their nodes.
  [[nodiscard]] std::map<Part, unsigned> parts(ModuleSet present) const;
  // Nothing for a row of parity that it does not have.
  [[nodiscard]] std::optional<unsigned> node_of(Part part) const;
  [[nodiscard]] StorageSet nodes() const;
  bool operator==(const Layout&) const = default;
};

// Consecutive trains of one module in a range, which make one file on one node.
struct Segment {
  std::uint32_t first = 0;  // Counted from the range's first train. It ends where the next begins.
  std::uint8_t node = 0;
  bool operator==(const Segment&) const = default;
};
inline constexpr unsigned kMostSegments = 6;
// By module. A module's first segment begins at 0, and no two of its segments share a node.
using Homes = std::vector<std::vector<Segment>>;

// Why a storage node cannot take its share. Stored: add only at the end.
enum class Limp : std::uint8_t { link, disk, pauses, cpu };
// "slow link", and so on.
std::string_view limp_name(Limp limp);

// The coordinator's advice on where builders should send a run's pieces. No promise rests on it.
struct StorageTable {
  static constexpr unsigned kTurns = 32;

  std::uint32_t revision = 0;
  TrainId from{};
  NodeList modules;
  // By node: how many rows of parity it gets in `kTurns` trains.
  std::vector<std::uint16_t> parity_turns;
  StorageSet relieved;  // They get less than their share, and trains do not wait for the rest.
  std::map<std::uint8_t, Limp> limping;  // Those of them that have been found slow twice.
  // By node: how many spare pieces it gets in `kTurns` trains, to show whether it has recovered.
  std::map<std::uint8_t, std::uint16_t> trial_turns;

  [[nodiscard]] unsigned rows() const;
  // These take the train's number within its run.
  [[nodiscard]] Layout layout_of(std::uint64_t number) const;
  [[nodiscard]] unsigned trial_pieces(unsigned node, std::uint64_t number) const;
  [[nodiscard]] bool fits(unsigned module_count) const;
  bool operator==(const StorageTable&) const = default;
};

}  // namespace trainline
