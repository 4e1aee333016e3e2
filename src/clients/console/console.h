#pragma once

#include "config/config.h"
#include "console/run_describer.h"

namespace trainline::console {

std::string url_of(const Config& config, NodeId control);
// Of this process's rank. It is a secret, or empty if the hall needs none.
std::string new_ticket(const Config& config);
std::string login_url_of(const Config& config, NodeId control, const std::string& ticket);

// Serves the web console at a control node's console port, until a signal ends the process.
// Throws if it cannot listen.
[[noreturn]] void serve(const Config& config, NodeId control, RunDescriber describer);

}  // namespace trainline::console
