#pragma once

#include <netinet/in.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "config/config.h"
#include "udp/packet_log.h"

// The intake is a small process that only moves a module's datagrams from its sockets to a
// PacketLog. It outlives a crash of its front-end, and goes on while that is paused.
namespace trainline {

struct IntakeSettings {
  std::filesystem::path folder;  // The front-end's.
  std::string host;
  std::vector<std::uint16_t> ports;
  std::size_t socket_bytes = 0;  // For each port.
  std::size_t log_bytes = 0;
  unsigned intakes = 1;  // On this machine.

  static IntakeSettings of(const Config& config, unsigned module);
  // The arguments of `trainline intake`.
  [[nodiscard]] std::vector<std::string> arguments() const;
  [[nodiscard]] std::uint64_t hash() const;
};

// Throws if the host has no IPv4 address.
sockaddr_in udp_address(const std::string& host, std::uint16_t port);
// The receive buffer that this user gets when asking for `bytes`.
std::size_t socket_bytes_granted(std::size_t bytes);

// Returns when the front-end has stopped, or has been gone for a while.
void run_intake(const IntakeSettings& settings);

// The log of the folder's intake. Null if none is running.
std::unique_ptr<PacketLog> open_running_intake(const std::filesystem::path& folder);
bool is_intake_running(const std::filesystem::path& folder);

}  // namespace trainline
