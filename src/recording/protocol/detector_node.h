#pragma once

#include <functional>
#include <memory>

#include "config/config.h"
#include "protocol/node.h"

namespace trainline {

// Makes a front-end or a builder on this host, under this configuration.
using MakeNode = std::function<std::unique_ptr<Node>(Host&, const Config&)>;

// A further detector's node is made under that detector's view of the hall (Config::view_of), and
// on a host that numbers the detector's nodes from 0. So its logic is the main detector's.
std::unique_ptr<Node> make_for_its_detector(Host& host, const Config& hall, const MakeNode& make);

}  // namespace trainline
