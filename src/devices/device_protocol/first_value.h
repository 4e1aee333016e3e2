#pragma once

namespace trainline::devices {

// Begins the cause of a write that a device with no driver has kept, but could not apply.
inline constexpr const char* kKeptToStartWith = "it is kept as the value to start with, but ";

}  // namespace trainline::devices
