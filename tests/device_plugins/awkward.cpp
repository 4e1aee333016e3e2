// A device whose driver misbehaves on command, and one that takes any command at once.

#include <csignal>
#include <thread>

#include "device_sdk/device_class.h"

namespace trainline::devices {
namespace {

class Awkward : public Driver {
 public:
  explicit Awkward(Context& device) : device_(device) {}

  Progress call(std::string_view command, std::span<const Value> arguments) override {
    if (command == "throw") throw std::runtime_error("the cable is out");
    if (command == "refuse") throw Refusal("the hardware said no");
    if (command == "stop") return Progress::finished;
    const Duration span = from_seconds(std::get<double>(arguments[0]));
    if (command == "dieUnderway") {
      device_.after(span, [] { throw std::runtime_error("the motor burnt out"); });
      return Progress::underway;
    }
    std::this_thread::sleep_for(span);
    return Progress::finished;
  }

 private:
  Context& device_;
};

// It stops answering once it is off.
class Supply : public Driver {
 public:
  explicit Supply(Context& device) : device_(device) {}

  Progress call(std::string_view command, std::span<const Value> /*arguments*/) override {
    if (command == "tripAndDie") {
      device_.after(0s, [this] {
        device_.publish("volts", 0.0);
        (void)std::raise(SIGKILL);
      });
      return Progress::underway;
    }
    device_.after(0s, [this] {
      device_.publish("volts", 0.0);
      device_.finish();
      throw std::runtime_error("no answer");
    });
    return Progress::underway;
  }

 private:
  Context& device_;
};

}  // namespace
}  // namespace trainline::devices

TRAINLINE_DEVICE_PLUGIN(classes) {
  using namespace trainline::devices;
  classes["awkward"] = [](Options& /*options*/) -> Blueprint {
    return {{.properties = {{.name = "level", .access = Access::setting, .initial = 1.0},
                            {.name = "label", .type = Type::text, .access = Access::setting},
                            {.name = "curve", .type = Type::numbers, .access = Access::setting}},
             .commands = {{.name = "throw"},
                          {.name = "refuse"},
                          {.name = "block", .arguments = {{.name = "seconds"}}},
                          {.name = "dieUnderway", .arguments = {{.name = "seconds"}}}}},
            [](Context& device) { return std::make_unique<Awkward>(device); }};
  };
  classes["supply"] = [](Options& /*options*/) -> Blueprint {
    return {{.properties = {{.name = "volts", .access = Access::setting, .initial = 0.0}},
             .commands = {{.name = "off"}, {.name = "tripAndDie"}}},
            [](Context& device) { return std::make_unique<Supply>(device); }};
  };
  classes["stage"] = [](Options& /*options*/) -> Blueprint {
    return {{.properties = {{.name = "aim", .access = Access::target},
                            {.name = "level", .access = Access::setting},
                            {.name = "serial", .type = Type::integer, .access = Access::setting}},
             .commands = {{.name = "stop", .arguments = {{.name = "label"}}},
                          {.name = "block", .arguments = {{.name = "seconds"}}}}},
            [](Context& device) { return std::make_unique<Awkward>(device); }};
  };
}
