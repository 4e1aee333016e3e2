#pragma once

#include "device_sdk/device_class.h"

namespace trainline::devices {

// Simulated hardware, written against the SDK alone.
Blueprint counter_class(Options& options);
Blueprint motor_class(Options& options);
Blueprint valve_class(Options& options);
Blueprint camera_class(Options& options);

inline Classes built_in_classes() {
  return {{"counter", counter_class},
          {"motor", motor_class},
          {"valve", valve_class},
          {"camera", camera_class}};
}

}  // namespace trainline::devices
