#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "config/addresses.h"
#include "device_bus/broker_hall.h"
#include "security/credentials.h"

namespace trainline::devices {

// A connection to one NATS server, made again whenever it breaks. nats.c blocks its caller when
// the server stops reading, so a thread of the link's own does the publishing.
class BrokerLink {
 public:
  // Runs on a thread of nats.c, never after the link's destructor has returned.
  using Handler = std::function<void(std::string_view subject, std::string_view bytes)>;
  enum class Health : std::uint8_t { first_attempt, up, down };

  // Without credentials the connection is plain, and is made only to a broker of `hall`.
  BrokerLink(const Address& broker, std::shared_ptr<const security::Credentials> credentials,
             BrokerHall hall, std::vector<std::string> subjects, Handler handler);
  // Gives what is queued a moment to leave, but does not wait for a server that is stuck.
  ~BrokerLink();

  // Waits for the work that comes before the first call, and never for the network.
  void await_prepared() const;
  // Calls this server from now on, or none.
  void redirect(const std::optional<Address>& broker);
  // Never blocks. Dropped while the link is down, or when too much is queued.
  void publish(std::string subject, std::shared_ptr<const std::string> bytes);
  [[nodiscard]] Health health() const;
  // Why the broker that answered last is another hall's. Empty if it is not.
  [[nodiscard]] std::string objection() const;

 private:
  struct Shared;
  class Connection;

  std::shared_ptr<Shared> shared_;
  std::thread thread_;
};

}  // namespace trainline::devices
