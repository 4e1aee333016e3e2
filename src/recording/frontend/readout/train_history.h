#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "config/detector_config.h"
#include "protocol/messages/evidence.h"

namespace trainline {

// The few trains from which a module's whole rhythm can be told, in runs and between them:
//
// - Those on both sides of the latest uneven intervals. A slip is one, so it is remembered until
//   many more have come, and a module that has slipped gives each of those another ID.
// - The first, and round IDs that lie further apart as they age. The other modules have these too.
class TrainHistory {
 public:
  struct Train {
    TrainId id{};
    Duration stamp{};
    bool has_clock = false;
    Instant arrived;
    Instant triggered;
    Duration steady_to_hall{};
    std::uint64_t lost_before = 0;
    bool is_put_on_beat = false;      // It was held up, and `triggered` makes up for that.
    bool is_catching_up = false;      // It was held up, by a time that may not be known.
    std::optional<Duration> made_up;  // As in Sighting.
    std::optional<Duration> pace;     // Of the triggers, if only arrivals can show a missed one.
  };

  explicit TrainHistory(const DetectorConfig& detector) : detector_(detector) {}

  // Its ID is above all that are remembered.
  void add(const Train& train);
  void forget_from(TrainId train);
  [[nodiscard]] std::vector<PastTrain> trains() const;

 private:
  struct Kept {
    PastTrain past;
    Instant triggered;
    Duration steady_to_hall{};
    bool is_corner = false;  // It begins or ends an uneven interval.
    bool is_rushed = false;
  };

  void follow_clock(const Train& train, Kept& kept);
  void follow_arrivals(const Train& train, Kept& kept);
  void thin_out();

  const DetectorConfig& detector_;
  std::vector<Kept> kept_;
  Duration pace_{};  // Of the first of the even intervals that lead up to the newest train.
  std::optional<Train> last_;
  Duration last_wait_{};  // Between the last two arrivals.
};

}  // namespace trainline
