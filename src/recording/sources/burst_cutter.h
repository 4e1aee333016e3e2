#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "sources/jungfrau_packet.h"

namespace trainline {

// For a module with no timing feed: holds its packets until it is known which frames are of one
// trigger, and numbers the trains by those. The counter runs on between acquisitions, so a burst
// may begin at any frame. It shows as a rest between two frames, on the module's own clock if its
// packets have timestamps. Frames that come evenly have no rests, and are counted from frame 1.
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
  };
  using Sink = std::function<void(const Packet&, const Cut&)>;

  BurstCutter(const DetectorConfig& detector, Sink sink);

  // The train that begins with this frame. The one that begins with frame 1 is train 1.
  [[nodiscard]] std::optional<TrainId> train_from(std::int64_t frame) const;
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
  };
  struct Frame {
    Moment moment;
    std::vector<Packet> packets;
  };
  struct Past {
    std::int64_t first = 0;
    std::int64_t end = 0;
    Instant began;
    Instant at;
    Cut cut;
  };

  void learn_from(const Moment& moment);
  [[nodiscard]] Duration between(const Moment& earlier, const Moment& later) const;
  [[nodiscard]] bool is_rest(const Moment& earlier, const Moment& later) const;
  [[nodiscard]] Duration shortest_rest() const;
  [[nodiscard]] bool is_even() const;
  [[nodiscard]] bool is_on_beat(Duration interval) const;
  [[nodiscard]] bool is_quiet(Instant now) const;
  [[nodiscard]] std::int64_t start_of(std::int64_t frame) const;
  [[nodiscard]] std::optional<std::int64_t> end_by_count(Instant now) const;
  [[nodiscard]] std::optional<std::int64_t> end_by_rests(Instant now) const;
  [[nodiscard]] const Moment& last_before_rest(std::int64_t frame) const;
  [[nodiscard]] std::optional<std::int64_t> end_in_long_burst(std::int64_t usual,
                                                              Instant now) const;
  void cut_before(std::int64_t end, Instant now);

  const std::int64_t length_;
  const std::uint64_t step_;
  const Duration period_;
  const Duration patience_;
  const Sink sink_;
  std::int64_t phase_ = 1;  // The number of some burst's first frame.
  bool has_stamps_ = false;
  bool is_wary_ = true;         // No burst has yet been where it was expected, or the last was not.
  std::int64_t evenness_ = 0;   // It rises with frames that are spread over the whole period.
  Instant spread_at_{};         // When the last such frame came.
  std::optional<Moment> last_;  // The frame that began last.
  unsigned steady_ = 0;         // Bursts in a row that have come a period after the one before.
  Duration behind_{};           // What may be a hold-up, and has not been caught up.
  Instant heard_{};
  Instant looked_{};
  std::map<std::int64_t, Frame> held_;  // By number.
  Instant held_since_{};
  std::deque<Past> past_;  // The last few, for packets that come late. Newest first.
};

}  // namespace trainline
