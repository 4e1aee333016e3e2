#include "frontend/readout/clocked_source.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace trainline {

ClockedSource::ClockedSource(Host& host, const DetectorConfig& detector, FrameMaker& maker,
                             bool went_on)
    : host_(host),
      detector_(detector),
      group_(detector),
      maker_(maker),
      born_(went_on ? TrainId{} : detector.beat.train_at(host.wall())) {}

void ClockedSource::start(Intake& intake, const Demand& demand) {
  intake_ = &intake;
  demand_ = &demand;
}

// A clock that leaps ahead is believed only once the control nodes have had time to correct it.
// Trains from the future would otherwise take the builders' links from those that are due.
WallTime ClockedSource::hall_time() {
  constexpr Duration kLeap = 1s;
  constexpr Duration kCorrectedWithin = 1500ms;
  const Duration steady = host_.steady().time_since_epoch();
  const Duration lead = host_.wall().time_since_epoch() - steady;
  const bool has_leapt = lead - believed_lead_.value_or(lead) > kLeap &&
                         demand_->clock_correction == believed_correction_;
  if (has_leapt && !leapt_at_) leapt_at_ = host_.now();
  if (!has_leapt || host_.now() - leapt_at_.value() > kCorrectedWithin) {
    believed_lead_ = lead;
    believed_correction_ = demand_->clock_correction;
    leapt_at_.reset();
  }
  return WallTime{steady + believed_lead_.value() + believed_correction_};
}

Duration ClockedSource::on_tick() {
  read_next();
  if (demand_->windows.empty()) return Duration::max();
  const WallTime now = hall_time();
  const TrainId next =
      group_.end_up_to(detector_.beat.train_at(now)) + group_.trains() * detector_.beat.step;
  return detector_.beat.trigger_of(next) - now;
}

SourceState ClockedSource::state() {
  TrainId through = detector_.beat.train_at(hall_time());
  if (reading_) through = std::min(through, reading_->train - 1);
  for (const Demand::Window& window : demand_->windows) {
    const auto found = next_.find(window.run);
    const TrainId next = found == next_.end() ? window.first : found->second;
    if (window.contains(next)) through = std::min(through, next - 1);
  }
  return {.delivered_through = through,
          .behind = lag_ > 1 && lag_ * 5 > detector_.slots() * 2,
          .shedding = shedding(),
          .shed = shed_,
          .stalled = reading_ && host_.now() - reading_->since > detector_.buffer};
}

bool ClockedSource::shedding() const { return host_.now() - shed_at_ < detector_.buffer * 5 / 4; }

void ClockedSource::read_next() {
  const TrainId newest = detector_.beat.train_at(hall_time());
  born_ = std::min(born_, newest);  // The clock may step back.
  if (reading_) return;
  move_cursors(newest);
  const TrainId due = group_.end_up_to(newest);
  std::vector<Order> orders;
  while (orders.size() < group_.trains()) {
    const std::optional<Order> order = next_train(due);
    if (!order) break;
    orders.push_back(*order);
  }
  lag_ = orders.empty() ? 0 : (due - orders.front().train) / detector_.beat.step;
  if (orders.empty()) {
    if (const std::optional<Order> sample = next_sample()) orders.push_back(*sample);
  }
  if (!orders.empty()) begin(std::move(orders));
}

// Passes the trains that the detector no longer has.
void ClockedSource::move_cursors(TrainId newest) {
  std::erase_if(next_, [this](const auto& entry) {
    return std::ranges::count(demand_->windows, entry.first, &Demand::Window::run) == 0;
  });
  const std::uint64_t step = detector_.beat.step;
  const std::uint64_t kept = detector_.slots() * step;
  const TrainId oldest = std::max(born_, newest - std::min(raw(newest), kept)) + step;
  // If most modules must skip trains, each would miss others, and no train would be whole. So all
  // go on from the same train, once in each buffer's time.
  const TrainId common = newest - raw(newest) % kept;
  // A readout that keeps up is behind by the group that it reads, and the one that it waits for.
  const std::uint64_t usual_lag = 2 * (group_.trains() - 1) * step;
  // What passes while this process runs and its clock holds is lost to a readout that is too slow.
  const Duration lead = hall_time().time_since_epoch() - host_.now().time_since_epoch();
  const bool was_interrupted = lead - std::exchange(wall_lead_, lead) > detector_.beat.period;
  for (const Demand::Window& window : demand_->windows) {
    TrainId& next = next_[window.run];
    if (demand_->hall_overloaded && window.contains(next) &&
        (shedding() ? next + usual_lag < common : next < oldest)) {
      shed_at_ = host_.now();
      shed_before_ = common;
    }
    if (!was_interrupted) shed_to_common_train(window, next);
    for (; !was_interrupted && window.contains(next) && next < oldest; next = next + step) {
      if (demand_->lacks({window.run, next})) intake_->skip_train(next);
    }
    next = std::max({std::min(next, newest + step), window.first, oldest});
    shed_to_common_train(window, next);
  }
}

void ClockedSource::shed_to_common_train(const Demand::Window& window, TrainId& next) {
  constexpr std::size_t kMostRecalled = 256;  // There is about one in each `buffer_s`.
  if (!shedding() || !window.contains(next) || next >= shed_before_) return;
  const std::uint64_t step = detector_.beat.step;
  const TrainId last = next + (std::min(shed_before_ - 1, window.last) - next) / step * step;
  if (shed_.size() == kMostRecalled) shed_.erase(shed_.begin());
  shed_.emplace_back(std::exchange(next, last + step), last);
}

std::optional<ClockedSource::Order> ClockedSource::next_train(TrainId newest) {
  for (const Demand::Window& window : demand_->windows) {
    for (TrainId& next = next_.at(window.run); next <= newest && window.contains(next);) {
      const TrainId train = next;
      next = next + detector_.beat.step;
      if (demand_->lacks({window.run, train})) {
        return Order{train, frames_of(detector_.shape, window.pulses), window.shutter_closed,
                     window.pulses};
      }
    }
  }
  return std::nullopt;
}

std::optional<ClockedSource::Order> ClockedSource::next_sample() {
  if (!demand_->windows.empty() || demand_->samples.empty()) return std::nullopt;
  const Demand::Sample& sample = demand_->samples.back();
  if (std::exchange(sampled_, sample.train) == sample.train) return std::nullopt;
  return Order{sample.train, sample.frames};
}

void ClockedSource::begin(std::vector<Order> orders) {
  check(!reading_, "one group of trains is read out at a time");
  reading_ = {orders.front().train, host_.now()};
  intake_->begin_train(orders.front().train);
  host_.offload(
      Host::Pool::source,
      [this, orders = std::move(orders)] {
        for (const Order& order : orders) {
          try {
            read_out(order);
          } catch (...) {
            intake_->fail_train(order.train, "failed to read out");
          }
        }
      },
      [this](const std::exception_ptr& error) {
        if (error) std::rethrow_exception(error);  // It has run out of memory.
        reading_.reset();
        read_next();
      });
}

// Runs on the source's thread, and touches nothing that the node's thread changes.
void ClockedSource::read_out(const Order& order) const {
  const std::size_t frame_bytes = detector_.shape.frame_bytes();
  const unsigned all = frames_of(detector_.shape, order.pulses);
  if (!order.pulses.empty()) intake_->expect_frames(order.train, all);
  unsigned done = 0;
  while (done < order.frames) {
    const std::optional<Slot> slot = intake_->take_slot();
    if (!slot) return intake_->skip_train(order.train);
    // Each pulse gets the frame that its cell has in a full train.
    const unsigned row = pulse_at(order.pulses, done).row;
    const unsigned most =
        std::min<std::size_t>(slot->bytes.size() / frame_bytes, order.frames - done);
    unsigned wanted = 1;
    while (wanted < most && pulse_at(order.pulses, done + wanted).row == row + wanted) ++wanted;
    Readout readout;
    try {
      readout = maker_.read(order.train, order.shutter_closed, row,
                            slot->bytes.first(wanted * frame_bytes));
    } catch (...) {
      intake_->give_back(*slot);
      throw;
    }
    if (readout.train != order.train) {
      intake_->give_back(*slot);
      return intake_->fail_train(order.train,
                                 fmt::format("reported train ID {}", raw(readout.train)));
    }
    intake_->commit(*slot, order.train, done, readout.frames);
    done += readout.frames;
    if (readout.frames < wanted) break;
  }
  if (done < all) {
    intake_->fail_train(order.train, fmt::format("delivered {} of {} frames", done, all));
  }
}

}  // namespace trainline
