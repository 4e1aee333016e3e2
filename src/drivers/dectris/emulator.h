#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "config/config.h"

namespace trainline::dectris {

struct SeriesEmulation {
  std::optional<std::uint64_t> images;  // With none it goes on until it is stopped.
  bool replay = false;                  // Send detector.replay_file, not made-up counts.
  double lose = 0;                      // The share of images that it keeps back.
};

struct SeriesSent {
  std::uint64_t images = 0;
  std::uint64_t withheld = 0;
};

// Listens at detector.dectris_address, waits for a receiver, and sends one series at the train
// rate. It asks `is_stopped` several times a second. Throws std::runtime_error.
SeriesSent emulate_series(const DetectorConfig& detector, const SeriesEmulation& emulation,
                          const std::function<bool()>& is_stopped);

}  // namespace trainline::dectris
