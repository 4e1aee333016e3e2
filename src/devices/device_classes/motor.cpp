#include <algorithm>
#include <cmath>

#include "device_classes/classes.h"

namespace trainline::devices {
namespace {

using Clock = std::chrono::steady_clock;

// Travels at a constant speed. Its stored position stands for an absolute encoder.
class Motor : public Driver {
 public:
  explicit Motor(Context& device)
      : device_(device), position_(device.number("actualPosition")), target_(position_) {
    device_.publish("targetPosition", position_);
  }

  Progress write(std::string_view property, const Value& value) override {
    if (property != "targetPosition") return Progress::finished;
    device_.interrupt("a later move replaced it");
    target_ = std::get<double>(value);
    if (target_ == position_) {
      halt();
      return Progress::finished;
    }
    if (device_.state() != State::moving) {
      device_.set_state(State::moving);
      stepped_ = Clock::now();
      schedule();
    }
    return Progress::underway;
  }

  Progress call(std::string_view /*stop*/, std::span<const Value> /*arguments*/) override {
    if (device_.state() != State::moving) return Progress::finished;
    device_.publish("targetPosition", target_ = position_);
    halt();
    device_.interrupt("it was stopped");
    return Progress::finished;
  }

 private:
  static constexpr double kStepSeconds = 0.05;

  void schedule() {
    const double to_arrive = std::abs(target_ - position_) / device_.number("speed");
    device_.after(from_seconds(std::min(kStepSeconds, to_arrive)), [this, move = move_] {
      if (move == move_) step();
    });
  }

  void step() {
    const Instant now = Clock::now();
    const double reach = device_.number("speed") * to_seconds(now - std::exchange(stepped_, now));
    position_ = std::clamp(target_, position_ - reach, position_ + reach);
    device_.publish("actualPosition", position_);
    device_.remember("actualPosition");
    if (position_ == target_) {
      halt();
      device_.finish();
      return;
    }
    schedule();
  }

  void halt() {
    ++move_;
    device_.set_state(State::on);
  }

  Context& device_;
  double position_;
  double target_;
  std::uint64_t move_ = 0;  // Steps scheduled for an earlier move do nothing.
  Instant stepped_{};
};

}  // namespace

Blueprint motor_class(Options& options) {
  constexpr Range kSpeeds{1e-6, 1e6};
  const Range travel{options.number("low_limit", -100), options.number("high_limit", 100)};
  if (travel.low >= travel.high) throw std::invalid_argument("low_limit must be below high_limit");
  const std::string unit = options.text("unit", "mm");
  const double margin = (travel.high - travel.low) / 100;
  return {.schema = {.help = "A simulated motor with an absolute encoder.",
                     .properties = {{.name = "targetPosition",
                                     .access = Access::target,
                                     .unit = unit,
                                     .limits = travel,
                                     .allowed_in = {State::on, State::moving},
                                     .help = "Setting it starts a move."},
                                    {.name = "actualPosition",
                                     .initial = std::clamp(0.0, travel.low, travel.high),
                                     .unit = unit,
                                     .warning = {travel.low + margin, travel.high - margin},
                                     .alarm = travel,
                                     .help = "Where it is. It warns within 1% of a limit."},
                                    {.name = "speed",
                                     .access = Access::setting,
                                     .initial = options.number("speed", 10, kSpeeds),
                                     .unit = unit + "/s",
                                     .limits = kSpeeds,
                                     .help = "Also changes a move that is underway."}},
                     .commands = {{.name = "stop", .help = "Stops where it is."}}},
          .make = [](Context& device) { return std::make_unique<Motor>(device); }};
}

}  // namespace trainline::devices
