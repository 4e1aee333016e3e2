#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "device_protocol/directory.h"

namespace trainline::devices {

// The process that runs a server.
struct ProcessIdentity {
  std::string host;
  std::string boot;       // Differs between machines, and after a reboot.
  std::string container;  // Within which `pid` has a meaning.
  std::int32_t pid = 0;
  std::string folder;  // Names the lock that it holds. A copy of the folder has another.

  static ProcessIdentity this_process(std::string folder);

  // Whether this process, which holds its own folder's lock, can prove that `other` has ended.
  // Silence proves nothing. In a hall of `one_machine`, no other machine can have a server.
  [[nodiscard]] bool has_outlived(const ProcessIdentity& other, bool one_machine) const;
};

// Says that a server may be driving some devices.
struct Claim {
  std::string server;
  ProcessIdentity holder;
  std::vector<TablePlacement> placements;
  std::uint32_t device_servers = 0;

  // One of `devices` that the claim covers.
  [[nodiscard]] std::optional<std::string> any_of(
      const std::vector<Directory::Entry>& devices) const;
};

// Together they cover `devices`, which are all that the server hosts. Each fits one request.
std::vector<Claim> claims_for(const std::vector<Directory::Entry>& devices,
                              const Directory& directory, const ProcessIdentity& holder);

std::string encode_claim(const Claim& claim);
// Nothing if it is malformed, or of another format.
std::optional<Claim> decode_claim(std::string_view bytes);

}  // namespace trainline::devices
