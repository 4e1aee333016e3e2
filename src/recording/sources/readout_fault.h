#pragma once

#include <cstdint>
#include <string>

#include "catalog/verdict.h"

namespace trainline {

// The cause of missing packets that are no fault of the detector or the wire.
inline constexpr const char* kDroppedHere =
    "sent packets while the front-end's own socket or buffer was full";

// Why a front-end does not have its module's frames of a train.
struct ReadoutFault {
  Reason reason = Reason::bad_readout;
  std::string cause;  // It completes "The detector ...". Empty if the reason says it all.
  std::uint32_t lost_packets = 0;
};

}  // namespace trainline
