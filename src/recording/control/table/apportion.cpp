#include "control/table/apportion.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "catalog/layout.h"

namespace trainline {
namespace {

constexpr unsigned kTurns = StorageTable::kTurns;
// At the beginning of a range, a module moves only to a node with this much more weight.
constexpr double kWorthAMove = 1.02;

// A piece of every train takes `kTurns`.
unsigned most_turns(const Allowance& node, unsigned places) {
  return static_cast<unsigned>(std::min<double>(node.most, places) * kTurns);
}

// Hands out turns, each to the node that then has the fewest for its weight.
class Dealer {
 public:
  Dealer(const RunSettings& run, const Allowances& nodes, unsigned rows)
      : nodes_(nodes), places_(places_with(run, nodes, rows)) {
    for (const StorageSet group : groups_in(run, nodes)) {
      const std::vector<unsigned> members = group.members();
      for (const unsigned node : members) group_[node] = members.front();
    }
  }

  [[nodiscard]] double crowding(unsigned node, unsigned more) const {
    return (turns_[node] + more / 2.0) / nodes_.at(node).weight;
  }
  [[nodiscard]] double strain(unsigned node, unsigned more) const {
    return std::max(1.0, (turns_[node] + excess_[node] + more) / (nodes_.at(node).pace * kTurns));
  }
  // The node of the lowest `rank(node)`, among those that can take so many more.
  template <class Rank>
  unsigned deal(unsigned more, const Rank& rank) {
    std::optional<unsigned> best;
    for (const auto& [node, allowance] : nodes_) {
      if (turns_[node] + more > most_turns(allowance, places_)) continue;
      if (group_turns_[group_[node]] + more > places_ * kTurns) continue;
      if (!best || rank(node) < rank(*best)) best = node;
    }
    give(best.value(), more);
    return *best;
  }
  void give(unsigned node, unsigned more) {
    turns_[node] += more;
    group_turns_[group_[node]] += more;
  }
  // The last `turns` that the node got are of pieces of this size.
  void weigh(unsigned node, unsigned turns, double size) { excess_[node] += turns * (size - 1); }
  [[nodiscard]] unsigned modules_of(unsigned node) const { return turns_[node] / kTurns; }

 private:
  const Allowances& nodes_;
  unsigned places_;
  std::array<unsigned, StorageSet::kCapacity> turns_{};
  std::array<double, StorageSet::kCapacity> excess_{};
  std::array<unsigned, StorageSet::kCapacity> group_{};  // The first node of each node's group.
  std::array<unsigned, StorageSet::kCapacity> group_turns_{};
};

}  // namespace

StorageSet takers_in(const Allowances& nodes) {
  StorageSet takers;
  for (const auto& [node, allowance] : nodes) {
    if (allowance.most > 0) takers.insert(node);
  }
  return takers;
}

std::vector<StorageSet> groups_in(const RunSettings& run, const Allowances& nodes) {
  return failure_groups(run, takers_in(nodes));
}

unsigned places_with(const RunSettings& run, const Allowances& nodes, unsigned rows) {
  const unsigned losses = tolerance_on(run, takers_in(nodes)).any;
  return losses == 0 ? run.shape.modules : rows / losses;
}

std::optional<unsigned> rows_to_fit(const RunSettings& run, const Allowances& nodes,
                                    unsigned least) {
  const unsigned modules = run.shape.modules;
  if (!meets_floor(run, takers_in(nodes))) return std::nullopt;
  const unsigned losses = tolerance_on(run, takers_in(nodes)).any;
  const unsigned most = losses == 0 ? modules : std::min(modules, kMostParityRows / losses);
  const std::vector<StorageSet> groups = groups_in(run, nodes);
  for (unsigned places = losses == 0 ? most : std::clamp(least, 1U, most); places <= most;
       ++places) {
    const unsigned rows = losses * places;
    unsigned turns = 0;
    unsigned whole = 0;
    for (const StorageSet group : groups) {
      unsigned its_turns = 0;
      unsigned its_whole = 0;
      for (const unsigned node : group.members()) {
        its_turns += most_turns(nodes.at(node), places);
        its_whole += most_turns(nodes.at(node), places) / kTurns;
      }
      turns += std::min(its_turns, places * kTurns);
      whole += std::min(its_whole, places * kTurns / kTurns);
    }
    if (whole >= modules && turns >= (modules + rows) * kTurns) return rows;
  }
  return std::nullopt;
}

StorageTable apportion(const RunSettings& run, const Allowances& nodes, unsigned rows,
                       const Incumbents& incumbents, const PieceSizes& sizes) {
  // First how many modules each node should have, to see which can stay.
  Dealer quotas(run, nodes, rows);
  for (unsigned module = 0; module < run.shape.modules; ++module) {
    quotas.deal(kTurns, [&](unsigned node) {
      const bool stays = quotas.modules_of(node) < std::ranges::count(incumbents.modules, node);
      return std::tuple(!stays && !incumbents.may_rotate, stays ? 1 : quotas.strain(node, kTurns),
                        quotas.crowding(node, kTurns) / (stays ? kWorthAMove : 1));
    });
  }
  StorageTable table{.modules = incumbents.modules};
  Dealer dealer(run, nodes, rows);
  // A module that has moved before is the last to move again, since it could only go back.
  std::vector<unsigned> modules(run.shape.modules);
  std::iota(modules.begin(), modules.end(), 0U);
  std::ranges::stable_sort(modules, std::greater{}, [&](unsigned module) {
    return incumbents.may_rotate ? 0 : incumbents.former[module].size();
  });
  std::vector<unsigned> moving;
  for (const unsigned module : modules) {
    const unsigned node = table.modules[module];
    if (dealer.modules_of(node) < quotas.modules_of(node)) {
      dealer.give(node, kTurns);
      dealer.weigh(node, kTurns, sizes.of(module));
    } else {
      moving.push_back(module);
    }
  }
  for (const unsigned module : moving) {
    table.modules[module] = dealer.deal(kTurns, [&](unsigned node) {
      return std::tuple(dealer.strain(node, kTurns),
                        !incumbents.may_rotate && incumbents.former[module].contains(node),
                        dealer.crowding(node, kTurns));
    });
    dealer.weigh(table.modules[module], kTurns, sizes.of(module));
  }
  table.parity_turns.resize(nodes.rbegin()->first + 1);
  for (unsigned turn = 0; turn < rows * kTurns; ++turn) {
    const unsigned taker = dealer.deal(1, [&](unsigned node) {
      return std::pair(dealer.strain(node, 1), dealer.crowding(node, 1));
    });
    dealer.weigh(taker, 1, sizes.parity);
    ++table.parity_turns[taker];
  }
  return table;
}

}  // namespace trainline
