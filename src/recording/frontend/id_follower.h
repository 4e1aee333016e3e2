#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/beat.h"

namespace trainline {

// Follows the train IDs that one module gives. It tells a jump from a single wrong ID, and notices
// when the trains no longer come at the times that its anchor predicts.
class IdFollower {
 public:
  struct Train {
    Anchor arrival;                            // When its first data came.
    std::optional<std::uint64_t> lost_before;  // As in Intake::count_lost_before.
    std::optional<Duration> stamp;             // As in FrameCount.
  };
  // An ID that is not the one that was due is doubted, until the next train shows what it was.
  struct Belief {
    bool in_doubted = false;
    bool in_this = false;
  };

  explicit IdFollower(const Beat& beat) : period_(beat.period), step_(beat.step) {}

  Belief hear(const Train& train, Instant now);
  // No train has followed the doubted one. False if not even the time since the last explains it.
  bool believe_doubted(Instant heard);
  // After a pause, it makes do with the trains that have come if no more follow soon.
  void advance(Instant now);
  // Nothing until a few trains have kept time. `now` stands still while this process does, so that
  // its own pause does not look like the detector's.
  [[nodiscard]] std::optional<Timing> timing(Instant now) const;
  // Whether a jump or a pause after `since` has given the train another time than `beat` has for
  // it.
  [[nodiscard]] bool has_shifted(TrainId train, const Beat& beat, Instant since) const;
  // Whether pauses that `beat` lacks explain when the train has arrived.
  [[nodiscard]] bool follows_pause(const Anchor& arrival, const Beat& beat, Duration within) const;

 private:
  [[nodiscard]] std::uint64_t trains_between(const Train& earlier, const Train& later) const;
  [[nodiscard]] std::optional<std::uint64_t> periods_by_stamps(const Train& earlier,
                                                               const Train& later) const;
  [[nodiscard]] bool is_due(const Train& train) const;
  [[nodiscard]] bool can_follow(const Train& earlier, const Train& later) const;
  void believe(const Train& train, Instant now);
  void follow_stamps(const Train& train, Instant now);
  void follow_fast_triggers(const Train& train, Duration interval, Instant now);
  void keep_time(const Anchor& train, bool has_stamp);
  [[nodiscard]] std::size_t trains_that_stay_late() const;
  void anchor_off_beat(std::size_t trains);
  void move_anchor(const Anchor& anchor, Duration notable_pause = kNotablePause);
  [[nodiscard]] std::optional<Anchor> resumption_before(TrainId train) const;
  [[nodiscard]] Duration lateness(const Anchor& train, const Anchor& since) const;

  Duration period_;
  std::uint32_t step_;
  std::optional<Train> newest_;
  std::uint64_t triggers_ = 0;  // Since then, by the count of trains that came or were lost.
  Instant heard_at_{};
  bool has_stopped_ = false;  // Since the anchor, for so long that a run would have ended.
  std::optional<Train> doubted_;
  std::optional<Anchor> anchor_;
  TrainId jumped_from_{};
  std::vector<Anchor> resumptions_;  // As in Timing, and those with a new pace.
  Duration unnoted_{};               // What shorter pauses have added up to since the last of them.
  std::vector<Duration> paces_;      // From each of the last anchors to the next.
  std::optional<Instant> shifted_at_;  // When the anchor last moved for a jump or a pause.
  std::deque<Anchor> off_beat_;        // The latest trains, as far as they do not agree with it.
  std::size_t agreeing_ = 0;           // So many of the last of those agree with each other.
  // The latest triggers, as far as their timestamps show a rate that is much too high.
  std::int64_t fast_triggers_ = 0;
  Duration fast_time_{};
};

}  // namespace trainline
