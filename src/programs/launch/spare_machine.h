#pragma once

#include <string>

#include "config/config.h"

namespace trainline {

// Makes this process the spare on this machine, until SIGTERM or SIGINT. Throws ConfigError if the
// machine is none of spares.hosts.
void run_spare(const Config& config);

// The configuration under which the spare on `host` runs this front-end.
Config standing_in(Config config, NodeId frontend, const std::string& host);

}  // namespace trainline
