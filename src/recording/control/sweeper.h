#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/catalog_keeper.h"
#include "control/hall_view.h"
#include "protocol/surveyor.h"

namespace trainline {

// Makes sure that every train gets a verdict. Normally its builder proposes one. The coordinator
// decides here on the trains that no front-end and no builder holds any more.
//
// It first asks storage whether an attempt left enough pieces to save the train. Otherwise the
// train is lost, and this is the only place that says so. A train that an outage has left in doubt
// stays open until enough of storage has answered (storage_word.h), or an operator gives it up.
class Sweeper {
 public:
  Sweeper(Host& host, const Config& config, const HallView& view, CatalogKeeper& keeper)
      : host_(host), config_(config), view_(view), keeper_(keeper), surveyor_(host) {}

  bool on_message(NodeId from, const Message& message) {
    return surveyor_.on_message(from, message);
  }
  void on_link(NodeId peer, bool up) { surveyor_.on_link(peer, up); }
  void on_tick(bool is_coordinator);
  // Of the runs that wait for storage nodes.
  [[nodiscard]] const std::vector<std::string>& warnings() const { return warnings_; }

 private:
  struct Orphan {
    TrainId train{};
    Reason reason{};
  };

  struct Salvaging {
    Instant until;
    std::size_t pieces = 0;
    Instant began{};
    unsigned modules = 0;  // The most that could be read.
  };

  void watch_storage();
  void prolong_salvage();
  [[nodiscard]] Reason why_missing(const Run& run, TrainId train, NodeId frontend) const;
  void explain_partial(const Run& run, Verdict& verdict) const;
  [[nodiscard]] bool is_cut_off() const;
  [[nodiscard]] Instant heard_enough_until() const;
  [[nodiscard]] std::vector<Orphan> find_orphans(const Run& run) const;
  [[nodiscard]] bool is_in_doubt(const Run& run, const Orphan& orphan) const;
  void set_aside_doubted(const Run& run, std::vector<Orphan>& orphans);
  void find_given_up(std::map<RangeKey, std::vector<Orphan>>& due);
  void close_interrupted(const Run& run, TrainId first_orphan);
  void decide(const Survey& survey, const std::vector<Orphan>& orphans);
  [[nodiscard]] std::optional<Command> decide(const Run& run, const Survey& survey,
                                              StorageSet heard, const Orphan& orphan);
  [[nodiscard]] bool awaits_any_of(StorageSet late, TrainKey train) const;
  bool salvage(const Run& run, const Survey& survey, const Verdict& verdict);
  [[nodiscard]] bool is_salvage_overdue(TrainKey train) const;

  Host& host_;
  const Config& config_;
  const HallView& view_;
  CatalogKeeper& keeper_;
  Surveyor surveyor_;
  std::map<TrainKey, Instant> orphaned_;  // Since when no report has held each.
  std::set<TrainKey> seen_;  // Those of them that waited for no node in the last sweep.
  std::set<RangeKey> surveying_;
  std::map<TrainKey, Salvaging> salvaging_;
  std::uint64_t last_restore_ = 0;  // As of the last sweep.
  Instant swept_{};
  Instant cut_off_at_{};         // The last sweep that found it so.
  bool is_storage_out_ = false;  // Too few nodes work to save a train.
  WallTime storage_out_at_{};    // When that was last so at two sweeps in a row.
  Instant searched_for_given_up_{};
  std::vector<std::string> warnings_;
};

}  // namespace trainline
