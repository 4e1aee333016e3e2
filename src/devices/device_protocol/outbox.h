#pragma once

#include <map>
#include <vector>

#include "device_protocol/messages.h"

namespace trainline::devices {

// What protocol logic wants sent. Messages for one peer share an envelope, so that a client with
// thousands of streams costs the brokers no more than a client with one.
using Outbox = std::map<Peer, std::vector<Message>>;

}  // namespace trainline::devices
