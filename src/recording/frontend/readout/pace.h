#pragma once

#include <array>
#include <optional>

#include "config/detector_config.h"
#include "sources/source.h"

namespace trainline {

// Trains that come over so many times as fast as the beat were held up.
constexpr int kMostSpeedUp = 8;
constexpr Duration kArrivalJitter = 5ms;

// How fast a module's triggers really come, by its arrivals. One odd train does not change it.
class Pace {
 public:
  explicit Pace(const DetectorConfig& detector);

  void hear(const Sighting& sighting);

  [[nodiscard]] Duration of_trains() const;
  // Less than that if each frame has a trigger of its own.
  [[nodiscard]] Duration of_triggers() const;
  // How much sooner than usual its last frame followed its first, if each has a trigger of its own.
  [[nodiscard]] Duration made_up_within(const Sighting& sighting) const;
  // Likewise how much later.
  [[nodiscard]] Duration lost_within(const Sighting& sighting) const;

 private:
  struct Latest {
    std::array<Duration, 3> intervals{};
    std::array<Duration, 3> spreads{};
  };

  const DetectorConfig& detector_;
  std::optional<Instant> arrived_;
  bool was_rushed_ = false;
  Latest latest_;
  Latest before_;  // Without the newest, which a rush may yet show to have been held up.
};

}  // namespace trainline
