#pragma once

#include <zmq.hpp>

#include <vector>

#include "config/config.h"
#include "live/live_feed.h"

namespace trainline::bridge {

// One train as a message of the Karabo bridge protocol 2.2: pairs of header and payload.
std::vector<zmq::message_t> encode_train(const DetectorConfig& detector, const LiveFrames& frames);

}  // namespace trainline::bridge
