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
};

struct HoldingsReply {
  std::uint64_t token = 0;
  std::vector<PieceInfo> pieces;
  std::vector<std::string> problems;  // Each names a file.
  bool pending = false;               // The node is still looking, and will reply again.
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
