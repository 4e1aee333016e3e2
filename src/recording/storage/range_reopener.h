#pragma once

#include <optional>
#include <string>

#include "protocol/catalog_mirror.h"
#include "protocol/range_reader.h"

namespace trainline {

// Gives the catalog back the ledger of a range, after a merge has shown that it may lack saved
// trains (catalog/reopening.h).
class RangeReopener {
 public:
  RangeReopener(Host& host, CatalogMirror& mirror, RangeReader& reader)
      : host_(host), mirror_(mirror), catalog_(mirror.catalog()), reader_(reader) {}

  void on_tick();
  // The catalog has been replaced, or has got a ledger.
  void look_now() {
    if (look_at_) look_at_ = Instant{};
  }

 private:
  void send_next_part(RangeKey range, const Piece& ledger);

  Host& host_;
  CatalogMirror& mirror_;
  const Catalog& catalog_;
  RangeReader& reader_;
  unsigned tries_ = 0;
  std::optional<Instant> look_at_ = Instant{};  // None while it reads.
};

}  // namespace trainline
