#pragma once

#include <deque>
#include <optional>

#include "config/config.h"
#include "protocol/id_stretch.h"
#include "sources/source.h"

namespace trainline {

// Divides a module's trains into stretches, and knows which of them have the same IDs as the other
// modules' (id_ruling.h).
class IdStanding {
 public:
  explicit IdStanding(const DetectorConfig& detector)
      : period_(detector.beat.period), buffer_(detector.buffer), step_(detector.beat.step) {}

  // Returns the serial of the train's stretch. `leap` is its ID, less the one that was due.
  std::uint64_t add(const Anchor& train, std::int64_t leap, const std::optional<FrameCount>& count,
                    unsigned frames);
  void hear(const IdRuling& ruling, Instant now);
  // No ruling has come in time. That proves nothing, so the stretch is taken as it is.
  void assume_right(std::uint64_t serial) { checked_ = std::max(checked_, serial); }
  // A believed train is to be stored. False if another trigger's frames may have its ID already.
  bool pass_on(TrainId train, std::uint64_t serial);

  [[nodiscard]] std::optional<IdStretch> report() const;
  [[nodiscard]] IdStretch::Standing of(std::uint64_t serial) const;
  // Its IDs were wrong, and a later one has taken its place.
  [[nodiscard]] bool is_void(std::uint64_t serial) const { return serial < void_before_; }
  [[nodiscard]] bool awaits_ruling() const { return stretch_.serial > checked_; }
  // Whether the IDs went back between the train and that moment, so that its ID was given twice.
  [[nodiscard]] bool is_across_jump(const Anchor& train, WallTime moment) const;
  // Why the module's frames of the hall's train were left out, if they were.
  [[nodiscard]] std::optional<ReadoutFault> objection(TrainId train) const;

 private:
  [[nodiscard]] bool counts_on(const IdStretch& stretch, TrainId train, const FrameCount& count,
                               unsigned frames) const;
  [[nodiscard]] bool keeps_time(std::uint64_t trains, const FrameCount& count) const;
  void watch_drift(const Anchor& train, Duration stamp);
  [[nodiscard]] WallTime due(TrainId train, const Anchor& since) const;

  Duration period_;
  Duration buffer_;
  std::uint32_t step_;
  IdStretch stretch_;
  TrainId first_train_{};
  TrainId passed_on_{};
  Anchor went_back_;           // From which train the IDs last did, and when.
  IdStretch believed_;         // The last earlier one that was.
  std::deque<Anchor> prompt_;  // Recent trains, each less late than all that came after it.
  Anchor by_stamps_;  // The train from which the timestamps have kept the period, with its own.
  Anchor drifted_;    // The last at which they had soon left it, with their pace if that is likely.
  std::uint64_t checked_ = 0;
  std::uint64_t void_before_ = 0;
  bool is_refuted_ = false;
  std::optional<Instant> right_since_;
  // The last refusal, and the hall's trains that it has cost.
  std::int64_t off_by_ = 0;
  TrainId cost_from_{};
  TrainId cost_before_{};
  IdRuling yielded_;  // The last that has left trains to a refuted module, from this one on:
  TrainId yielded_from_{};
};

}  // namespace trainline
