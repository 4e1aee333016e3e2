#pragma once

#include <memory>
#include <string>

#include "config/config.h"

namespace trainline {
namespace security {
class StreamServer;
}

// Without TLS, NATS cannot tell who calls it. So in a hall on one machine it asks for a password,
// which this tells the hall's users, as one line.
class BrokerKey {
 public:
  BrokerKey(const Config& config, NodeId self);
  ~BrokerKey();

  [[nodiscard]] const std::string& password() const { return password_; }

 private:
  std::string password_;
  std::unique_ptr<security::StreamServer> server_;  // None in a hall with credentials.
};

}  // namespace trainline
