#include "launch/broker_key.h"

#include <boost/algorithm/hex.hpp>

#include "security/pki.h"
#include "security/stream_server.h"

namespace trainline {

BrokerKey::BrokerKey(const Config& config, NodeId self) {
  if (spans_hosts(config)) return;
  password_ = boost::algorithm::hex(security::random_bytes(16));
  server_ = std::make_unique<security::StreamServer>(
      listen_address(config, self, Service::broker_key),
      security::Guard(config, self, security::Admit::any_rank), 1,
      [line = password_ + '\n'](security::Stream stream, const security::StreamServer::Seat&) {
        boost::system::error_code ignored;
        // A new socket has room for it.
        stream.next_layer().socket().send(boost::asio::buffer(line), 0, ignored);
      });
}

BrokerKey::~BrokerKey() = default;

}  // namespace trainline
