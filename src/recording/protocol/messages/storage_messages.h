#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "catalog/verdict.h"

namespace trainline {

// ---- What storage nodes hold, and repair

// To every builder, when this changes and when a link comes up. While a storage node is full, it
// refuses the pieces of new trains.
struct StorageFull {
  bool full = true;
};

struct HoldingsRequest {
  std::uint64_t token = 0;
  RangeKey range;
  bool audit = false;  // Read and check every byte first.
  bool more = false;   // Asks for the next page of the reply with this token.
};

struct HoldingsReply {
  static constexpr std::size_t kMostPieces = 16384;  // Under 1 MB.
  std::uint64_t token = 0;
  std::vector<PieceInfo> pieces;
  std::vector<std::string> problems;  // Each names a file.
  bool pending = false;               // The node is still looking, and will reply again.
  bool more = false;                  // There is another page, to be asked for.
  bool failed = false;                // It could not look, so it may have more than it says.
  bool lacks_a_disk = false;          // It has looked, but one of its disks is out of use.
};

// Between storage nodes. It is answered like a HoldingsRequest, with the rebuilt pieces, which can
// then be requested once. They are in memory only.
struct RebuildRequest {
  std::uint64_t token = 0;
  RangeKey range;
  Verdict verdict;
  std::vector<Part> wanted;
  std::vector<Holding> sources;
};

}  // namespace trainline
