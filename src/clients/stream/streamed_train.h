#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/binning.h"
#include "base/bytes.h"
#include "base/shape.h"
#include "base/source_spec.h"
#include "base/time.h"
#include "catalog/keys.h"
#include "catalog/readings.h"

namespace trainline {

// Which of a train's stored frames a worker wants.
struct FrameSelection {
  bool only_hits = false;
  std::optional<std::vector<std::uint32_t>> pulses;  // Those with these IDs.
};

struct StreamOptions {
  std::optional<std::string> group;  // With none, the worker is offered every train.
  FrameSelection frames;
  Duration max_lag = 3s;  // A train that has waited for a worker for this long is skipped.
  unsigned threads = 1;   // For decoding.
  Duration timeout = 5s;  // For reaching the control nodes at first.
  // The further sources and detectors whose data it waits for. Nothing stands for all.
  std::optional<std::vector<std::string>> sources = std::vector<std::string>{};
};

// What a further source or detector has for one train.
struct StreamedSource {
  std::string name;
  std::string why_missing;       // Empty if it is there.
  std::vector<ArraySpec> specs;  // These two are a program's.
  std::vector<Bytes> arrays;
  Shape shape;  // These two are a detector's, and are as in StreamedTrain.
  Bytes pixels;
};

struct StreamedTrain {
  TrainKey key;
  WallTime triggered;
  Shape shape;   // Its frames are those that were selected.
  Bytes pixels;  // float32 photons (frames, modules, rows, cols), or NaN where none is known.
  std::vector<std::uint32_t> positions;
  std::vector<std::uint32_t> pulses;
  ModuleSet missing;
  Readings values;            // Each series has one step.
  std::uint64_t skipped = 0;  // By the group, since it took the train before.
  // If its run integrates: I(q) as (frames, bins), of all frames, whether selected or kept or not.
  std::optional<Binning> binning;
  std::vector<float> curves;
  std::vector<StreamedSource> sources;  // Those that were asked for, and are due.
};

}  // namespace trainline
