#pragma once

#include <optional>

#include "protocol/constants/constants_loader.h"

namespace trainline {

// For a client that holds its constants in its own memory.
struct NoCache final : ConstantsCache {
  std::optional<Bytes> find(const PieceKey& /*key*/, Digest /*digest*/) override { return {}; }
  bool volunteer(const PieceKey& /*key*/, Digest /*digest*/) override { return true; }
  void put(const Piece& /*constants*/) override {}
};

}  // namespace trainline
