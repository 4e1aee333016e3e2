#pragma once

#include <netinet/in.h>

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

// Of the interfaces that have this address, the one with the largest MTU, and that. Empty if there
// is none.
std::pair<std::string, int> interface_of(in_addr address);

}  // namespace trainline
