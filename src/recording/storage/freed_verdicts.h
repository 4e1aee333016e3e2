#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/proposer.h"
#include "storage/shelf.h"

namespace trainline {

// A merge can leave trains open that the other catalog had saved and freed. No piece of them is
// left to be found, so this proposes their verdicts from the ledger that the node still has.
class FreedVerdicts {
 public:
  FreedVerdicts(Host& host, CatalogMirror& mirror, Shelf& shelf)
      : host_(host), catalog_(mirror.catalog()), shelf_(shelf), proposer_(host, mirror) {}

  // Call when the catalog may have opened trains.
  void review();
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
