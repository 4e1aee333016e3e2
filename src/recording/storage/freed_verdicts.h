#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/proposer.h"
#include "storage/shelf.h"

namespace trainline {

// A merge or an old catalog can leave trains open that were saved and freed. No piece of them is
// left to be found, so this proposes their verdicts from the ledger that the node still has.
class FreedVerdicts {
 public:
  FreedVerdicts(Host& host, CatalogMirror& mirror, Shelf& shelf)
      : host_(host), catalog_(mirror.catalog()), shelf_(shelf), proposer_(host, mirror) {}

  // Call when the catalog may have opened trains.
  void review();
  // Freeing goes on when no copy of the catalog can be written, so none may know of it. Takes the
  // last range that the disk has of each open run.
  void review_disk(const std::map<RunId, std::uint32_t>& last_ranges);
  void on_tick();
  // Adds the trains that the coordinator must not call lost yet.
  void report(std::vector<TrainSpan>& trains) const;

 private:
  [[nodiscard]] bool is_open(RangeKey range) const;
  void read(RangeKey range);
  [[nodiscard]] std::vector<Command> lacking(RunId id, const LedgerBlock& ledger) const;

  Host& host_;
  const Catalog& catalog_;
  Shelf& shelf_;
  Proposer proposer_;
  std::map<RangeKey, std::optional<LedgerBlock>> ledgers_;  // None until it has been read.
  bool is_reading_ = false;
};

}  // namespace trainline
