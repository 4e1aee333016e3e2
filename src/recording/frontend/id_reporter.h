#pragma once

#include <optional>

#include "config/config.h"
#include "protocol/catalog_mirror.h"

namespace trainline {

// Gets rulings on a module's train IDs (id_judge.h). A few builders hear all that the control nodes
// do, and their word counts while those give none.
class IdReporter {
 public:
  IdReporter(Host& host, const Config& config, CatalogMirror& mirror)
      : host_(host), config_(config), mirror_(mirror) {}

  // Returns the time until it is next needed.
  Duration on_tick(const std::optional<IdStretch>& ids);
  // Nothing unless the message has one that counts.
  std::optional<IdRuling> ruling_in(NodeId from, const Message& message);

 private:
  Host& host_;
  const Config& config_;
  CatalogMirror& mirror_;
  IdStretch::Standing reported_ = IdStretch::Standing::unchecked;
  Instant reported_at_{};
  Instant control_ruled_at_{};
};

}  // namespace trainline
