#include "catalog/damage.h"

#include <algorithm>
#include <iterator>

namespace trainline {
namespace {

bool is_in_archive(const Run& run, std::uint32_t range) {
  return run.placement(range)->is_freed() ||
         std::ranges::any_of(run.exports, [range](const Export& it) {
           return it.archive != ArchiveId{} && it.range(range).listed;
         });
}

void add_spans(const Run& run, std::uint32_t range, const Loss& loss, Damage& damage) {
  const auto train_in = [&](std::uint32_t row) {
    return run.range_first(range) + row * run.step();
  };
  for (auto it = loss.from_row.begin(); it != loss.from_row.end(); ++it) {
    const auto& [row, modules] = *it;
    if (modules.empty() || std::next(it) == loss.from_row.end()) continue;
    const std::uint32_t end = std::next(it)->first;
    damage.trains += end - row;
    if (damage.spans.empty() || damage.spans.back().modules != modules ||
        damage.spans.back().last + run.step() != train_in(row)) {
      damage.spans.push_back({.first = train_in(row), .modules = modules});
    }
    damage.spans.back().last = train_in(end - 1);
  }
}

}  // namespace

Damage damage_of(const Run& run) {
  Damage damage;
  for (const auto& [range, placement] : run.placements) {
    Loss loss = placement.loss();
    if (!loss.from_row.empty() && is_in_archive(run, range)) loss.from_row.clear();
    if (loss.is_nothing()) continue;
    add_spans(run, range, loss, damage);
    if (loss.ledger) damage.ledgers.push_back(range);
    damage.constants = damage.constants | loss.constants;
    damage.unheard = damage.unheard | loss.unheard;
  }
  return damage;
}

ModuleSet destroyed_modules(const Run& run, TrainId train) {
  const std::uint32_t range = run.range_of(train).index;
  if (run.placement(range) == nullptr || is_in_archive(run, range)) return {};
  return run.placement(range)->loss().modules_at(row_of(run, train));
}

ModuleSet destroyed_constants(const Run& dark) {
  const Placement* placement = dark.placement(RangeKey::kConstants);
  return placement == nullptr ? ModuleSet{} : placement->loss().constants;
}

std::uint32_t row_of(const Run& run, TrainId train) {
  return run.trains_before(train) % run.settings.trains_per_file;
}

}  // namespace trainline
