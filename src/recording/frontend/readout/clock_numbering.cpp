#include "frontend/readout/clock_numbering.h"

#include <algorithm>
#include <utility>

namespace trainline {

void ClockNumbering::take(ReadTrain delivery) {
  if (delivery.train > due_in(parts_.detector.buffer)) {
    return parts_.faults.count_and_warn(delivery.train, "gave an ID that lies in the future");
  }
  newest_delivered_ = std::max(newest_delivered_, delivery.train);
  parts_.waiting_room.add({std::move(delivery)});
}

// Frames that were made for no run had the shutter open, and every pulse.
std::optional<Evidence> ClockNumbering::admit(const Demand::Window& window,
                                              const WaitingRoom::Train& train,
                                              bool /*is_asked_for*/) const {
  const ReadTrain& delivery = train.train;
  const bool fits = delivery.run ? delivery.run == window.run
                                 : delivery.outcome == ReadTrain::Outcome::whole &&
                                       !window.shutter_closed && window.pulses.empty();
  return fits ? std::optional(Evidence{}) : std::nullopt;
}

}  // namespace trainline
