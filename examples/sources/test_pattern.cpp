// A source that stands in for a detector and its timing system. Each pixel is the sum of the train
// ID, the frame's position and its own number. For real hardware, wait for the vendor's library
// where this one sleeps, and take the train ID and the pixels from it.

#include <chrono>
#include <numeric>
#include <thread>

#include "source_sdk/source.h"

namespace {

using Clock = std::chrono::system_clock;
using trainline::sources::Setup;
using trainline::sources::Sink;

class TestPattern final : public trainline::sources::Source {
 public:
  explicit TestPattern(const Setup& setup)
      : frames_(static_cast<unsigned>(setup.number("frames", setup.frames))),
        period_(std::chrono::round<Clock::duration>(
            std::chrono::duration<double>(1 / setup.train_rate_hz))),
        id_offset_(static_cast<std::uint64_t>(setup.number("id_offset", 0))) {}

  void run(Sink& sink, std::stop_token stop) override {
    // All modules count the same triggers, so they agree on the IDs.
    for (auto trigger = Clock::now().time_since_epoch() / period_ + 1; !stop.stop_requested();
         ++trigger) {
      std::this_thread::sleep_until(Clock::time_point(trigger * period_));
      const std::uint64_t train = id_offset_ + trigger;
      sink.expect(train, frames_);
      sink.describe(train, trigger * frames_, trigger * period_);
      for (unsigned position = 0; position < frames_; ++position) {
        const std::span<std::uint16_t> pixels = sink.room();
        std::iota(pixels.begin(), pixels.end(), static_cast<std::uint16_t>(train + position));
        sink.commit(train, position, std::nullopt);
      }
    }
  }

 private:
  unsigned frames_;
  Clock::duration period_;
  std::uint64_t id_offset_;
};

}  // namespace

TRAINLINE_SOURCE_PLUGIN(TestPattern)
