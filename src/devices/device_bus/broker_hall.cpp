#include "device_bus/broker_hall.h"

#include <boost/asio/ip/tcp.hpp>
#include <nlohmann/json.hpp>

#include <array>

namespace trainline::devices {

std::optional<HallFingerprint> hall_of_broker(const Address& broker) {
  boost::asio::ip::tcp::iostream stream;
  stream.expires_after(2s);
  stream.connect(boost::asio::ip::tcp::v4(), broker.host, std::to_string(broker.port));
  std::array<char, 4096> line{};  // INFO {"server_name": ...}
  if (!stream.ignore(5).getline(line.data(), line.size())) return std::nullopt;
  auto info = nlohmann::json::parse(line.data(), nullptr, /*allow_exceptions=*/false);
  if (!info.is_object() || !info["server_name"].is_string()) return std::nullopt;
  const auto name = info["server_name"].get<std::string>();
  return HallFingerprint::parse(name.substr(name.find('@') + 1));
}

}  // namespace trainline::devices
