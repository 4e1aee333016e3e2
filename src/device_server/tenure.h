#pragma once

#include <optional>
#include <string>

#include "device_protocol/directory.h"

namespace trainline::devices {

// Keeps two servers from driving one device, as after a change to the configuration that only some
// have read. Each says what it claims before it starts, and then every second. Where claims
// overlap, the server that began driving first tells the other to stop. Free of sockets and clocks.
class Tenure {
 public:
  Tenure(std::string server, Incarnation incarnation, const Directory& directory);

  [[nodiscard]] const Claim& claim() const { return claim_; }
  void begin_driving(WallTime wall) { claim_.driving_since = wall; }

  // What to tell the sender of `other`, if it must stop.
  [[nodiscard]] std::optional<Conflict> judge(const std::string& sender, const Claim& other) const;

 private:
  std::string server_;
  const Directory& directory_;
  Claim claim_;
};

}  // namespace trainline::devices
