#pragma once

#include <atomic>
#include <thread>

#include "device_client/client.h"

namespace trainline {

// Follows the motor that carries the synthetic sample.
class SampleMotor {
 public:
  // Throws if the configuration has no such device.
  explicit SampleMotor(const Config& config);
  ~SampleMotor();

  // How much of the sample is in the beam, from 0 to 1. It is 0 until the motor has been heard.
  // Any thread may ask.
  [[nodiscard]] double overlap() const { return overlap_; }

 private:
  devices::Client client_;
  devices::Subscription positions_;
  std::atomic<double> overlap_ = 0;
  std::jthread thread_;
};

}  // namespace trainline
