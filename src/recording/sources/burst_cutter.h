#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "sources/burst_phase.h"
#include "sources/jungfrau_packet.h"

namespace trainline {

// For a module with no timing feed: holds its packets until their headers show which frames make a
// train, and numbers the train by its first frame.
//
// Frames that follow each other, by the module's own clock, more closely than they would if they
// filled the period are one burst. That is a train, wherever the counter stands. All other frames
// are counted off from frame 1. Arrival times only say how long a missing packet is waited for.
//
// With no clock, frames are counted off too, and BurstPhase checks that.
class BurstCutter {
 public:
  struct Packet {
    std::span<const std::byte> datagram;
    unsigned port = 0;
    Instant arrived;
  };
  struct Cut {
    std::optional<TrainId> id;  // None for a few frames that the next train leaves no number for.
    std::uint64_t misfit = 0;   // The trigger's frames, if they are not as many as a train has.
    bool is_astray = false;     // They may be of two triggers.
  };
  using Sink = std::function<void(const Packet&, const Cut&)>;

  BurstCutter(const DetectorConfig& detector, Sink sink);

  // The train of a frame, if bursts go on as they have.
  [[nodiscard]] std::optional<TrainId> guess_train(std::uint64_t frame) const;

  void add(const jungfrau::Header& header, const Packet& packet);
  // Every packet that came before `now` has been added.
  void advance(Instant now);
  void forget_packets() { held_.clear(); }

  // When the oldest packet came that it holds.
  [[nodiscard]] Instant held_since() const { return held_.empty() ? Instant::max() : held_since_; }

 private:
  struct Moment {
    std::int64_t frame = 0;
    Instant arrived;
    std::uint64_t stamp = 0;
    std::uint8_t cell = 0;
  };
  struct Frame {
    Moment moment;
    std::vector<Packet> packets;
  };
  struct Past {
    std::int64_t first = 0;
    std::int64_t end = 0;
    Instant at;
    Cut cut;
  };
  struct End {
    std::int64_t frame = 0;  // The one after the train.
    bool is_burst = false;
    bool is_stop = false;
    bool is_astray = false;
  };

  // The train that begins with this frame. The one that begins with frame 1 is train 1.
  [[nodiscard]] std::optional<TrainId> train_from(std::int64_t frame) const;
  // Of the train with this frame, if `phase` is the first frame of another.
  [[nodiscard]] std::int64_t start_of(std::int64_t frame, std::int64_t phase) const;
  [[nodiscard]] std::optional<Duration> spacing_in_burst(const Moment& earlier,
                                                         const Moment& later) const;
  [[nodiscard]] std::optional<End> find_end(Instant now);
  [[nodiscard]] bool has_no_clock() const;
  [[nodiscard]] std::optional<End> find_end_with_no_clock(Instant now);
  [[nodiscard]] End end_of_burst(const Moment& first, const Moment& last, const Moment& next) const;
  void cut_before(const End& end, Instant now);

  const DetectorConfig& detector_;
  const std::int64_t length_;
  const Sink sink_;

  End last_end_{1, true};
  Instant heard_{};
  Instant looked_{};
  std::map<std::int64_t, Frame> held_;  // By number.
  Instant held_since_{};
  std::int64_t newest_frame_ = 0;
  BurstPhase phase_;
  std::deque<Past> past_;  // The last few, for packets that come late. Newest first.
};

}  // namespace trainline
