#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "config/detector_config.h"

namespace trainline {

// For a module with neither train IDs nor timestamps, whose frames are counted off into trains:
// checks that those begin where its bursts do.
//
// - Memory cells that follow each other are one burst's, and no burst has a cell twice.
// - Frames that have been coming evenly have a trigger each, so the count is right by definition.
//   That holds through slower triggers and pauses, for as long as no frames come close together.
// - Otherwise the arrivals must rest after the train, or after a later one. A rest within a train
//   may be a stall, so it shows nothing by itself.
// - Rests that keep their place within the trains are bursts that have shifted, or stalls. Unless
//   the cells tell which, those trains are astray, and the count stays as it is.
class BurstPhase {
 public:
  struct Frame {
    std::int64_t number = 0;
    Instant arrived;
    std::uint8_t cell = 0;
  };
  struct End {
    std::int64_t frame = 0;  // The one after the train.
    bool is_astray = false;
  };

  // A verdict needs no more than so many trains.
  static constexpr std::int64_t kMostTrains = 64;

  explicit BurstPhase(const DetectorConfig& detector)
      : detector_(detector), length_(detector.shape.frames) {}

  // Of the oldest train, which by the count begins with frame `start`, once that is known. The
  // numbers of `frames` rise. The caller must then cut there.
  std::optional<End> find_end(std::span<const Frame> frames, std::int64_t start, Instant now);
  void forget() {
    first_cell_.reset();
    is_astray_ = false;
  }

 private:
  // How the frames of one counted train came.
  struct Counted {
    std::span<const Frame> frames;
    bool is_whole = false;
    Duration before{};
    Duration inside{};         // The longest wait for a frame,
    std::size_t rests_at = 0;  // and which that was.
    Duration after{};          // So far, if no frame has followed.
    bool is_followed = false;
  };

  [[nodiscard]] Counted count_off(std::span<const Frame> frames, std::int64_t start,
                                  Instant now) const;
  [[nodiscard]] Duration least_rest() const;
  [[nodiscard]] bool is_rest(Duration wait, const Counted& train) const;
  [[nodiscard]] bool is_crooked(const Counted& train) const;
  [[nodiscard]] bool is_wide(const Counted& train) const;
  [[nodiscard]] bool has_waited_enough(std::span<const Frame> frames, const Counted& oldest,
                                       Instant now) const;
  [[nodiscard]] bool is_off_beat(const Counted& torn, const Counted& later) const;
  [[nodiscard]] std::optional<End> end_by_cells(std::span<const Frame> frames, std::int64_t start,
                                                const Counted& oldest) const;
  [[nodiscard]] std::optional<End> end_by_arrivals(std::span<const Frame> frames,
                                                   std::int64_t start, Instant now) const;
  [[nodiscard]] End end_of_shifted(std::span<const Frame> frames, const Counted& oldest,
                                   std::int64_t start) const;
  void follow_evenness(const Counted& train);
  [[nodiscard]] bool is_spaced(const Counted& train) const;
  [[nodiscard]] bool goes_on_evenly(std::span<const Frame> frames, std::int64_t start,
                                    Instant now) const;

  const DetectorConfig& detector_;
  const std::int64_t length_;
  std::optional<std::uint8_t> first_cell_;  // Of the last sound train, if it named several.
  bool is_astray_ = false;
  // By how many the latest trains of evenly spaced frames outnumber others. -1 if they do not.
  int evenness_ = 0;
  bool has_paused_ = false;  // Since the last of those, for long enough to set the detector up.
  Frame last_;               // The frame before those that are asked about.
  Instant sound_arrived_{};
  Duration interval_ = detector_.beat.period;  // Between the last two sound trains.
  Duration pace_ = detector_.beat.period;      // The longer of two such, and at most a period.
};

}  // namespace trainline
