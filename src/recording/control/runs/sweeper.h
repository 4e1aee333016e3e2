#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "control/hall_view.h"
#include "control/log/catalog_keeper.h"
#include "control/runs/constants_gate.h"
#include "control/runs/orphans.h"
#include "control/runs/run_waits.h"
#include "control/runs/suppliers.h"
#include "protocol/survey/surveyor.h"

namespace trainline {

// Makes sure that every train gets a verdict. Normally its builder proposes one. The coordinator
// decides here on the trains that no front-end and no builder holds any more.
//
// It first asks storage whether an attempt left enough pieces to read the train. If none did, the
// train is lost. Three kinds of train stay open for as long as it takes, unless an operator gives
// them up: one that lacks only parity, one whose constants have too few copies (constants_gate.h),
// and one that an outage has left in doubt (storage_word.h).
class Sweeper {
 public:
  // It sweeps for the detector of `config` and `view`, and with the main one for programs too.
  Sweeper(Host& host, const Config& config, const HallView& view, const HallView& whole,
          CatalogKeeper& keeper)
      : host_(host),
        config_(config),
        view_(view),
        whole_(whole),
        keeper_(keeper),
        surveyor_(host) {}

  bool on_message(NodeId from, const Message& message) {
    return surveyor_.on_message(from, message);
  }
  void on_link(NodeId peer, bool up) { surveyor_.on_link(peer, up); }
  void on_client_report(NodeId from, const Report& report) { suppliers_.note(from, report); }
  void on_storage_report(unsigned node, const Report& report) { gate_.on_report(node, report); }
  void on_tick(bool is_coordinator);
  // Every verdict passes this on its way to the log.
  void screen(std::vector<Command>& commands) { gate_.screen(commands); }
  // Of the runs that wait for storage nodes.
  [[nodiscard]] const RunWaits& waits() const { return waits_; }
  [[nodiscard]] const std::vector<std::string>& warnings() const { return warnings_; }

 private:
  struct Salvaging {
    Instant until;  // After this, the floor will do in place of the aim.
    std::size_t pieces = 0;
    Instant began{};
    unsigned modules = 0;  // The most that could be read.
    // Time that it has earned by getting further, or by waiting behind trains that did.
    Instant busy_until{};
    // The full nodes that it waits for. Room on them gets it further, and other pieces do not.
    StorageSet without_room;
    Instant read_at{};  // When a survey last showed that many modules.
  };

  void note_progress(const Run& run, const Survey& survey, TrainId train);
  [[nodiscard]] bool sweeps(const Run& run) const;
  void prolong_salvage();
  void note_waits();
  [[nodiscard]] std::optional<std::string> wait_for_storage(const Run& run) const;
  [[nodiscard]] bool can_do_without_slow_disks(const Survey& survey) const;
  [[nodiscard]] bool is_cut_off() const;
  [[nodiscard]] Instant heard_enough_until() const;
  [[nodiscard]] bool is_in_doubt(const Run& run, const Orphan& orphan) const;
  void set_aside_doubted(const Run& run, std::vector<Orphan>& orphans);
  [[nodiscard]] std::optional<TrainId> earlier_end(const Run& run,
                                                   const std::vector<Orphan>& orphans) const;
  void decide(const Survey& survey, const std::vector<Orphan>& orphans);
  // How many of them, from the first on, share their fate.
  [[nodiscard]] std::size_t count_alike(const Run& run, const Survey& survey,
                                        std::span<const Orphan> orphans) const;
  // The attempt to adopt, or the train's loss without what the front-ends say of it.
  [[nodiscard]] std::optional<Verdict> decide(const Run& run, const Survey& survey,
                                              StorageSet heard, const Orphan& orphan);
  void lose(const Run& run, const Verdict& loss, std::span<const Orphan> alike,
            const ReportEdges& edges, std::vector<Verdict>& verdicts) const;
  [[nodiscard]] bool may_adopt(const Run& run, const Verdict& verdict, TrainId orphan,
                               const std::set<TrainId>& settled) const;
  [[nodiscard]] bool awaits_any_of(StorageSet late, TrainKey train) const;
  void salvage(const Run& run, const Survey& survey, TrainId orphan, const Verdict& verdict);
  [[nodiscard]] bool is_salvage_overdue(TrainKey train) const;

  Host& host_;
  const Config& config_;
  const HallView& view_;
  const HallView& whole_;
  CatalogKeeper& keeper_;
  Surveyor surveyor_;
  Orphans orphans_{config_, view_};
  Suppliers suppliers_{host_, view_};
  ConstantsGate gate_{host_, config_, keeper_.catalog(), view_};
  std::map<TrainKey, Instant> orphaned_;  // Since when no report has held each.
  std::set<TrainKey> seen_;  // Those of them that waited for no node in the last sweep.
  std::set<RangeKey> surveying_;
  std::map<TrainKey, Salvaging> salvaging_;
  // Of the salvages that have got further since the last sweep, when the first began.
  std::optional<Instant> oldest_advanced_;
  Epoch epoch_{};  // As of the last sweep.
  Instant swept_{};
  Instant cut_off_at_{};  // The last sweep that found it so.
  // The last sweep that found enough storage nodes with room, or could not tell.
  Instant could_store_at_ = host_.now();
  RunWaits waits_;
  std::vector<std::string> warnings_;
};

}  // namespace trainline
