#pragma once

#include <cstddef>
#include <cstdint>

#include "protocol/node.h"
#include "protocol/schedule_times.h"

namespace trainline {

// Keeps new trains from taking the time that a builder's older ones need to get to storage.
//
// Storage pulls only so many pieces each time that the builder's loop comes round, so a loop that
// new trains keep busy stores ever less. While the loop has no time to spare, trains that wait for
// storage therefore count as work that comes before a new one. Otherwise they do not: the builder's
// memory is there to ride out storage that is slow or has stalled.
class IntakeBrake {
 public:
  IntakeBrake(Host& host, const ScheduleTimes& times) : host_(host), times_(times) {}

  // `storing` trains have been taken in and are not stored, and `backlog` are ready to be pulled.
  // The next tick is due after `wait`.
  void on_tick(std::size_t storing, double backlog, Duration wait);
  // No tick is due for now.
  void on_rest() { tick_due_ = Instant::max(); }
  // Attempts have up to so many trains.
  void note_block(std::uint64_t trains) { block_trains_ = static_cast<double>(trains); }
  void note_stored();

  // How many of them go before a new train.
  [[nodiscard]] double ahead(std::size_t storing) const;
  // More blocks in its queues would only add to the loop's work, and so must wait in the
  // front-ends.
  [[nodiscard]] bool is_full(std::size_t storing, double backlog) const;
  // Trains have lately queued for the loop.
  [[nodiscard]] bool is_holding() const { return host_.now() - held_at_ < times_.lease; }
  // It has been doing that for a while.
  [[nodiscard]] bool is_in_use() const;

 private:
  [[nodiscard]] bool is_on() const;
  [[nodiscard]] double harmless() const;

  Host& host_;
  double block_trains_ = 1;
  ScheduleTimes times_;
  double busy_ = 0;       // The share of the last while in which the loop had work waiting.
  double tolerated_ = 0;  // So many trains may wait without counting.
  bool is_saturated_ = false;
  Instant ticked_{};
  Instant tick_due_ = Instant::max();
  Instant stored_at_{};
  Instant held_since_{};
  Instant held_at_{};
};

}  // namespace trainline
