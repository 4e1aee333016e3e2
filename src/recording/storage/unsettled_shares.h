#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "storage/open_refill.h"

namespace trainline {

// Until a range settles, its trains rely on where they lay before: on their verdicts' layouts, or
// on the former arrangement. So a node that may have lost pieces there counts as lacking them until
// the range has settled, or until it has seen them all. It refills a range that is still open.
class UnsettledShares {
 public:
  // `on_written` is told of a range that a refill may have given files.
  UnsettledShares(const RangeRepair::Context& context, std::function<void(RangeKey)> on_written)
      : context_(context), on_written_(std::move(on_written)) {}

  // As at the start, none of what it had is known to be there.
  void doubt_disks() { is_check_due_ = true; }
  // Call while the catalog is current.
  void advance();
  // Call instead while the folder may not be changed. What was being fetched is dropped.
  void wind_down();
  // It lacks some of what it had confirmed, which counts if the range moves before that is mended.
  void on_damage(RangeKey range) { unproved_.insert(range); }
  // A pass has found all that the range's placement gives this node.
  void on_whole(RangeKey range);

  [[nodiscard]] bool is_waiting() const { return !awaited_.empty() || !gaps_.empty(); }
  [[nodiscard]] bool may_lack_part_of(const Run& run) const;

 private:
  // Of an open range.
  struct Gap {
    std::vector<PieceKey> wanted;  // All that the node should have.
    std::shared_ptr<OpenRefill> refill;
    Instant look_at;
    Duration pause{};  // After the next attempt.
  };

  [[nodiscard]] bool is_moving_from_here(const Placement& placement) const;
  // What verdicts put on this node, in the ranges that are not sealed.
  [[nodiscard]] std::map<RangeKey, std::vector<PieceKey>> pieces_of(const Run& run) const;
  void doubt_everything();
  void look_for(RangeKey range, std::vector<PieceKey> pieces, Duration pause = {});
  void refill();

  const RangeRepair::Context& context_;
  Host& host_ = context_.host;
  const Catalog& catalog_ = context_.catalog;
  std::function<void(RangeKey)> on_written_;
  std::map<RangeKey, Gap> gaps_;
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
