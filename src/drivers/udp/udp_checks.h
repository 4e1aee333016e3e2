#pragma once

#include <string>
#include <vector>

#include "config/config.h"

namespace trainline {

struct UdpFlaw {
  std::string found;
  std::string fix;
};

// What on this machine would make the module's front-end lose packets.
std::vector<UdpFlaw> check_udp(const Config& config, unsigned module);

}  // namespace trainline
