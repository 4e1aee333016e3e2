#pragma once

#include <compare>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>

#include "frontend/readout/absences.h"
#include "frontend/readout/frame_intake.h"
#include "frontend/readout/hold_ups.h"
#include "frontend/readout/rhythm_check.h"

namespace trainline {

// Puts one module's trains in order. An ID that is not the one that was due waits for the next
// train, which tells a jump from a single wrong ID. In a steady stream no train waits. An ID that
// is neither confirmed nor refuted in time goes on with a mark (builder/step_check.h).
//
// A train that comes before its time in a steady stream waits too. It may be of a spurious trigger
// that got the next ID, and the real one then follows.
class IdOrder {
 public:
  using ReadTrain = FrameIntake::ReadTrain;
  struct Seen {
    TrainId id{};
    Sighting sighting;
  };
  struct Hooks {
    // `is_break`: the IDs have gone back, far ahead, or out of their step.
    std::function<void(ReadTrain, bool is_break)> believed;
    std::function<void(TrainId)> discarded;
  };

  IdOrder(const DetectorConfig& detector, Hooks hooks);

  // `packets` is how many a train has.
  void add(ReadTrain train, bool interrupted, std::uint32_t packets, Instant now);
  void advance(Instant now);

  // The train that will be believed unless the next one refutes it.
  [[nodiscard]] std::optional<Seen> pending() const;
  [[nodiscard]] const Absences& absences() const { return absences_; }
  [[nodiscard]] const RhythmCheck& rhythm() const { return rhythm_; }

 private:
  struct Held {
    ReadTrain train;
    Absences::Heard heard;
    Instant since;
    bool is_hasty = false;  // Its ID is due, and its time is not.

    [[nodiscard]] Seen seen() const { return {train.train, train.sighting}; }
  };

  void follow_in_order(Instant now);
  void follow(Held held, Instant now);
  void believe(Held held, bool is_confirmed, Instant now);
  [[nodiscard]] std::uint64_t trains_between(const Seen& earlier, const Seen& later) const;
  [[nodiscard]] std::uint64_t periods_by_stamps(const Seen& earlier, const Seen& later) const;
  [[nodiscard]] std::uint64_t periods_by_arrivals(const Seen& earlier, const Seen& later) const;
  [[nodiscard]] bool can_follow(const Seen& earlier, const Seen& later, Duration slack = {}) const;
  [[nodiscard]] bool have_counted_on(const Seen& earlier, const Seen& later) const;
  [[nodiscard]] bool is_steady() const;
  [[nodiscard]] bool is_due(const Seen& train) const;
  [[nodiscard]] std::optional<Duration> stride_to(const Seen& train) const;
  [[nodiscard]] std::optional<std::strong_ordering> against_stride(const Seen& train) const;

  const DetectorConfig& detector_;
  Hooks hooks_;
  HoldUps hold_ups_{detector_, hooks_.believed};
  Absences absences_;
  RhythmCheck rhythm_;
  std::uint32_t packets_ = 0;
  Seen newest_;                  // That was believed, if `absences_` has any.
  bool newest_is_shot_ = false;  // It came after a gap through which the IDs had counted on.
  std::uint64_t triggers_ = 0;   // Since then, by the count of trains that came or were lost.
  std::deque<Held> early_;       // They may have overtaken another.
  std::optional<Held> doubted_;
  std::optional<Duration> stride_;  // That led to the newest train,
  std::uint64_t strides_kept_ = 0;  // and to so many before it.
};

}  // namespace trainline
