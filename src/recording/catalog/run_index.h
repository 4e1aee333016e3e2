#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "catalog/run.h"

namespace trainline {

// Finds the few runs that matter among many, so that nobody walks them all. It follows from the
// runs alone, and is not stored.
class RunIndex {
 public:
  enum class Group : std::uint8_t {
    open_with_tracks,     // It has a train without a verdict, or no last train yet.
    open,                 // The same, but no tracks.
    open_with_detectors,  // The same, with the tracks of further detectors.
    dark,                 // Even if only its constants are left.
    unread,               // Devices' values can still be recorded for some of its trains.
    exporting,            // An export of it is being written.
  };

  RunIndex() = default;
  explicit RunIndex(const std::map<RunId, Run>& runs);
  bool operator==(const RunIndex&) const = default;

  // The run is new, or has changed.
  void update(const Run& run);

  [[nodiscard]] const std::set<RunId>& in(Group group) const { return groups_.at(raw(group)); }
  [[nodiscard]] const std::set<RunId>& open_of(DetectorId detector) const;
  [[nodiscard]] std::optional<RunId> started_by(std::uint64_t request) const;
  // The newest that may have triggers at or after `time`.
  [[nodiscard]] std::optional<RunId> triggering_at(WallTime time) const;

 private:
  std::array<std::set<RunId>, raw(Group::exporting) + 1> groups_;
  std::map<DetectorId, std::set<RunId>> open_tracks_;  // Of further detectors.
  std::map<std::uint64_t, RunId> by_request_;
  std::map<RunId, WallTime> ends_;  // See triggers_end.
  std::set<std::pair<WallTime, RunId>> by_end_;
};

}  // namespace trainline
