#pragma once

#include <optional>
#include <string>

#include "base/shape.h"
#include "sources/series_messages.h"

namespace trainline::dectris {

struct Parsed {
  std::optional<SeriesMessage> message;  // Nothing if it is malformed, or of an unknown type.
  std::string flaw;                      // It completes "The detector ...". Empty if all is well.
};

// One message of stream V2, for a detector of this shape. It takes any bytes. An image's chunks
// share the message's memory.
Parsed parse_message(const Bytes& message, const Shape& shape);

}  // namespace trainline::dectris
