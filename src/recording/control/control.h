#pragma once

#include <deque>

#include "control/delays/delay_watch.h"
#include "control/delays/phase_histograms.h"
#include "control/exports/export_desk.h"
#include "control/hall_views.h"
#include "control/log/catalog_check.h"
#include "control/log/catalog_keeper.h"
#include "control/log/copy_desk.h"
#include "control/placement/absent_storage.h"
#include "control/placement/placer.h"
#include "control/placement/room_watch.h"
#include "control/roster_desk.h"
#include "control/runs/run_desk.h"
#include "control/runs/stored_constants.h"
#include "control/runs/sweeper.h"
#include "control/spare_desk.h"
#include "control/streams/stream_dealer.h"
#include "control/table/table_planner.h"
#include "protocol/vitals_meter.h"

namespace trainline {

// The node that keeps the catalog. Every control node appends other nodes' proposals to the log,
// passes the catalog on, and answers clients.
//
// The first one that is in good health is also the coordinator, which decides for the whole hall:
//
//   TablePlanner   where builders send pieces
//   Placer         which storage nodes keep each range
//   Sweeper        the verdict on a train that nobody holds any more
//   RoomWatch      when a run must end for lack of room
//   ConstantsWatch when a run must end because its constants are lost
//   SpareDesk      when a spare stands in for a front-end
//   DelayWatch     why trains are late
//   ExportDesk     what is exported and freed
//
// Two coordinators at once do no harm. Their decisions are conditional commands, and the catalog
// takes only the first. See docs/architecture/catalog.md.
class Control : public Node {
 public:
  Control(Host& host, const Config& config, ReplicatedLog& log, CatalogFile& file,
          ReadingSource* devices = nullptr);

  void on_message(NodeId from, const Message& message, const Bytes& payload) override;
  void on_link(NodeId peer, bool up) override;
  Duration on_tick() override;
  // A new node is not waited for: it can hold nothing until it has reported.
  void on_roster() override { views_.follow_roster(host_.now() - HallView::kGrace); }
  // Only for the others to know. It is the log's member that drains.
  void set_duty(Duty duty) { duty_ = duty; }
  void describe(nlohmann::json& status) override;
  [[nodiscard]] const Catalog& catalog() const { return keeper_.catalog(); }
  [[nodiscard]] bool serves_catalog() const { return keeper_.writable(); }

 private:
  void follow_beam();
  [[nodiscard]] bool comes_too_late(const Command& command) const;
  void count(const Command& command);
  void warn_of_silent_frontends(std::vector<std::string>& warnings) const;
  void send_report();
  [[nodiscard]] bool is_busy() const;
  void hurry_if_busy();
  void answer(NodeId node, const Report& report);
  [[nodiscard]] bool is_coordinator() const;
  [[nodiscard]] bool is_in_service(NodeId node) const;

  Host& host_;
  const Config& config_;
  HallViews views_;
  const HallView& view_ = views_.main();
  StorageHealth health_;
  CatalogKeeper keeper_;
  CatalogCheck check_;
  CopyDesk copies_{host_, config_, view_, keeper_.catalog()};
  RosterDesk roster_{host_, config_, view_, keeper_};
  SpareDesk spares_{host_, config_, view_, keeper_};
  RunDesk desk_;
  ReadingsWriter readings_;
  AbsentStorage absent_{host_, config_, view_};
  Placer placer_;
  TablePlanner planner_;
  std::deque<Sweeper> sweepers_;  // By detector. The first is also for programs' tracks.
  RoomWatch room_;
  ConstantsWatch constants_{host_, config_, view_, keeper_};
  StreamDealer streams_;
  ExportDesk exports_;
  DelayWatch delays_{host_, config_, view_, keeper_};
  PhaseHistograms histograms_;
  VitalsMeter vitals_{host_};
  Duty duty_ = Duty::serving;
  bool coordinates_ = false;                          // As of the last tick.
  std::vector<std::optional<Anchor>> newest_trains_;  // Likewise, by detector.
  Instant born_;
  Instant reported_{};
  Instant beam_followed_{};
  WallTime counting_since_;
  Tally counted_;  // Only rises, unlike the sum over runs, which can be deleted.
};

}  // namespace trainline
