#include "catalog/places.h"

#include <algorithm>
#include <numeric>

#include "base/protection.h"

namespace trainline {
namespace {

// Goes through all turns, in an order that spreads each node's turns evenly.
unsigned turn_of(std::uint64_t number) {
  constexpr unsigned kStride = 19;
  return number * kStride % StorageTable::kTurns;
}

}  // namespace

std::map<Part, unsigned> Layout::parts(ModuleSet present) const {
  std::map<Part, unsigned> nodes;
  for (const unsigned module : present.members()) nodes[module_part(module)] = modules[module];
  for (unsigned row = 0; row < parity.size(); ++row) nodes[parity_part(row)] = parity[row];
  return nodes;
}

std::optional<unsigned> Layout::node_of(Part part) const {
  const NodeList& nodes = part.kind == Part::Kind::parity ? parity : modules;
  return part.index < nodes.size() ? std::optional<unsigned>(nodes[part.index]) : std::nullopt;
}

StorageSet Layout::nodes() const {
  StorageSet nodes;
  for (const unsigned node : modules) nodes.insert(node);
  for (const unsigned node : parity) nodes.insert(node);
  return nodes;
}

std::string_view limp_name(Limp limp) {
  switch (limp) {
    case Limp::link:
      return "slow link";
    case Limp::disk:
      return "slow disk";
    case Limp::cpu:
      return "shortage of CPU, there or on the builders";
    case Limp::pauses:
      break;
  }
  return "process that keeps pausing";
}

unsigned StorageTable::rows() const {
  return std::accumulate(parity_turns.begin(), parity_turns.end(), 0U) / kTurns;
}

// The nodes' turns lie end to end, and a train takes every `kTurns`th of them. So a node never gets
// more rows of one train than its mean, rounded up.
Layout StorageTable::layout_of(std::uint64_t number) const {
  Layout layout{.modules = modules};
  unsigned next = turn_of(number);
  unsigned end = 0;
  for (unsigned node = 0; node < parity_turns.size(); ++node) {
    for (end += parity_turns[node]; next < end; next += kTurns) layout.parity.push_back(node);
  }
  return layout;
}

unsigned StorageTable::trial_pieces(unsigned node, std::uint64_t number) const {
  const auto found = trial_turns.find(node);
  return found == trial_turns.end() ? 0 : (found->second + turn_of(number)) / kTurns;
}

bool StorageTable::fits(unsigned module_count) const {
  const auto is_node = [](unsigned node) { return node < StorageSet::kCapacity; };
  return modules.size() == module_count && std::ranges::all_of(modules, is_node) &&
         parity_turns.size() <= StorageSet::kCapacity && rows() <= kMostParityRows &&
         std::accumulate(parity_turns.begin(), parity_turns.end(), 0U) % kTurns == 0;
}

}  // namespace trainline
