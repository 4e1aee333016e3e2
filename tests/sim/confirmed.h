#pragma once

#include <map>
#include <set>
#include <string>

#include "catalog/catalog.h"

namespace trainline::sim {

// What cannot be taken back: the changes that a client was told are safe, and the orders on which a
// storage node has removed data. Every catalog that is served must have them all.
class Confirmed {
 public:
  void on_told(Stamp change);
  void on_deleted(RunId run) { deleted_.insert(run); }
  void on_freed(RangeKey range) { freed_.insert(range); }

  // Names something that the catalog lacks, or else is empty.
  [[nodiscard]] std::string missing_from(const Catalog& catalog) const;

 private:
  std::map<std::uint64_t, std::uint64_t> told_;  // The last index of each writer.
  std::set<RunId> deleted_;
  std::set<RangeKey> freed_;
};

}  // namespace trainline::sim
