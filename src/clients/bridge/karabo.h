#pragma once

#include <zmq.hpp>

#include <optional>
#include <vector>

#include "config/config.h"
#include "live/live_feed.h"
#include "stream/streamed_train.h"

namespace trainline::bridge {

// One train as a message of the Karabo bridge protocol 2.2: pairs of header and payload. `further`
// is set if further sources were asked for, and has those that are due.
std::vector<zmq::message_t> encode_train(const DetectorConfig& detector, const LiveFrames& frames,
                                         const std::optional<std::vector<StreamedSource>>& further);

}  // namespace trainline::bridge
