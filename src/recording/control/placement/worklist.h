#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <set>

#include "catalog/catalog.h"

// The ranges that the placer looks at. A hall has hundreds of thousands, and nearly all need
// nothing, so no tick may go through them all.
namespace trainline {

// The ranges that have yet to be placed, or to settle.
class UnsettledRanges {
 public:
  // True if a range may need a placement now that it did not before.
  bool on_command(const Catalog& catalog, const Command& command);
  // It searches the whole catalog only if that has changed by other means than those commands.
  const std::set<RangeKey>& in(const Catalog& catalog);

 private:
  bool note(const Catalog& catalog, RangeKey range);
  bool note(const Catalog& catalog, RunId id);

  std::set<RangeKey> ranges_;
  std::uint64_t identity_ = 0;
  std::optional<std::uint64_t> changes_;  // Of the catalog. None if some have been missed.
};

// Goes round all ranges, a few at a time.
class RangeCursor {
 public:
  using Visit = std::function<bool(RangeKey, const Placement&)>;

  // Stops after `most`, after a whole round, or once `visit` has returned false.
  void advance(const Catalog& catalog, std::size_t most, const Visit& visit);

 private:
  RangeKey last_;
};

}  // namespace trainline
