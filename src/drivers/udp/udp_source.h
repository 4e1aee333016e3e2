#pragma once

#include <memory>

#include "config/config.h"
#include "sources/source.h"

namespace trainline {

// A JUNGFRAU module that sends datagrams. This starts the module's intake process, or takes over
// the one that a crashed front-end has left, with the packets that it has kept. Throws if the
// intake cannot be started.
std::unique_ptr<Source> open_udp_source(const Config& config, unsigned module);

}  // namespace trainline
