#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>

#include "catalog/verdict.h"
#include "frontend/readout/encoding_queue.h"

namespace trainline {

// With only a counter, a hold-up that leaves a module late by whole triggers may hide a pause, or
// triggers that the module has missed. Only a later train tells which, since a counter never makes
// up for a slip. So the trains of such a hold-up wait here for a later train's verdict.
class Probation {
 public:
  using Release = std::function<void(TrainKey, EncodingQueue::Encoded, const Evidence&)>;
  struct Held {
    EncodingQueue::Encoded encoded;
    Evidence evidence;
  };

  Probation(unsigned module, Duration patience, Release release)
      : module_(module), patience_(patience), release_(std::move(release)) {}

  // Of each train, in order. A counter that has begun anew shows nothing of earlier trains.
  void on_train(TrainId train, bool may_hide_pause, bool begins_anew, Instant now);
  // Releases the train at once, unless it is of such a hold-up.
  void add(TrainKey train, EncodingQueue::Encoded encoded, const Evidence& evidence);
  // `step` is from one train's ID to the next.
  void on_verdict(const Verdict& verdict, std::uint64_t step);
  void advance(Instant now);

  [[nodiscard]] const std::map<TrainKey, Held>& held() const { return held_; }

 private:
  enum class Finding : std::uint8_t { none, slipped, paused };
  struct HoldUp {
    TrainId first{};
    TrainId last{};
    Instant since;
    Finding finding = Finding::none;
  };

  void release_oldest();

  unsigned module_;
  Duration patience_;
  Release release_;
  TrainId newest_{};
  std::deque<HoldUp> hold_ups_;
  std::map<TrainKey, Held> held_;
};

}  // namespace trainline
