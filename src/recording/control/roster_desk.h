#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "control/hall_view.h"
#include "control/log/catalog_keeper.h"

namespace trainline {

// Makes the catalog's roster follow the file that most control nodes have read, and tells it to
// every node and client that is linked. So one stale or half-edited file changes nothing, and a
// hall whose files were changed while it was down needs no command.
//
// A roster that those files have left behind is told to nobody: its addresses may lead nowhere.
class RosterDesk {
 public:
  RosterDesk(Host& host, const Config& config, const HallView& view, CatalogKeeper& keeper)
      : host_(host), config_(config), view_(view), keeper_(keeper), told_{{host.self(), {}}} {}

  void on_link(NodeId peer, bool up);
  void on_tick();

  // Whether the catalog's roster is the one in most files.
  [[nodiscard]] bool is_current() const { return news_.has_value(); }
  // The fingerprint of the roster in this node's file.
  [[nodiscard]] std::uint64_t in_file() const { return in_file_; }

 private:
  using Version = std::pair<std::uint64_t, std::uint64_t>;  // Catalog's identity, and revision.

  [[nodiscard]] bool is_read_by_most(const Roster& roster) const;
  void tell(NodeId peer, Version& told);

  Host& host_;
  const Config& config_;
  const HallView& view_;
  CatalogKeeper& keeper_;
  std::map<NodeId, Version> told_;  // By linked peer.
  std::optional<RosterNews> news_;  // Nothing while the roster is not known to be current.
  std::uint64_t in_file_ = 0;
  std::uint64_t seen_revision_ = 0;
  Instant look_at_{};
};

}  // namespace trainline
