#pragma once

#include <functional>
#include <memory>

#include "config/config.h"
#include "sources/source.h"

namespace trainline {

// A JUNGFRAU module that sends datagrams. This starts the module's intake process, or takes over
// the one that an earlier front-end has left, with the packets that it has kept. Throws if the
// intake cannot be started. If `goes_on` says so as the source ends, the intake is left running.
std::unique_ptr<Source> open_udp_source(const Config& config, unsigned module,
                                        std::function<bool()> goes_on);

}  // namespace trainline
