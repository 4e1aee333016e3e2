#pragma once

#include <optional>

#include "config/addresses.h"
#include "config/fingerprint.h"

namespace trainline::devices {

// A broker's name is NODE@FINGERPRINT, and it gives that name in its greeting. nats.c does not show
// the name, so this makes a connection of its own. Nothing if no broker of a hall greets in 2 s.
std::optional<HallFingerprint> hall_of_broker(const Address& broker);

}  // namespace trainline::devices
