#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/beat.h"
#include "base/gain_mode.h"
#include "base/image_series.h"
#include "base/pulses.h"

namespace trainline {

// What a module that gives its own train IDs is sending. Times are the hall's.
struct Sending {
  Anchor newest;
  Duration silence{};  // Since that came. None while the front-end has packets yet to look at.
  std::vector<Anchor> landmarks;  // Recent round IDs, which the other modules report too.
  bool has_clock = false;
  bool has_slipped = false;
  // Of its newest whole train: the last frame's mode, and its frames.
  GainMode mode;
  FramePattern pattern;
  std::optional<Duration> span;   // As in Evidence.
  std::optional<Anchor> pending;  // It came after a gap, and waits for the next train.
};

// How far such a module has got in a run.
struct RunProgress {
  TrainId through{};      // 0 if it has not had the run's IDs.
  bool has_left = false;  // It now has other IDs.
};

// A series whose first image came while this run was waiting for one.
struct SeriesOffer {
  RunId run{};
  ImageSeries series;
  std::optional<Geometry> geometry;
};

struct FrontendReport {
  TrainId read_through{};  // It will read out no train up to this one.
  std::optional<Sending> sending;
  std::map<RunId, RunProgress> progress;
  std::map<TrainId, std::uint32_t> lost_packets;  // Of the trains that have no verdict.
  // Likewise. Each holds for its train and those up to the next.
  std::map<TrainId, std::string> details;
  std::string complaint;        // Why the detector's trains cannot be recorded.
  std::uint64_t log_index = 0;  // The last entry that it has.
  RunId constants{};            // The dark run in use, once it has loaded its module's constants.
  std::optional<SeriesOffer> series;
};

}  // namespace trainline
