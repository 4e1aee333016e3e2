#pragma once

#include <map>
#include <optional>
#include <vector>

#include "control/hall_view.h"
#include "control/log/quorum.h"

namespace trainline {

// How the storage nodes stand towards one catalog.
struct Attendance {
  Quorum quorum;
  StorageSet present;   // Voters that know what their node has confirmed.
  StorageSet silent;    // Voters that have not reported.
  StorageSet foreign;   // Voters with another hall's folder.
  StorageSet served;    // Those present that some control node is serving.
  StorageSet promised;  // Those present that have promised the epoch in question.

  [[nodiscard]] StorageSet missing() const { return quorum.voters - present; }
};

// What the nodes that have reported since some moment say of the catalog.
class Witnesses {
 public:
  Witnesses(const Config& config, const HallView& view, Instant since, NodeId self,
            const CatalogPosition& own);

  // HallId{} for a new hall.
  [[nodiscard]] HallId rightful_hall(const Catalog& log) const;
  // Those that know something of this hall which the catalog lacks, the furthest first.
  [[nodiscard]] std::vector<NodeId> ahead_of(const Catalog& catalog, HallId hall) const;
  [[nodiscard]] const CatalogPosition& position_of(NodeId node) const { return all_.at(node); }
  [[nodiscard]] Watermark furthest_on_storage(HallId hall) const;
  // The latest that any has seen or promised.
  [[nodiscard]] Epoch latest_epoch(HallId hall) const;
  [[nodiscard]] Attendance attendance(const Catalog& catalog, HallId hall, Epoch epoch) const;
  // Disks that release 0.1.0 last wrote have no copy, only a mark of how far the catalog had got.
  [[nodiscard]] std::vector<Stamp> marks_ahead_of(const Catalog& catalog) const;
  // A run must not get the number of a folder that is on a disk already, whoever's it is.
  [[nodiscard]] RunId highest_folder(HallId hall) const;

 private:
  [[nodiscard]] const StorageReport& report_of(NodeId node) const {
    return view_.peer(node).report.storage;
  }

  const Config& config_;
  const HallView& view_;
  std::map<NodeId, CatalogPosition> all_;
};

}  // namespace trainline
