#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "frontend/absences.h"
#include "frontend/id_follower.h"
#include "frontend/id_standing.h"
#include "frontend/packing_intake.h"
#include "frontend/rhythm_check.h"

namespace trainline {

// For a detector that gives its own train IDs: holds each train until its ID can be believed. It
// must fit the module's trains before and after it, and then those of the other modules. In a
// steady stream no train waits.
class IdCheck {
 public:
  using PackedTrain = PackingIntake::PackedTrain;
  // A train has been thrown away, because its ID does not fit its neighbours'.
  using Discarded = std::function<void(TrainId)>;

  IdCheck(const DetectorConfig& detector, Discarded discarded);

  // The train must say when it arrived. `packets` is how many a train has.
  void add(PackedTrain train, bool interrupted, std::uint32_t packets, Instant now);
  void hear(const IdRuling& ruling, Instant now) { standing_.hear(ruling, now); }
  // The trains that are now believed, oldest first. At most `room` others wait on for a ruling.
  std::vector<PackedTrain> release(Instant now, std::size_t room);

  [[nodiscard]] const IdFollower& follower() const { return follower_; }
  [[nodiscard]] const IdStanding& standing() const { return standing_; }
  [[nodiscard]] const Absences& absences() const { return absences_; }
  [[nodiscard]] const RhythmCheck& rhythm() const { return rhythm_; }

 private:
  struct Held {
    PackedTrain train;
    Absences::Heard heard;
    Instant since;
    std::uint64_t stretch = 0;
  };

  void follow_in_order(Instant now);
  void follow(Held held, Instant now);
  void believe(Held held, Instant now);

  const DetectorConfig& detector_;
  Discarded discarded_;
  IdFollower follower_;
  IdStanding standing_;
  Absences absences_;
  RhythmCheck rhythm_;
  std::uint32_t packets_ = 0;
  std::uint64_t unused_triggers_ = 0;  // Since the last train that was believed.
  // A train passes through these three in turn.
  std::deque<Held> early_;  // They may have overtaken another.
  std::optional<Held> doubted_;
  std::deque<Held> unruled_;
};

}  // namespace trainline
