#include "catalog/layout.h"

#include <algorithm>
#include <array>
#include <optional>

#include "base/check.h"

namespace trainline {
namespace {

// Counts the pieces of one train that each node has been given.
class Loads {
 public:
  Loads(unsigned storage, StorageSet nodes)
      : storage_(std::max<unsigned>(storage, std::bit_width(nodes.bits))), nodes_(nodes) {}

  [[nodiscard]] unsigned of(unsigned node) const { return loads_[node]; }
  unsigned give(unsigned node) {
    ++loads_[node];
    return node;
  }
  // Gives a piece to the least loaded node, and of those to the first from `start` on.
  unsigned give_to_lightest(std::uint64_t start) {
    std::optional<unsigned> best;
    for (unsigned step = 0; step < storage_; ++step) {
      const auto node = static_cast<unsigned>((start + step) % storage_);
      if (nodes_.contains(node) && (!best || loads_[node] < loads_[*best])) best = node;
    }
    return give(best.value());
  }

 private:
  unsigned storage_;
  StorageSet nodes_;
  std::array<unsigned, StorageSet::kCapacity> loads_{};
};

}  // namespace

std::map<Part, unsigned> Layout::parts(ModuleSet present) const {
  std::map<Part, unsigned> nodes;
  for (const unsigned module : present.members()) nodes[module_part(module)] = modules[module];
  for (unsigned row = 0; row < parity.size(); ++row) nodes[parity_part(row)] = parity[row];
  return nodes;
}

unsigned parity_rows(const RunSettings& run, unsigned nodes) {
  return run.redundancy && nodes >= 2 ? (run.shape.modules + nodes - 2) / (nodes - 1) : 0;
}

Layout lay_out(const RunSettings& run, StorageSet nodes, TrainId train) {
  const StorageSet all = StorageSet::first(run.storage);
  check(!nodes.empty(), "a layout has a storage node");
  const unsigned modules = run.shape.modules;
  Loads loads(run.storage, nodes);
  Layout layout{.modules = std::vector<unsigned>(modules)};

  // A home can exceed this only if nodes have been added since the run began.
  const unsigned fair_share = (modules + nodes.size() - 1) / nodes.size();
  std::vector<unsigned> displaced;
  for (unsigned module = 0; module < modules; ++module) {
    const unsigned home = module % run.storage;
    if (nodes.contains(home) && loads.of(home) < fair_share) {
      layout.modules[module] = loads.give(home);
    } else {
      displaced.push_back(module);
    }
  }
  for (const unsigned module : displaced) layout.modules[module] = loads.give_to_lightest(module);
  const unsigned rows = parity_rows(run, nodes.size());
  if (rows == 0) return layout;

  const std::vector<unsigned> usual =
      nodes == all ? std::vector<unsigned>{} : lay_out(run, all, train).parity;
  layout.parity.resize(rows);
  displaced.clear();
  for (unsigned row = 0; row < rows; ++row) {
    if (row < usual.size() && nodes.contains(usual[row]) && loads.of(usual[row]) < rows) {
      layout.parity[row] = loads.give(usual[row]);
    } else {
      displaced.push_back(row);
    }
  }
  for (const unsigned row : displaced) {
    layout.parity[row] = loads.give_to_lightest(raw(train));
    check(loads.of(layout.parity[row]) <= rows, "no node has more pieces than there is parity");
  }
  return layout;
}

StorageSet constants_holders(const RunSettings& run, StorageSet nodes, unsigned module) {
  const unsigned home = lay_out(run, nodes, TrainId{}).modules[module];
  const std::vector<unsigned> members = nodes.members();
  const auto next = std::ranges::upper_bound(members, home);
  StorageSet holders;
  holders.insert(home);
  holders.insert(next == members.end() ? members.front() : *next);
  return holders;
}

unsigned fewest_nodes(const RunSettings& run) { return run.redundancy ? 2 : 1; }

bool can_rebuild(ModuleSet present, const Copies& copies, StorageSet without) {
  const auto usable = std::ranges::count_if(copies, [&](const auto& entry) {
    const auto& [part, nodes] = entry;
    return (part.kind == Part::Kind::parity || present.contains(part.index)) &&
           !(nodes - without).empty();
  });
  return static_cast<unsigned>(usable) >= present.size();
}

bool survives_any_node(ModuleSet present, const Copies& copies) {
  StorageSet holders;
  for (const auto& [part, nodes] : copies) holders = holders | nodes;
  return can_rebuild(present, copies) && std::ranges::all_of(holders.members(), [&](unsigned node) {
           return can_rebuild(present, copies, StorageSet{1ULL << node});
         });
}

}  // namespace trainline
