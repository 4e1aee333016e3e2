#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>

#include "config/config.h"

namespace trainline {

// How large a front-end's buffer may be. It is counted in slots, each the bytes of a raw fragment.
//
// `buffer_gb` fixes it. Otherwise it has room for the last `buffer_s` of trains, and as far as the
// machine can afford, for the beam that comes while a train enters a builder three times over.
// Three whole trains' bytes are enough for that unless the builders' links are slower than this
// front-end's, so it grows beyond them only once builders have been measured to need it.
class BufferSize {
 public:
  explicit BufferSize(const Config& config);

  // The detector had a train then, by its own clock. So many slots are in use.
  void note_trigger(Instant time, std::size_t used);
  // A train needs so long to enter a builder.
  void note_train_time(Duration time, std::size_t used);

  [[nodiscard]] std::size_t room() const { return room_; }
  // Of those slots, the ones that `buffer_s` of trains fill.
  [[nodiscard]] std::size_t recent() const { return std::min(recent_, room_); }
  // Between trains, as configured or shorter.
  [[nodiscard]] Duration period() const { return period_; }
  // `buffer_s`, in whole configured periods.
  [[nodiscard]] Duration span() const { return span_; }

 private:
  void resize(std::size_t used);

  const Config& config_;
  std::size_t fewest_;
  std::size_t most_recent_;
  Duration span_;
  std::deque<Instant> triggers_;  // Those within that time of the newest.
  Duration period_;
  std::size_t recent_;
  std::size_t wanted_ = 0;  // For the builders' speed.
  std::size_t room_ = 0;
};

}  // namespace trainline
