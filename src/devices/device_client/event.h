#pragma once

#include <cstdint>
#include <string_view>

#include "device_sdk/value.h"

namespace trainline::devices {

// What a subscriber is told. The names live as long as the subscription.
struct Event {
  enum class Kind : std::uint8_t {
    change,   // The next one: since the property's last event, it has had no other.
    current,  // The present value: at the start, and after `gap` or `stale`.
    gap,      // Changes of this device were skipped.
    stale,    // Its server is out of reach. Current values follow when it is back.
    horizon,  // Only on request. `device` names a server, all of whose changes up to the time are
              // in. Just before it come its exceptions, each with a `device` and a `property`.
  };
  Kind kind{};
  std::string_view device;
  std::string_view property;
  Reading reading;
  bool late =
      false;  // Of a change: its server was paused, so it may have happened before its time.
  std::string_view unit;       // Of a current value.
  bool is_doubt_mark = false;  // Only on request. As in Change.
};

}  // namespace trainline::devices
