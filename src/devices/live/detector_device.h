#pragma once

#include "config/config.h"
#include "device_sdk/device_class.h"

namespace trainline {

// The device class "detector": the live results, as properties.
devices::DeviceClass detector_class(const Config& config);

}  // namespace trainline
