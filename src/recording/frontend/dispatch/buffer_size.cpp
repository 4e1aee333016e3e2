#include "frontend/dispatch/buffer_size.h"

#include <algorithm>

namespace trainline {
namespace {

// A train that has waited for the next one (id_order.h) comes together with that.
std::size_t least_slots(const DetectorConfig& detector) {
  return detector.gives_train_ids() ? 2 : 1;
}

// Second copies are timed by the room that there was, so room that is in use is not taken back.
bool may_become(std::size_t slots, std::size_t now, std::size_t used) {
  return slots >= now || 2 * used <= slots;
}

}  // namespace

BufferSize::BufferSize(const Config& config)
    : config_(config),
      fewest_(std::max(config.detector.slots(), least_slots(config.detector))),
      most_recent_(std::max(config.detector.most_slots(), fewest_)),
      span_(config.detector.beat.period * static_cast<Duration::rep>(fewest_)),
      period_(config.detector.beat.period),
      recent_(fewest_) {
  resize(0);
}

void BufferSize::note_trigger(Instant time, std::size_t used) {
  while (!triggers_.empty() &&
         (time - triggers_.front() > span_ || triggers_.size() > DetectorConfig::kMaxSlots)) {
    triggers_.pop_front();
  }
  const std::size_t trains = std::max(triggers_.size(), fewest_);
  triggers_.push_back(time);
  const std::size_t recent = std::min(trains, most_recent_);
  if (!may_become(recent, recent_, used)) return;
  recent_ = recent;
  period_ = span_ / static_cast<Duration::rep>(trains);
  resize(used);
}

// No more blocks can be entering than there are builders. So an overload, which makes every builder
// seem slow, does not make the buffer grow without end.
void BufferSize::note_train_time(Duration time, std::size_t used) {
  const auto entering = std::min<std::size_t>(
      time / period_, std::size_t{config_.hall.builders} * config_.hall.block_trains);
  wanted_ = DetectorConfig::kAttemptsOfRoom * entering;
  resize(used);
}

void BufferSize::resize(std::size_t used) {
  const DetectorConfig& detector = config_.detector;
  const std::size_t room =
      std::max(detector.room(wanted_), detector.buffer_bytes ? least_slots(detector) : recent_);
  if (may_become(room, room_, used)) room_ = room;
}

}  // namespace trainline
