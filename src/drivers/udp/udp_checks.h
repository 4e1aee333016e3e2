#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/config.h"

namespace trainline {

struct UdpFlaw {
  std::string found;
  std::string fix;
};

// Nothing if a socket was granted all that the intake asks for.
std::optional<UdpFlaw> check_socket_buffer(std::size_t granted, std::size_t needed);

// What on this machine would make the module's front-end lose packets.
std::vector<UdpFlaw> check_udp(const Config& config, unsigned module);

}  // namespace trainline
