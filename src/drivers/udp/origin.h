#pragma once

#include <netinet/in.h>
#include <sys/types.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "config/config.h"
#include "security/local_users.h"

// A detector's packets have no credentials. All that can be known is where they come from.
namespace trainline {

struct Origin {
  enum class Kind : std::uint32_t {
    whole,          // From another machine in one frame, as a detector sends, whatever its address.
    fragmented,     // In several, from the subnet to which it was sent.
    afar,           // In several, from any other machine.
    local,          // From a socket of `user`.
    closed_socket,  // From this machine, by nobody knows whom.
    small           // From another machine, in a frame that any network carries.
  };
  Kind kind = Kind::whole;
  in_addr address{};
  uid_t user = 0;
};

// For the intake, which must ask while the sender's socket is still open.
class OriginFinder {
 public:
  OriginFinder() { list_networks(); }
  Origin of(const sockaddr_in& from, const sockaddr_in& to, std::size_t bytes, bool was_fragmented,
            Instant now);

 private:
  struct Network {
    in_addr_t own = 0;
    in_addr_t mask = 0;
  };
  struct Owner {
    std::optional<uid_t> user;
    Instant seen;
  };

  void list_networks();
  std::optional<uid_t> owner_of(const sockaddr_in& from, const sockaddr_in& to, Instant now);

  std::vector<Network> networks_;
  Instant listed_{};
  std::set<std::pair<in_addr_t, in_addr_t>> listed_for_;  // Senders and their destinations.
  std::map<std::pair<in_addr_t, in_port_t>, Owner> owners_;
};

// For the front-end.
class OriginGuard {
 public:
  explicit OriginGuard(const Config& config);
  // Why that cannot be the hall's detector. Empty if it can.
  [[nodiscard]] std::string objection_to(const Origin& origin) const;

 private:
  security::LocalUsers users_;
  uid_t self_;
  bool spans_hosts_;  // Then an emulator may be on another machine.
};

}  // namespace trainline
