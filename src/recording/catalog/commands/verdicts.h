#pragma once

#include "catalog/run.h"

namespace trainline {

// The compare-and-swap: it takes effect only for trains that have no verdict yet.
struct Decide {
  RunId run{};
  Verdict verdict;
  TrainTimes times;
};

// Takes effect only while the run has trains without a verdict.
struct NoteDelay {
  RunId run{};
  Delay delay;
};

// Takes effect only for trains that have no readings yet, in a range that has not been placed.
struct RecordReadings {
  RunId run{};
  Readings readings;
};

}  // namespace trainline
