#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/exports/export_plan.h"
#include "control/placement/room_watch.h"

namespace trainline {

// A control node's dealings with the exporters. Every one knows their troubles. The coordinator
// also begins the archive's exports, gives out the jobs, and asks for room to be freed.
class ExportDesk {
 public:
  ExportDesk(Host& host, const Config& config, CatalogKeeper& keeper, const RoomWatch& room)
      : host_(host), config_(config), keeper_(keeper), room_(room), born_(host.now()) {}

  // True if the message was for the desk.
  bool on_message(NodeId from, const Message& message);
  void on_command(const Command& command);
  void on_tick(bool coordinates);

  // The archive works, and enough is being freed that the disks will not fill.
  [[nodiscard]] bool keeps_room() const { return keeps_room_; }
  // A catalog that was restored from a backup may not know it. Nothing while the exporters have yet
  // to say.
  [[nodiscard]] std::optional<RunId> newest_archived() const;
  // Adds to a status that has its list of warnings.
  void describe(nlohmann::json& status) const;

 private:
  struct Exporter {
    ExportPoll poll;
    Instant heard;
  };

  // A storage node has one exporter for the archive, and one for orders.
  struct Crew {
    std::map<unsigned, Exporter> exporters;  // By storage node, while they answer.
    std::optional<JobsByNode> plan;          // None once it is out of date.

    [[nodiscard]] std::set<ExportId> stuck() const;
  };

  // The archive that most exporters see, and their nodes.
  [[nodiscard]] std::pair<ArchiveId, StorageSet> seen_archive() const;
  // Where they see it. This node's configuration may be newer or older than theirs.
  [[nodiscard]] std::string seen_dir() const;
  [[nodiscard]] const Crew& crew_of(const Export& copy) const;
  [[nodiscard]] JobsByNode plan_for(const Crew& crew) const;
  void weigh_room(ArchiveId archive);
  // Empty if there is none.
  [[nodiscard]] std::string trouble_with(const Export& copy) const;
  [[nodiscard]] std::string archive_trouble() const;

  Host& host_;
  const Config& config_;
  CatalogKeeper& keeper_;
  const RoomWatch& room_;
  Instant born_;
  Crew for_archive_;
  Crew for_orders_;
  bool coordinates_ = false;
  Instant looked_{};
  Instant freed_{};
  std::vector<RangeKey> to_free_;
  bool keeps_room_ = false;
};

}  // namespace trainline
