#include "v4/layout.h"

#include <algorithm>
#include <array>
#include <optional>
#include <ranges>
#include <tuple>

#include "base/check.h"

namespace trainline::v4 {
namespace {

StorageSet machine_of(const RunSettings& run, unsigned node) {
  const auto shared = std::ranges::find_if(
      run.machines, [node](StorageSet machine) { return machine.contains(node); });
  return shared == run.machines.end() ? StorageSet{1ULL << node} : *shared;
}

// Counts the pieces of one train that each node, and each failure group, has been given.
class Loads {
 public:
  Loads(const RunSettings& run, StorageSet nodes)
      : storage_(std::max<unsigned>(run.storage, std::bit_width(nodes.bits))), nodes_(nodes) {
    for (const StorageSet group : failure_groups(run, nodes)) {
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

}  // namespace

std::vector<StorageSet> failure_groups(const RunSettings& run, StorageSet nodes) {
  const bool one_by_one = is_one_machine(run, nodes);
  std::vector<StorageSet> groups;
  while (!nodes.empty()) {
    const unsigned first = std::countr_zero(nodes.bits);
    groups.push_back(one_by_one ? StorageSet{1ULL << first} : nodes & machine_of(run, first));
    nodes = nodes - groups.back();
  }
  return groups;
}

bool is_one_machine(const RunSettings& run, StorageSet nodes) {
  return !nodes.empty() && (nodes - machine_of(run, std::countr_zero(nodes.bits))).empty();
}

bool spans_machines(const RunSettings& run, StorageSet nodes) {
  return !run.machines.empty() && !nodes.empty() && !is_one_machine(run, nodes);
}

bool can_stand_for(const RunSettings& run, StorageSet fewer, StorageSet all) {
  return fewer.size() >= fewest_nodes(run) &&
         (spans_machines(run, fewer) || !spans_machines(run, all));
}

RunSettings rule_of(const Run& run, const Placement& placement) {
  return {.shape = run.settings.shape,
          .storage = run.settings.storage,
          .redundancy = run.settings.redundancy,
          .machines = placement.machines.value_or(run.settings.machines)};
}

bool is_laid_out_for(const RunSettings& rule, const Run& run, const Placement& placement) {
  if (rule.machines.empty() || placement.machines == rule.machines) return true;
  const std::vector<StorageSet> allowed = failure_groups(rule_of(run, placement), placement.nodes);
  return std::ranges::all_of(failure_groups(rule, placement.nodes), [&](StorageSet group) {
    return std::ranges::any_of(allowed, [group](StorageSet it) { return (group - it).empty(); });
  });
}

unsigned parity_rows(const RunSettings& run, unsigned groups) {
  return run.redundancy && groups >= 2 ? (run.shape.modules + groups - 2) / (groups - 1) : 0;
}

unsigned parity_rows(const RunSettings& run, StorageSet nodes) {
  return parity_rows(run, failure_groups(run, nodes).size());
}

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
  const unsigned fewest_rows = parity_rows(run, loads.groups());
  if (fewest_rows == 0) return layout;

  const unsigned rows = std::max(fewest_rows, loads.most());
  const NodeList usual = nodes == all ? NodeList{} : lay_out(run, all, train).parity;
  layout.parity.resize(rows);
  displaced.clear();
  for (unsigned row = 0; row < rows; ++row) {
    if (row < usual.size() && nodes.contains(usual[row]) && loads.of_group(usual[row]) < rows) {
      layout.parity[row] = loads.give(usual[row]);
    } else {
      displaced.push_back(row);
    }
  }
  for (const unsigned row : displaced) {
    layout.parity[row] = loads.give_to_lightest(raw(train));
    check(loads.most() <= rows, "no group has more pieces than there is parity");
  }
  return layout;
}

Layout fit_to(const RunSettings& run, Layout wanted, StorageSet nodes, StorageSet takers,
              TrainId train) {
  check(!nodes.empty(), "a layout has a storage node");
  Loads loads(run, nodes);
  for (const unsigned node : wanted.modules) {
    if (nodes.contains(node)) loads.give(node);
  }
  const unsigned fewest_rows = parity_rows(run, loads.groups());
  const unsigned places = std::max<unsigned>(fewest_rows, wanted.parity.size());
  for (unsigned module = 0; module < wanted.modules.size(); ++module) {
    std::uint8_t& node = wanted.modules[module];
    if (nodes.contains(node)) continue;
    node = loads.give_to_lightest(module, takers, places == 0 ? run.shape.modules : places);
  }
  if (fewest_rows == 0) return {.modules = std::move(wanted.modules)};

  const unsigned rows = std::max(places, loads.most());
  wanted.parity.resize(rows, StorageSet::kCapacity);
  std::vector<unsigned> displaced;
  for (unsigned row = 0; row < rows; ++row) {
    const unsigned node = wanted.parity[row];
    if (nodes.contains(node) && loads.of_group(node) < rows) {
      loads.give(node);
    } else {
      displaced.push_back(row);
    }
  }
  for (const unsigned row : displaced) {
    wanted.parity[row] = loads.give_to_lightest(raw(train), takers, rows);
  }
  check(loads.most() <= rows, "no group has more pieces than there is parity");
  return wanted;
}

Layout landed_layout(const RunSettings& run, const Verdict& verdict) {
  if (verdict.layout.modules.size() == run.shape.modules) return verdict.layout;
  return lay_out(run, StorageSet::first(run.storage), verdict.train);
}

Layout layout_in(const Run& run, const Placement& placement, const Verdict& verdict) {
  const RunSettings rule = rule_of(run, placement);
  if (placement.homes.empty()) return lay_out(rule, placement.nodes, verdict.train);
  Layout layout = landed_layout(run.settings, verdict);
  const std::uint64_t row = run.trains_before(verdict.train) % run.settings.trains_per_file;
  for (unsigned module = 0; module < placement.homes.size(); ++module) {
    const std::vector<Segment>& segments = placement.homes[module];
    layout.modules[module] =
        std::prev(std::ranges::upper_bound(segments, row, {}, &Segment::first))->node;
  }
  return fit_to(rule, std::move(layout), placement.nodes, placement.takers, verdict.train);
}

StorageSet constants_holders(const RunSettings& run, StorageSet nodes, unsigned module) {
  const unsigned home = lay_out(run, nodes, TrainId{}).modules[module];
  const std::vector<unsigned> members =
      (is_one_machine(run, nodes) ? nodes : nodes - machine_of(run, home)).members();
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

StorageSet holders_of(const Copies& copies) {
  StorageSet holders;
  for (const StorageSet nodes : copies | std::views::values) holders = holders | nodes;
  return holders;
}

bool survives_any_node(ModuleSet present, const Copies& copies) {
  return survives_any_group({}, present, copies);
}

bool survives_any_group(const RunSettings& run, ModuleSet present, const Copies& copies) {
  return can_rebuild(present, copies) &&
         std::ranges::all_of(failure_groups(run, holders_of(copies)),
                             [&](StorageSet group) { return can_rebuild(present, copies, group); });
}

}  // namespace trainline::v4
