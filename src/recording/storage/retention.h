#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "storage/shelf.h"

namespace trainline {

// What a storage node may remove, and what it must keep although the catalog has no use for it.
// A catalog may have forgotten that a train was saved. So its silence about a piece, an early end
// of its run, or a verdict of "lost" is never a reason to remove the piece.

// An operator has ordered it deleted.
bool is_deleted(const Catalog& catalog, RangeKey range);
// Its run ends before it, so it will not be placed.
bool is_past_the_end(const Catalog& catalog, RangeKey range);

// Every train that the piece can have is decided. Its key does not say where its block ends.
bool is_surely_closed(const Catalog& catalog, const PieceKey& key);

enum class Fate : std::uint8_t {
  listed,      // The ledger or the catalog names it. It goes under keep promises, or if freed.
  superseded,  // An attempt that nobody can have been told is saved, of trains that are all
               // complete.
  unlisted,    // It stays until its run is deleted.
};
// `ledger` is that of the piece's range, or empty if there is none.
Fate fate_of(const Run& run, const LedgerBlock& ledger, const PieceInfo& piece);

// The unlisted pieces that one node has of one range.
struct Unlisted {
  std::map<FileKey, std::vector<PieceKey>> pieces;
  std::uint64_t trains = 0;
  std::uint64_t bytes = 0;
  bool is_all = false;  // The node has no other file or piece of the range.

  [[nodiscard]] std::vector<PieceKey> in(FileKey file) const;
};
Unlisted find_unlisted(const Run& run, const LedgerBlock& ledger, const ShelfListing& listing);

// Removes a file, apart from its unlisted pieces.
void remove_all_but(Shelf& shelf, FileKey file, const std::vector<PieceKey>& unlisted);

// What a node keeps of each run without the catalog's listing it, for `status`.
class UnlistedAccount {
 public:
  struct Total {
    std::uint64_t trains = 0;
    std::uint64_t bytes = 0;
  };

  void note(RangeKey range, const Unlisted& found, Instant now);
  void clear() { ranges_.clear(); }

  [[nodiscard]] std::map<RunId, Total> totals() const;
  // Whether the node has nothing of the range that another node could take over.
  [[nodiscard]] bool is_all_of(RangeKey range) const;
  // Of what was found lately in runs that an outage interrupted. Other runs' pieces are those of
  // trains that were under way when they were lost or the run was stopped.
  [[nodiscard]] std::vector<std::string> warnings(const Catalog& catalog, Instant now) const;

 private:
  struct Entry {
    Total total;
    bool is_all = false;
    Instant found;
  };
  std::map<RangeKey, Entry> ranges_;
};

}  // namespace trainline
