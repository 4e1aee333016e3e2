#pragma once

#include <array>
#include <span>
#include <string>

#include "catalog/catalog.h"
#include "catalog/layout.h"

namespace trainline {

// What Protection::losses_survived says of some data, for each kind of failure domain.
struct Margin {
  std::array<int, 3> losses{Tolerance::kMost, Tolerance::kMost, Tolerance::kMost};

  static Margin of(const Protection& protection, std::span<const StorageSet> pieces,
                   unsigned needed);
  // Of a ledger or constants, which are kept as whole copies.
  static Margin of_copies(const Protection& protection, StorageSet holders);
  static Margin of_train(const Protection& protection, ModuleSet present, const Copies& copies);
  // The least of any train that is laid out on `nodes` by the rule `then`, once `absent` are lost.
  static Margin of_layouts(const Protection& now, const Protection& then, StorageSet nodes,
                           StorageSet absent);

  [[nodiscard]] int operator[](Domain kind) const { return losses.at(raw(kind)); }
  [[nodiscard]] bool meets(Tolerance tolerance) const {
    return (*this)[tolerance.of] >= tolerance.any;
  }
  // The nearest to this aim that it meets.
  [[nodiscard]] Tolerance towards(Tolerance aim) const;
  // Makes it that of both together.
  void include(const Margin& other);
};

// What it takes to meet it: "2", which are nodes, or "3 machines".
std::string fewest_domains_text(Tolerance tolerance);

// Whether the catalog may take this verdict. It needs a roster to tell what fails together.
bool meets_floor(const Catalog& catalog, const Run& run, const Verdict& verdict);

// The dark run must have them.
Margin margin_of_constants(const Catalog& catalog, const Run& dark, StorageSet absent);
// Of the run's saved trains, ledgers and constants, going by where the catalog puts them.
Margin margin_of(const Catalog& catalog, const Run& run, StorageSet absent);

}  // namespace trainline
