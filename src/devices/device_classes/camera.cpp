#include <algorithm>
#include <cmath>
#include <random>

#include "device_classes/classes.h"

namespace trainline::devices {
namespace {

constexpr double kSaturation = 4095;

// Looks at a Gaussian beam spot that wanders a little.
class Camera : public Driver {
 public:
  Camera(Context& device, unsigned rows, unsigned cols)
      : device_(device), rows_(rows), cols_(cols) {}

  Progress call(std::string_view command, std::span<const Value> /*arguments*/) override {
    ++series_;
    if (command == "stop") {
      device_.set_state(State::on);
      device_.interrupt("it was stopped");
      return Progress::finished;
    }
    device_.set_state(State::acquiring);
    const bool once = command == "snap";
    expose(device_.number("exposureTime"), once);
    return once ? Progress::underway : Progress::finished;
  }

 private:
  void expose(double seconds, bool once) {
    device_.after(from_seconds(seconds), [this, once, series = series_] {
      if (series != series_) return;
      read_out();
      if (once) {
        device_.set_state(State::on);
        device_.finish();
      } else {
        expose(std::max(1 / device_.number("frameRate"), device_.number("exposureTime")), false);
      }
    });
  }

  std::vector<double> profile(unsigned size) {
    const double centre = size * std::normal_distribution(0.5, 0.01)(random_);
    std::vector<double> heights(size);
    for (unsigned at = 0; at < size; ++at) {
      heights[at] = std::exp(-0.5 * std::pow((at - centre) / (size / 10.0), 2));
    }
    return heights;
  }

  void read_out() {
    constexpr double kCountsPerSecond = 200'000;
    const double peak = kCountsPerSecond * device_.number("exposureTime");
    Image image{++frames_, std::chrono::system_clock::now(), rows_, cols_};
    std::uniform_real_distribution background(90.0, 110.0);
    const std::vector<double> across = profile(cols_);
    for (const double down : profile(rows_)) {
      for (const double height : across) {
        const double counts = std::min(kSaturation, peak * down * height + background(random_));
        image.pixels.push_back(static_cast<std::uint16_t>(counts));
      }
    }
    const std::int64_t brightest = std::ranges::max(image.pixels);
    device_.publish_image(std::move(image));
    device_.publish("peak", brightest);
    device_.publish("frameCount", static_cast<std::int64_t>(frames_));
  }

  Context& device_;
  unsigned rows_;
  unsigned cols_;
  std::uint64_t series_ = 0;
  std::uint64_t frames_ = 0;
  std::minstd_rand random_{std::random_device{}()};
};

}  // namespace

Blueprint camera_class(Options& options) {
  const auto rows = static_cast<unsigned>(options.number("rows", 240, {1, 4096}));
  const auto cols = static_cast<unsigned>(options.number("cols", 320, {1, 4096}));
  return {
      .schema = {.help = "A simulated 12-bit camera. Its images bypass the brokers.",
                 .properties = {{.name = "exposureTime",
                                 .access = Access::setting,
                                 .initial = 0.01,
                                 .unit = "s",
                                 .limits = {1e-6, 60},
                                 .allowed_in = {State::on},
                                 .help = "Of each image."},
                                {.name = "frameRate",
                                 .access = Access::setting,
                                 .initial = 10.0,
                                 .unit = "Hz",
                                 .limits = {0.01, 100},
                                 .help = "The most images a second."},
                                {.name = "frameCount",
                                 .type = Type::integer,
                                 .initial = 0,
                                 .help = "The newest image's number."},
                                {.name = "peak",
                                 .type = Type::integer,
                                 .warning = {.high = 0.9 * kSaturation},
                                 .alarm = {.high = kSaturation - 1},
                                 .help = "The newest image's brightest pixel."}},
                 .commands = {{.name = "start", .allowed_in = {State::on}, .help = "Takes images."},
                              {.name = "snap", .allowed_in = {State::on}, .help = "Takes one."},
                              {.name = "stop", .help = "Takes no more."}}},
      .make = [=](Context& device) { return std::make_unique<Camera>(device, rows, cols); }};
}

}  // namespace trainline::devices
