#pragma once

#include <optional>

#include "catalog/keys.h"

namespace trainline {

// Constants that the processes on one host share, so that the host loads and maps them once.
// Calls may block, and come from one thread at a time.
class ConstantsCache {
 public:
  virtual ~ConstantsCache() = default;

  // A read-only mapping, checked against the digest.
  virtual std::optional<Bytes> find(const PieceKey& key, Digest digest) = 0;
  // False if another builder on this host has lately set out to fetch these.
  virtual bool volunteer(const PieceKey& key, Digest digest) = 0;
  // Also drops the cached constants of dark runs older than the one before this.
  virtual void put(const Piece& constants) = 0;
};

}  // namespace trainline
