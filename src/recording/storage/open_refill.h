#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "storage/range_repair.h"

namespace trainline {

// One attempt to get back pieces that a node has lost of a range which is still being recorded.
// They go where their verdicts say that they are. Once the range is placed, its pass does that.
class OpenRefill : public std::enable_shared_from_this<OpenRefill> {
 public:
  OpenRefill(const RangeRepair::Context& context, RangeKey range,
             const std::vector<PieceKey>& lacking);

  // Call often, and only while the folder may be changed: nothing else writes to it. True once it
  // has done what it can.
  bool advance();

 private:
  void gather(const PieceKey& attempt, const std::vector<Part>& parts);

  const RangeRepair::Context& context_;
  RangeKey range_;
  std::map<PieceKey, std::vector<Part>> errands_;  // The keys name no part.
  bool has_asked_ = false;
  std::shared_ptr<Survey> survey_;
  std::deque<Piece> obtained_;
  std::size_t under_way_ = 0;  // Trains that are being gathered.
  std::size_t storing_ = 0;
  std::uint64_t bytes_in_hand_ = 0;
};

// It is neither placed nor deleted, and this node is not leaving.
bool may_be_refilled(const RangeRepair::Context& context, RangeKey range);

}  // namespace trainline
