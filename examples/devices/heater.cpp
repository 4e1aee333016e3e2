// A device class as a plugin: a sample heater that ramps to its target.

#include <algorithm>

#include "device_sdk/device_class.h"

using namespace trainline;
using namespace trainline::devices;

class Heater : public Driver {
 public:
  explicit Heater(Context& device) : device_(device) {
    device_.publish("temperature", 293.0);  // A real driver asks its sensor.
    device_.set_state(State::off);
  }

  Progress write(std::string_view property, const Value& /*value*/) override {
    if (property != "target") return Progress::finished;
    if (device_.state() != State::moving) device_.after(100ms, [this] { ramp(); });
    device_.set_state(State::moving);
    return Progress::underway;
  }

 private:
  void ramp() {
    const double now = device_.number("temperature"), step = device_.number("rate") / 10;
    const double next = std::clamp(device_.number("target"), now - step, now + step);
    device_.publish("temperature", next);
    if (next != device_.number("target")) return device_.after(100ms, [this] { ramp(); });
    device_.set_state(State::on);
    device_.finish();
  }

  Context& device_;
};

TRAINLINE_DEVICE_PLUGIN(classes) {
  classes["heater"] = [](Options& options) -> Blueprint {
    const Range safe{250, options.number("max_kelvin", 500)};
    return {
        {.help = "A sample heater.",
         .properties = {{.name = "temperature", .unit = "K", .warning = {0, 400}},
                        {.name = "target", .access = Access::target, .unit = "K", .limits = safe},
                        {.name = "rate",
                         .access = Access::setting,
                         .initial = 5.0,
                         .unit = "K/s",
                         .limits = {0.01, 1000}}}},
        [](Context& device) { return std::make_unique<Heater>(device); }};
  };
}
