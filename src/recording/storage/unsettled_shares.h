#pragma once

#include <cstdint>
#include <map>
#include <optional>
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

  // As at the start, none of what it had is known to be there.
  void doubt_disks() { is_check_due_ = true; }
  // Call while the catalog is current.
  void advance();
  // A pass has found all that the range's placement gives this node.
  void on_whole(RangeKey range);

  [[nodiscard]] bool is_waiting() const { return !awaited_.empty(); }
  [[nodiscard]] bool may_lack_part_of(const Run& run) const;

 private:
  [[nodiscard]] bool is_moving_from_here(const Placement& placement) const;
  // What verdicts put on this node, in the ranges that are not sealed.
  [[nodiscard]] std::map<RangeKey, std::vector<PieceKey>> pieces_of(const Run& run) const;
  void doubt_everything();
  void look_for(RangeKey range, std::vector<PieceKey> pieces);

  Host& host_;
  const Catalog& catalog_;
  Shelf& shelf_;
  bool is_check_due_ = true;
  Instant checked_{};
  std::uint64_t checks_ = 0;  // Only a listing of the latest counts.
  // Verdicts that are yet to come can name pieces which it took before. So a run's pieces are
  // looked for only once its trains up to this one are decided.
  std::map<RunId, std::optional<TrainId>> awaited_;
  std::set<RangeKey> unlisted_;  // Not sealed, and not all of its pieces have been seen.
  std::set<RangeKey> unproved_;  // Placed, and not found whole while it was settled.
};

}  // namespace trainline
