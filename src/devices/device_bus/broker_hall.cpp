#include "device_bus/broker_hall.h"

#include <boost/asio/ip/tcp.hpp>
#include <nlohmann/json.hpp>

#include <array>

namespace trainline::devices {
namespace {

struct Greeting {
  std::string line;  // Empty if none came.
  std::string objection;
};

void call(boost::asio::ip::tcp::iostream& stream, const Address& server) {
  stream.expires_after(2s);
  stream.connect(boost::asio::ip::tcp::v4(), server.host, std::to_string(server.port));
}

Greeting greeting_of(const Address& server, const security::LocalUsers& users) {
  boost::asio::ip::tcp::iostream stream;
  call(stream, server);
  if (!stream) return {};
  const std::string objection = users.objection_to_server(stream.socket().native_handle());
  if (objection.starts_with(kAnotherHall)) return {.objection = objection};
  std::array<char, 4096> line{};
  if (!objection.empty() || !stream.getline(line.data(), line.size())) return {};
  return {.line = line.data()};
}

// From: INFO {"server_name": ...}
std::optional<HallFingerprint> hall_in(const std::string& line) {
  auto info =
      nlohmann::json::parse(line.substr(line.find(' ') + 1), nullptr, /*allow_exceptions=*/false);
  if (!info.is_object() || !info["server_name"].is_string()) return std::nullopt;
  const auto name = info["server_name"].get<std::string>();
  return HallFingerprint::parse(name.substr(name.find('@') + 1));
}

}  // namespace

std::optional<Duration> time_to_greeting(const Address& broker) {
  const Instant began = std::chrono::steady_clock::now();
  boost::asio::ip::tcp::iostream stream;
  call(stream, broker);
  if (char first = 0; !stream.get(first)) return std::nullopt;
  return std::chrono::steady_clock::now() - began;
}

BrokerHall::BrokerHall(const Config& config, NodeId control)
    : hall_(config, control),
      users_(config),
      key_port_(address_of(config, control, Service::broker_key).port) {}

BrokerHall::Entry BrokerHall::ask_to_enter(const Address& broker) const {
  const Greeting greeting = greeting_of(broker, users_);
  const std::optional<HallFingerprint> theirs = hall_in(greeting.line);
  const std::string objection = theirs ? hall_.objection_to(*theirs) : greeting.objection;
  if (!theirs || !objection.empty()) return {.objection = objection};
  return {.password = greeting_of({broker.host, key_port_}, users_).line};
}

}  // namespace trainline::devices
