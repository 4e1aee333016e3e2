#pragma once

#include <optional>
#include <string>

#include "config/addresses.h"
#include "config/fingerprint.h"
#include "security/local_users.h"

namespace trainline::devices {

// What comes before each call of a broker, in a hall without credentials.
class BrokerHall {
 public:
  struct Entry {
    std::string password;   // Empty if the broker cannot be used now.
    std::string objection;  // Why it is another hall's, if it is.
  };

  BrokerHall(const Config& config, NodeId control);

  // A broker's name is NODE@FINGERPRINT, and it gives that name in its greeting. nats.c does not
  // show the name, so this makes a connection of its own. Its node then tells the password. Each
  // may take 2 s.
  [[nodiscard]] Entry ask_to_enter(const Address& broker) const;

 private:
  ExpectedHall hall_;
  security::LocalUsers users_;
  std::uint16_t key_port_;
};

// How long a broker takes to greet a new caller, which is two round trips. Nothing after 2 s.
std::optional<Duration> time_to_greeting(const Address& broker);

}  // namespace trainline::devices
