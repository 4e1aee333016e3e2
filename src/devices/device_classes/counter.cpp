#include <algorithm>
#include <cmath>
#include <random>

#include "device_classes/classes.h"

namespace trainline::devices {
namespace {

using Clock = std::chrono::steady_clock;

// One of a group's independent Poisson streams, whose sum is a Poisson stream too.
class Counter : public Driver {
 public:
  Counter(Context& device, double rate_hz) : device_(device), rate_hz_(rate_hz) {
    if (rate_hz_ <= 0) return;
    due_ = Clock::now() + interval();
    device_.after(due_ - Clock::now(), [this] { count(); });
  }

 private:
  // Arrivals older than this fell while the server was paused or overloaded, and are not made up.
  static constexpr auto kMaxBacklog = 250ms;
  static constexpr int kMaxBurst = 10'000;
  static constexpr double kNeverSeconds = 1e9;

  Duration interval() const {
    thread_local std::mt19937_64 random{std::random_device{}()};
    return from_seconds(std::min(std::exponential_distribution(rate_hz_)(random), kNeverSeconds));
  }

  void count() {
    const Instant now = Clock::now();
    due_ = std::max(due_, now - kMaxBacklog);
    for (int burst = 0; due_ <= now && burst < kMaxBurst; ++burst, due_ += interval()) {
      device_.publish("count", ++count_);
    }
    device_.after(due_ - now, [this] { count(); });
  }

  Context& device_;
  double rate_hz_;
  Instant due_{};
  std::int64_t count_ = 0;
};

}  // namespace

Blueprint counter_class(Options& options) {
  const double rate_hz = options.number("updates_per_s", 0, {0, 1e9});
  const double zipf = options.number("zipf", 0, {0, 100});
  double weights = 0;
  for (unsigned n = 0; n < options.count(); ++n) weights += std::pow(n + 1, -zipf);
  return {.schema = {.help = "Makes load: it counts the events of a Poisson stream.",
                     .properties = {{.name = "count",
                                     .type = Type::integer,
                                     .initial = 0,
                                     .help = "Updates since its server started."},
                                    {.name = "setpoint",
                                     .access = Access::setting,
                                     .initial = 0.0,
                                     .help = "A number that affects nothing."}}},
          .make = [=](Context& device) {
            const double share = std::pow(device.index() + 1, -zipf) / weights;
            return std::make_unique<Counter>(device, rate_hz * share);
          }};
}

}  // namespace trainline::devices
