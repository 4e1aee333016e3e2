#pragma once

#include <cstdint>
#include <map>

#include "catalog/catalog.h"

namespace trainline {

// Estimates how much of this node's share of the open files is parked on other nodes. Those pieces
// come back before the files are sealed, so their room must not be promised to new trains.
class Arrears {
 public:
  explicit Arrears(unsigned node) : node_(node) {}

  void note_stored(const Catalog& catalog, const PieceKey& key);
  void update(const Catalog& catalog);
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }

 private:
  [[nodiscard]] double bytes_owed_to(const Run& run) const;

  unsigned node_;
  // The pieces of its own share that it has stored. After a restart it knows of none, and so keeps
  // too much room until the open files are sealed.
  std::map<RangeKey, unsigned> at_home_;
  std::uint64_t bytes_ = 0;
};

}  // namespace trainline
