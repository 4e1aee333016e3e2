#pragma once

#include <cstdint>
#include <vector>

#include "catalog/run.h"

namespace trainline {

// What the catalog calls lost of a run (loss.h), apart from frames that the archive has.
struct Damage {
  struct Span {
    TrainId first{};
    TrainId last{};
    ModuleSet modules;
    bool operator==(const Span&) const = default;
  };
  std::vector<Span> spans;             // Of consecutive trains, in order.
  std::uint64_t trains = 0;            // In those.
  std::vector<std::uint32_t> ledgers;  // The ranges that have lost theirs.
  ModuleSet constants;                 // Of a dark run.
  StorageSet unheard;                  // They may still have some of it.

  [[nodiscard]] bool exists() const {
    return trains != 0 || !ledgers.empty() || !constants.empty();
  }
};

Damage damage_of(const Run& run);
ModuleSet destroyed_modules(const Run& run, TrainId train);
ModuleSet destroyed_constants(const Run& dark);

// The train's place in its range.
std::uint32_t row_of(const Run& run, TrainId train);

}  // namespace trainline
