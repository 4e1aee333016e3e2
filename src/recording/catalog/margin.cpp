#include "catalog/margin.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <vector>

#include "catalog/ledger_copies.h"

namespace trainline {
namespace {

Margin by_kind(const auto& losses) {
  return {{losses(Domain::node), losses(Domain::machine), losses(Domain::rack)}};
}

// Domains that share a group become one, since any node of a group may have all of its pieces.
std::vector<StorageSet> joined(std::vector<StorageSet> domains,
                               const std::vector<StorageSet>& groups) {
  for (const StorageSet group : groups) {
    StorageSet whole;
    std::erase_if(domains, [&](StorageSet domain) {
      if ((domain & group).empty()) return false;
      whole = whole | domain;
      return true;
    });
    domains.push_back(whole);
  }
  return domains;
}

// Each group counts as one piece, and as many can be spared as the layouts were made to lose.
Margin margin_by_goal(const Protection& now, const Protection& then, Tolerance met,
                      StorageSet nodes, StorageSet absent) {
  std::vector<StorageSet> groups = then.domains(met.of, nodes);
  const unsigned needed = std::max<unsigned>(groups.size() - met.any, 1);
  std::erase_if(groups, [absent](StorageSet group) { return !(group & absent).empty(); });
  return by_kind([&](Domain kind) {
    const Protection coarse{.machines = joined(now.domains(kind, nodes), groups)};
    return coarse.losses_survived(Domain::machine, groups, needed);
  });
}

// Until a move has settled, only the former arrangement is known to be whole.
Margin margin_of_range(const Protection& now, const Run& run, std::uint32_t index,
                       StorageSet absent) {
  const Placement& placement = *run.placement(index);
  const Arrangement* former =
      placement.is_moving() && placement.former ? &*placement.former : nullptr;
  const StorageSet nodes = former != nullptr ? former->nodes : placement.nodes;
  RunSettings rule = rule_of(run, placement);
  if (former != nullptr) rule.protection = former->protection.value_or(run.settings.protection);

  Margin margin = Margin::of_copies(
      now, ledger_holders(run.id, rule.protection, nodes, placement.ledger_copies) - absent);
  if (index == RangeKey::kConstants) {
    for (unsigned module = 0; module < rule.shape.modules; ++module) {
      margin.include(Margin::of_copies(now, constants_holders(rule, nodes, module) - absent));
    }
  } else if (!placement.is_freed()) {
    if (!rule.redundancy) rule.protection.aim = rule.protection.floor = {};
    // A train can have only so much parity.
    if (!rule.protection.further_aims.empty() &&
        lay_out(rule, nodes, {}).parity.size() == kMostParityRows) {
      rule.protection.further_aims.clear();
    }
    margin.include(Margin::of_layouts(now, rule.protection, nodes, absent));
  }
  if (placement.is_moving() && former == nullptr) margin.include({{0, 0, 0}});
  if (!placement.loss().is_nothing()) margin.include({{-1, -1, -1}});
  return margin;
}

bool lie_alike(const Placement& one, const Placement& other) {
  return one.loss().is_nothing() && one.settled() && other.settled() && one.nodes == other.nodes &&
         one.is_freed() == other.is_freed() && one.protection == other.protection &&
         one.ledger_copies == other.ledger_copies;
}

}  // namespace

Margin Margin::of(const Protection& protection, std::span<const StorageSet> pieces,
                  unsigned needed) {
  return by_kind([&](Domain kind) { return protection.losses_survived(kind, pieces, needed); });
}

Margin Margin::of_copies(const Protection& protection, StorageSet holders) {
  return of(protection, {&holders, 1}, 1);
}

Margin Margin::of_train(const Protection& protection, ModuleSet present, const Copies& copies) {
  return by_kind([&](Domain kind) { return losses_survived(protection, kind, present, copies); });
}

Margin Margin::of_layouts(const Protection& now, const Protection& then, StorageSet nodes,
                          StorageSet absent) {
  Margin best{{-1, -1, -1}};
  for (const Tolerance met : then.goals_on(nodes)) {
    const Margin by_this = margin_by_goal(now, then, met, nodes, absent);
    best = by_kind([&](Domain kind) { return std::max(best[kind], by_this[kind]); });
  }
  return best;
}

Tolerance Margin::towards(Tolerance aim) const {
  for (const Domain kind : {Domain::rack, Domain::machine, Domain::node}) {
    const int most = std::min<int>(aim.any, (*this)[kind]);
    if (kind <= aim.of && most > 0) return {static_cast<std::uint8_t>(most), kind};
  }
  return {};
}

void Margin::include(const Margin& other) {
  std::ranges::transform(losses, other.losses, losses.begin(),
                         [](int a, int b) { return std::min(a, b); });
}

std::string fewest_domains_text(Tolerance tolerance) {
  const unsigned count = tolerance.any + 1U;
  return tolerance.of == Domain::node ? std::to_string(count)
                                      : fmt::format("{} {}s", count, domain_name(tolerance.of));
}

bool meets_floor(const Catalog& catalog, const Run& run, const Verdict& verdict) {
  if (!verdict.saved() || !run.settings.redundancy || catalog.roster().revision == 0) return true;
  const Protection protection = catalog.protection_of(run.settings);
  return losses_survived(protection, protection.floor.of, verdict.present(), verdict.layout) >=
         protection.floor.any;
}

Margin margin_of_constants(const Catalog& catalog, const Run& dark, StorageSet absent) {
  return margin_of_range(catalog.protection_of(dark.settings), dark, RangeKey::kConstants, absent);
}

Margin margin_of(const Catalog& catalog, const Run& run, StorageSet absent) {
  const Protection now = catalog.protection_of(run.settings);
  Margin margin;
  const Placement* last = nullptr;
  for (const auto& [index, placement] : run.placements) {
    const bool is_known =
        last != nullptr && index != RangeKey::kConstants && lie_alike(placement, *last);
    if (!placement.sealed || is_known) continue;
    margin.include(margin_of_range(now, run, index, absent));
    last = &placement;
  }
  // Until its range is sealed, a train lies as it was saved.
  for (const Verdict& verdict : run.verdicts | std::views::values) {
    const Placement* placement = run.placement(run.range_of(verdict.train).index);
    if (!verdict.saved() || (placement != nullptr && placement->sealed)) continue;
    margin.include(by_kind([&](Domain kind) {
      return losses_survived(now, kind, verdict.present(), verdict.layout, absent);
    }));
  }
  const Run* dark = catalog.find(run.settings.dark_run);
  if (!run.deleted && run.settings.needs_constants() && dark != nullptr && dark->has_constants()) {
    margin.include(margin_of_constants(catalog, *dark, absent));
  }
  return margin;
}

}  // namespace trainline
