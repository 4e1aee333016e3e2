#pragma once

#include <optional>
#include <string>

#include "protocol/proposer.h"
#include "protocol/range_reader.h"

namespace trainline {

// Gives the catalog back the ledger of a run's last range, after a merge has shown that the run has
// saved trains beyond its end (Run::range_to_reopen).
class RangeReopener {
 public:
  RangeReopener(Host& host, CatalogMirror& mirror, RangeReader& reader)
      : host_(host), catalog_(mirror.catalog()), reader_(reader), proposer_(host, mirror) {}

  void on_tick();

 private:
  void send_next_part(RangeKey range, const Piece& ledger);

  Host& host_;
  const Catalog& catalog_;
  RangeReader& reader_;
  Proposer proposer_;
  std::optional<Instant> look_at_ = Instant{};  // None while it reads.
};

}  // namespace trainline
