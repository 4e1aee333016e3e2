#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "control/runs/orphans.h"

namespace trainline {

// What a control node has heard from the programs that hand in sources' arrays
// (supplier/supplier.h). It finds the trains of a track that none of them will bring any more.
class Suppliers {
 public:
  Suppliers(Host& host, const HallView& view) : host_(host), view_(view), deaf_at_(host.now()) {}

  void note(NodeId client, const Report& report);
  // Called for each sweep. While this node may be cut off, the time counts as nobody's silence.
  void listen(bool may_be_cut_off);
  // Whether this is the first sound control node that has run for long enough to know the programs.
  // It stands in for a coordinator that has not, and that may keep restarting.
  [[nodiscard]] bool knows_them_best() const;
  // Oldest first.
  [[nodiscard]] std::vector<Orphan> find_orphans(const Catalog& catalog, const Run& track) const;
  void add_warnings(const Catalog& catalog, std::vector<std::string>& warnings) const;

 private:
  struct Supplier {
    Report report;
    Instant heard;
    Duration listened{};  // By then.
    bool has_left = false;
  };

  [[nodiscard]] std::vector<const Supplier*> of(const Run& track) const;

  Host& host_;
  const HallView& view_;
  Instant deaf_at_;
  Instant looked_ = deaf_at_;
  WallTime looked_by_hall_{};  // The same moment. The first gap thus begins before any train.
  Duration listened_{};        // All the time in which any program could have been heard.
  // When each gap in that time began, by `listened_`. Programs that started in one may be unknown.
  std::map<Duration, WallTime> gaps_;
  std::map<NodeId, Supplier> suppliers_;
  std::deque<Supplier> departed_;  // Oldest first.
};

}  // namespace trainline
