#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "catalog/catalog.h"
#include "protocol/node.h"
#include "storage/shelf.h"

namespace trainline {

// Until a range settles, its trains rely on where they lay before: on their verdicts' layouts, or
// on the former arrangement. No pass refills those. So a node that may have lost pieces there
// counts as lacking them until the range has settled, or until it has seen them all.
class UnsettledShares {
 public:
  UnsettledShares(Host& host, const Catalog& catalog, Shelf& shelf)
      : host_(host), catalog_(catalog), shelf_(shelf) {}

  // Its disks or the catalog may have changed.
  void check_everything();
  // The range was placed anew before this node had found its share whole.
  void doubt(RangeKey range);
  void on_settled(RangeKey range) { doubted_.erase(range); }

  [[nodiscard]] bool has_doubts() const { return !doubted_.empty(); }
  [[nodiscard]] bool may_lack_part_of(const Run& run, bool doubts_all) const;

 private:
  // By range, the pieces that verdicts put on this node. A moving range has no list.
  using Shares = std::map<RangeKey, std::vector<PieceKey>>;

  [[nodiscard]] bool is_moving_from_here(const Placement& placement) const;
  [[nodiscard]] Shares shares_of(const Run& run) const;
  void look_for(RangeKey range, std::vector<PieceKey> pieces);

  Host& host_;
  const Catalog& catalog_;
  Shelf& shelf_;
  std::set<RangeKey> doubted_;
  std::uint64_t checks_ = 0;  // Only a listing of the latest counts.
};

}  // namespace trainline
