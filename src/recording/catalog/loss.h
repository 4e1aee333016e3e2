#pragma once

#include <cstdint>
#include <map>

#include "base/ids.h"

namespace trainline {

// What storage has saved of a range, and can now neither find nor rebuild. Unlike a verdict, it is
// taken back if the pieces turn up. See storage/loss_watch.h for how it comes to be recorded.
struct Loss {
  // The modules that are gone from this row of the range on, until the next entry. The last entry
  // has none, and no two neighbours are equal.
  std::map<std::uint32_t, ModuleSet> from_row;
  ModuleSet constants;
  bool ledger = false;
  StorageSet unheard;  // These could not be read, and may still have it.

  [[nodiscard]] bool is_nothing() const { return from_row.empty() && constants.empty() && !ledger; }
  [[nodiscard]] ModuleSet modules_at(std::uint32_t row) const;
  // It disregards `unheard`.
  [[nodiscard]] bool includes(const Loss& other) const;

  // `row` must come after all that it has.
  void append(std::uint32_t row, ModuleSet modules);
  void add(const Loss& other);

  bool operator==(const Loss&) const = default;
};

}  // namespace trainline
