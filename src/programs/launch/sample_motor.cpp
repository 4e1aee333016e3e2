#include "launch/sample_motor.h"

#include <cmath>

namespace trainline {

SampleMotor::SampleMotor(const Config& config)
    : client_(config),
      positions_(client_.watch({config.detector.sample_motor}, {.properties = {"actualPosition"}})),
      thread_([this, detector = config.detector](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          for (const devices::Event& event : positions_.next(1s)) {
            const double* position = std::get_if<double>(&event.reading.value);
            if (position == nullptr) continue;
            const double off = (*position - detector.sample_position) / detector.sample_width;
            overlap_ = std::exp(-off * off / 2);
          }
        }
      }) {}

SampleMotor::~SampleMotor() {
  thread_.request_stop();
  positions_.close();
}

}  // namespace trainline
