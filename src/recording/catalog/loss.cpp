#include "catalog/loss.h"

#include <iterator>
#include <utility>

namespace trainline {

ModuleSet Loss::modules_at(std::uint32_t row) const {
  const auto later = from_row.upper_bound(row);
  return later == from_row.begin() ? ModuleSet{} : std::prev(later)->second;
}

bool Loss::includes(const Loss& other) const {
  Loss both = *this;
  both.add(other);
  both.unheard = unheard;
  return both == *this;
}

void Loss::append(std::uint32_t row, ModuleSet modules) {
  if (modules.empty()) return;
  from_row.erase(row);
  if (modules_at(row) != modules) from_row[row] = modules;
  from_row[row + 1] = {};
}

void Loss::add(const Loss& other) {
  std::map<std::uint32_t, ModuleSet> rows = from_row;
  rows.insert(other.from_row.begin(), other.from_row.end());
  ModuleSet before;
  for (auto it = rows.begin(); it != rows.end();) {
    it->second = modules_at(it->first) | other.modules_at(it->first);
    it = std::exchange(before, it->second) == it->second ? rows.erase(it) : std::next(it);
  }
  from_row = std::move(rows);
  constants = constants | other.constants;
  ledger = ledger || other.ledger;
  unheard = unheard | other.unheard;
}

}  // namespace trainline
