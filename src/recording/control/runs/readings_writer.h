#pragma once

#include <map>
#include <string>
#include <vector>

#include "control/hall_view.h"
#include "control/log/catalog_keeper.h"
#include "control/runs/reading_source.h"

namespace trainline {

// Puts the recorded devices' values into the catalog, a few trains at a time. Every control node
// watches the devices, so a new coordinator carries on where the last one stopped. One that has
// only just started leaves the trains that it missed to a node that was there.
class ReadingsWriter {
 public:
  // Without a source, no devices are recorded.
  ReadingsWriter(Host& host, const HallView& view, CatalogKeeper& keeper, ReadingSource* source)
      : host_(host), view_(view), keeper_(keeper), source_(source) {}

  void on_tick(bool coordinates);
  // A range is waiting for its readings.
  [[nodiscard]] bool is_busy() const { return !holds_.empty(); }
  // Whether a decided range should not be placed yet. It waits for as long as its readings
  // keep coming.
  [[nodiscard]] bool holds_back(const Run& run, std::uint32_t range);
  void add_warnings(std::vector<std::string>& warnings) const;

 private:
  struct Hold {
    TrainId unread{};
    Instant since;  // When the run's readings got that far.
  };
  struct Proposal {
    TrainId first{};
    Instant at;
    Duration patience{};  // Beyond the usual, for its size.
  };

  [[nodiscard]] bool has_devices() const { return source_ != nullptr && source_->has_devices(); }
  [[nodiscard]] Duration age_of(NodeId control) const;
  [[nodiscard]] bool is_writer_of(WallTime trigger, bool coordinates);
  [[nodiscard]] bool waits_for_storage() const;
  void record(const Run& run, WallTime horizon, bool coordinates);

  Host& host_;
  const HallView& view_;
  CatalogKeeper& keeper_;
  ReadingSource* source_;
  std::map<RangeKey, Hold> holds_;
  std::map<RunId, Proposal> proposed_;
  Duration hall_ahead_{};  // Of this node's clock, when that was last known.
  Instant unwritable_at_{};
  Instant recorded_at_{};
  std::uint64_t changes_before_large_ = 0;  // The catalog's, if the last proposal was large.
  std::string too_large_;                   // A device whose values were dropped lately.
  Instant too_large_at_{};
};

}  // namespace trainline
