#include "catalog/layout.h"

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>
#include <optional>
#include <ranges>
#include <tuple>

#include "base/check.h"

namespace trainline {
namespace {

constexpr std::uint64_t kParkingStint = 16;  // Trains.

unsigned rounded_up(unsigned count, unsigned divisor) { return (count + divisor - 1) / divisor; }

// Counts the pieces of one train that each node, and each failure group, has been given.
class Loads {
 public:
  Loads(const RunSettings& run, StorageSet nodes) : Loads(run, nodes, failure_groups(run, nodes)) {}
  Loads(const RunSettings& run, StorageSet nodes, const std::vector<StorageSet>& groups)
      : storage_(std::max<unsigned>(run.storage, nodes.width())), nodes_(nodes) {
    for (const StorageSet group : groups) {
      for (const unsigned node : group.members()) group_[node] = groups_;
      ++groups_;
    }
  }

  [[nodiscard]] unsigned groups() const { return groups_; }
  [[nodiscard]] unsigned of(unsigned node) const { return loads_[node]; }
  [[nodiscard]] unsigned of_group(unsigned node) const { return group_loads_[group_[node]]; }
  unsigned give(unsigned node) {
    ++loads_[node];
    ++group_loads_[group_[node]];
    return node;
  }
  [[nodiscard]] unsigned most() const { return std::ranges::max(group_loads_); }
  // The loads of so many groups, from the greatest down.
  [[nodiscard]] std::vector<unsigned> heaviest(unsigned count) const {
    std::vector<unsigned> loads(count);
    std::ranges::partial_sort_copy(group_loads_, loads, std::greater{});
    return loads;
  }
  // Gives a piece to the least loaded node of the least loaded group, and of those to the first
  // from `start` on. One of `takers` comes before all others, while its group has fewer than
  // `places` pieces.
  unsigned give_to_lightest(std::uint64_t start, StorageSet takers = {}, unsigned places = 0) {
    const auto rank = [&](unsigned node) {
      return std::tuple(!takers.contains(node) || of_group(node) >= places, of_group(node),
                        of(node));
    };
    std::optional<unsigned> best;
    for (unsigned step = 0; step < storage_; ++step) {
      const auto node = static_cast<unsigned>((start % storage_ + step) % storage_);
      if (nodes_.contains(node) && (!best || rank(node) < rank(*best))) best = node;
    }
    return give(best.value());
  }

 private:
  unsigned storage_;
  StorageSet nodes_;
  unsigned groups_ = 0;
  std::array<unsigned, StorageSet::kCapacity> group_{};  // By node.
  std::array<unsigned, StorageSet::kCapacity> loads_{};
  std::array<unsigned, StorageSet::kCapacity> group_loads_{};
};

// One more row makes up for itself wherever it lies, so no goal that is met can be lost again.
void add_parity_for_further_aims(const RunSettings& run, StorageSet nodes, StorageSet takers,
                                 TrainId train, Layout& layout) {
  if (run.protection.further_aims.empty()) return;
  const std::vector<Tolerance> goals = run.protection.goals_on(nodes);
  for (const Tolerance goal : goals | std::views::drop(1)) {
    Loads loads(run, nodes, run.protection.domains(goal.of, nodes));
    for (const unsigned node : layout.modules) loads.give(node);
    for (const unsigned node : layout.parity) loads.give(node);
    while (layout.parity.size() < kMostParityRows) {
      const std::vector<unsigned> lost = loads.heaviest(goal.any);
      if (std::reduce(lost.begin(), lost.end()) <= layout.parity.size()) break;
      layout.parity.push_back(loads.give_to_lightest(raw(train), takers, lost.back()));
    }
  }
}

// Stored among a placement's further aims. It is no loss, so nothing else takes it for an aim.
constexpr Tolerance kSpareConstants{};

// Adds nodes until the holders meet the floor after `loss`, wherever the nodes that are left do.
void add_spare_holders(const Protection& protection, Tolerance loss, StorageSet nodes,
                       unsigned home, StorageSet& holders) {
  const Tolerance floor{protection.floor.any, std::min(protection.floor.of, loss.of)};
  const std::vector<StorageSet> groups = protection.domains(loss.of, nodes);
  while (true) {
    StorageSet unused;
    for (const StorageSet domain : protection.domains(floor.of, nodes)) {
      if ((domain & holders).empty()) unused = unused | domain;
    }
    std::vector<std::size_t> copies;         // In each group.
    std::map<std::size_t, StorageSet> open;  // The nodes that would help, by their group's copies.
    for (const StorageSet group : groups) {
      const std::size_t count = protection.domains(floor.of, holders & group).size();
      copies.push_back(count);
      if (count <= floor.any && !(group & unused).empty()) {
        open[count] = open[count] | (group & unused);
      }
    }
    std::ranges::sort(copies);
    if (open.empty() || std::reduce(copies.begin(), copies.end() - loss.any) > floor.any) return;
    const StorageSet later = open.begin()->second - StorageSet::first(home);
    holders.insert((later.empty() ? open.begin()->second : later).lowest());
  }
}

}  // namespace

Tolerance tolerance_on(const RunSettings& run, StorageSet nodes) {
  return run.redundancy ? run.protection.best_on(nodes) : Tolerance{};
}

std::vector<StorageSet> failure_groups(const RunSettings& run, StorageSet nodes) {
  return run.protection.domains(run.protection.best_on(nodes).of, nodes);
}

bool meets_floor(const RunSettings& run, StorageSet nodes) {
  return run.protection.can_meet(run.redundancy ? run.protection.floor : Tolerance{}, nodes);
}

bool can_stand_for(const RunSettings& run, StorageSet fewer, StorageSet all) {
  return meets_floor(run, fewer) && !(run.redundancy && run.protection.falls_short_on(fewer, all));
}

RunSettings rule_of(const Run& run, const Placement& placement) {
  return {.shape = run.settings.shape,
          .storage = run.settings.storage,
          .redundancy = run.settings.redundancy,
          .protection = placement.protection.value_or(run.settings.protection)};
}

bool is_laid_out_for(const RunSettings& rule, const Run& run, const Placement& placement) {
  const Protection& then = placement.protection ? *placement.protection : run.settings.protection;
  if (then == rule.protection) return true;
  const auto serves = [&](Tolerance met, Tolerance due) {
    const std::vector<StorageSet> allowed = then.domains(met.of, placement.nodes);
    const auto is_allowed = [&](StorageSet group) {
      return std::ranges::any_of(allowed, [group](StorageSet it) { return (group - it).empty(); });
    };
    return (!rule.redundancy || met.any >= due.any) &&
           std::ranges::all_of(rule.protection.domains(due.of, placement.nodes), is_allowed);
  };
  return std::ranges::all_of(rule.protection.goals_on(placement.nodes), [&](Tolerance due) {
    return std::ranges::any_of(then.goals_on(placement.nodes),
                               [&](Tolerance met) { return serves(met, due); });
  });
}

unsigned parity_rows(const RunSettings& run, unsigned groups) {
  if (!run.redundancy || groups < 2) return 0;
  const Tolerance most{
      static_cast<std::uint8_t>(std::min<unsigned>(run.protection.aim.any, groups - 1))};
  return std::min(most.parity_rows(run.shape.modules, groups), kMostParityRows);
}

unsigned parity_rows(const RunSettings& run, StorageSet nodes) {
  return parity_rows(run, failure_groups(run, nodes).size());
}

std::uint64_t turn_number(const Run& run, TrainId train) {
  return run.cell_of(train) + run.trains_before(train) % run.settings.cell_trains();
}

TrainId turn_id(const Run& run, TrainId train) { return run.train_number(turn_number(run, train)); }

Layout lay_out(const RunSettings& run, StorageSet nodes, TrainId train) {
  const StorageSet all = StorageSet::first(run.storage);
  check(!nodes.empty(), "a layout has a storage node");
  const unsigned modules = run.shape.modules;
  Loads loads(run, nodes);
  Layout layout{.modules = NodeList(modules)};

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
  const unsigned losses = tolerance_on(run, nodes).any;
  if (losses == 0) return layout;

  const unsigned most = std::max(rounded_up(modules, loads.groups() - losses), loads.most());
  const unsigned rows = std::min(losses * most, kMostParityRows);
  const NodeList usual = nodes == all ? NodeList{} : lay_out(run, all, train).parity;
  layout.parity.resize(rows);
  displaced.clear();
  for (unsigned row = 0; row < rows; ++row) {
    if (row < usual.size() && nodes.contains(usual[row]) && loads.of_group(usual[row]) < most) {
      layout.parity[row] = loads.give(usual[row]);
    } else {
      displaced.push_back(row);
    }
  }
  for (const unsigned row : displaced) {
    layout.parity[row] = loads.give_to_lightest(raw(train));
    check(loads.most() <= most, "no group has more than its share of the parity makes up for");
  }
  add_parity_for_further_aims(run, nodes, {}, train, layout);
  return layout;
}

Layout fit_to(const RunSettings& run, Layout wanted, StorageSet nodes, StorageSet takers,
              TrainId train) {
  check(!nodes.empty(), "a layout has a storage node");
  Loads loads(run, nodes);
  for (const unsigned node : wanted.modules) {
    if (nodes.contains(node)) loads.give(node);
  }
  const unsigned losses = tolerance_on(run, nodes).any;
  const unsigned places = losses == 0
                              ? 0
                              : std::max(rounded_up(run.shape.modules, loads.groups() - losses),
                                         rounded_up(wanted.parity.size(), losses));
  // A displaced module changes its node now and then, so that no node gets it for a long time.
  const std::uint64_t stint = raw(train) / run.beat.step / kParkingStint;
  for (unsigned module = 0; module < wanted.modules.size(); ++module) {
    std::uint8_t& node = wanted.modules[module];
    if (nodes.contains(node)) continue;
    node = loads.give_to_lightest(module + stint, takers, places == 0 ? run.shape.modules : places);
  }
  if (losses == 0) return {.modules = std::move(wanted.modules)};

  const unsigned most = std::max(places, loads.most());
  const unsigned rows = std::min(losses * most, kMostParityRows);
  wanted.parity.resize(rows, StorageSet::kCapacity);
  std::vector<unsigned> displaced;
  for (unsigned row = 0; row < rows; ++row) {
    const unsigned node = wanted.parity[row];
    if (nodes.contains(node) && loads.of_group(node) < most) {
      loads.give(node);
    } else {
      displaced.push_back(row);
    }
  }
  for (const unsigned row : displaced) {
    wanted.parity[row] = loads.give_to_lightest(raw(train), takers, most);
  }
  check(loads.most() <= most, "no group has more than its share of the parity makes up for");
  add_parity_for_further_aims(run, nodes, takers, train, wanted);
  return wanted;
}

StorageSet nodes_of(const StorageTable& table) {
  StorageSet nodes;
  for (const unsigned node : table.modules) nodes.insert(node);
  for (unsigned node = 0; node < table.parity_turns.size(); ++node) {
    if (table.parity_turns[node] != 0) nodes.insert(node);
  }
  return nodes;
}

Layout landed_layout(const RunSettings& run, const Verdict& verdict) {
  if (verdict.layout.modules.size() == run.shape.modules) return verdict.layout;
  return lay_out(run, StorageSet::first(run.storage), verdict.train);
}

unsigned home_of(const Run& run, const std::vector<Segment>& segments, TrainId train) {
  const std::uint64_t row = run.trains_before(train) % run.settings.trains_per_file;
  return std::prev(std::ranges::upper_bound(segments, row, {}, &Segment::first))->node;
}

Layout layout_in(const Run& run, const Placement& placement, const Verdict& verdict) {
  const RunSettings rule = rule_of(run, placement);
  if (placement.homes.empty()) return lay_out(rule, placement.nodes, verdict.train);
  Layout layout = landed_layout(run.settings, verdict);
  for (unsigned module = 0; module < placement.homes.size(); ++module) {
    if (placement.scattered.contains(module) && placement.nodes.contains(layout.modules[module]))
      continue;
    layout.modules[module] = home_of(run, placement.homes[module], verdict.train);
  }
  return fit_to(rule, std::move(layout), placement.nodes, placement.takers,
                turn_id(run, verdict.train));
}

StorageSet constants_holders(const RunSettings& run, StorageSet nodes, unsigned module) {
  const unsigned home = lay_out(run, nodes, TrainId{}).modules[module];
  StorageSet holders = StorageSet::only(home);
  unsigned last = home;
  for (const Tolerance goal : run.protection.goals_on(nodes)) {
    const std::vector<StorageSet> groups = run.protection.domains(goal.of, nodes);
    while (run.protection.domains(goal.of, holders).size() <= std::max<unsigned>(goal.any, 1)) {
      StorageSet unused;
      for (const StorageSet group : groups) {
        if ((group & holders).empty()) unused = unused | group;
      }
      if (unused.empty()) break;
      const StorageSet later = unused - StorageSet::first(last);
      last = (later.empty() ? unused : later).lowest();
      holders.insert(last);
    }
  }
  if (!has_spare_constants(run.protection)) return holders;
  for (const Tolerance goal : run.protection.goals_on(nodes)) {
    add_spare_holders(run.protection, goal, nodes, home, holders);
  }
  return holders;
}

RunSettings with_spare_constants(RunSettings rule) {
  if (rule.redundancy) rule.protection.further_aims.push_back(kSpareConstants);
  return rule;
}

bool has_spare_constants(const Protection& protection) {
  return std::ranges::count(protection.further_aims, kSpareConstants) != 0;
}

bool can_rebuild(ModuleSet present, const Copies& copies, StorageSet without) {
  const auto usable = std::ranges::count_if(copies, [&](const auto& entry) {
    const auto& [part, nodes] = entry;
    return (part.kind == Part::Kind::parity || present.contains(part.index)) &&
           !(nodes - without).empty();
  });
  return static_cast<unsigned>(usable) >= present.size();
}

StorageSet holders_of(const Copies& copies) {
  StorageSet holders;
  for (const StorageSet nodes : copies | std::views::values) holders = holders | nodes;
  return holders;
}

int losses_survived(const Protection& protection, Domain kind, ModuleSet present,
                    const Copies& copies) {
  std::vector<StorageSet> pieces;
  for (const auto& [part, nodes] : copies) {
    if (part.kind == Part::Kind::parity || present.contains(part.index)) pieces.push_back(nodes);
  }
  return protection.losses_survived(kind, pieces, present.size());
}

int losses_survived(const Protection& protection, Domain kind, ModuleSet present,
                    const Layout& layout, StorageSet without) {
  std::vector<StorageSet> pieces;
  pieces.reserve(layout.modules.size() + layout.parity.size());
  for (unsigned module = 0; module < layout.modules.size(); ++module) {
    if (present.contains(module))
      pieces.push_back(StorageSet::only(layout.modules[module]) - without);
  }
  for (const unsigned node : layout.parity) pieces.push_back(StorageSet::only(node) - without);
  return protection.losses_survived(kind, pieces, present.size());
}

}  // namespace trainline
