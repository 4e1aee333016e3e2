#include "udp/udp_checks.h"

#include <fmt/core.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <cstring>
#include <memory>

#include "base/descriptor.h"
#include "sources/jungfrau_packet.h"
#include "udp/intake_process.h"

namespace trainline {
namespace {

constexpr int kLeastMtu = jungfrau::kPacketBytes + 28;  // With the headers of UDP and IP.

}  // namespace

std::pair<std::string, int> interface_of(in_addr address) {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) throw std::system_error(errno, std::generic_category());
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> all(first, &::freeifaddrs);
  const Descriptor socket(::socket(AF_INET, SOCK_DGRAM, 0), "socket");
  std::pair<std::string, int> best;
  for (const ifaddrs* it = first; it != nullptr; it = it->ifa_next) {
    if (it->ifa_addr == nullptr || it->ifa_addr->sa_family != AF_INET) continue;
    const in_addr own = reinterpret_cast<const sockaddr_in*>(it->ifa_addr)->sin_addr;
    const bool matches = (it->ifa_flags & IFF_LOOPBACK) != 0
                             ? ntohl(address.s_addr) >> 24U == IN_LOOPBACKNET
                             : address.s_addr == INADDR_ANY;
    if (!matches && own.s_addr != address.s_addr) continue;
    ifreq request{};
    std::strncpy(request.ifr_name, it->ifa_name, IFNAMSIZ - 1);
    if (::ioctl(socket.get(), SIOCGIFMTU, &request) == 0 && request.ifr_mtu > best.second) {
      best = {it->ifa_name, request.ifr_mtu};
    }
  }
  return best;
}

std::optional<UdpFlaw> check_socket_buffer(std::size_t granted, std::size_t needed) {
  if (granted >= needed) return std::nullopt;
  return UdpFlaw{
      fmt::format("a socket may buffer {:.1f} MB, and the detector's packets need {:.1f}",
                  static_cast<double>(granted) / 1e6, static_cast<double>(needed) / 1e6),
      fmt::format("Run `sysctl -w net.core.rmem_max={}` as root, add that to /etc/sysctl.conf, and "
                  "restart the front-end.",
                  needed)};
}

std::vector<UdpFlaw> check_udp(const Config& config, unsigned module) {
  const IntakeSettings settings = IntakeSettings::of(config, module);
  std::vector<UdpFlaw> flaws;
  if (auto flaw =
          check_socket_buffer(socket_bytes_granted(settings.socket_bytes), settings.socket_bytes)) {
    flaws.push_back(std::move(*flaw));
  }
  const auto [interface, mtu] = interface_of(udp_address(settings.host, 0).sin_addr);
  if (interface.empty()) {
    flaws.push_back({fmt::format("no interface has the address {}", settings.host),
                     "Set detector.udp_host to the address that the detector sends to."});
  } else if (mtu < kLeastMtu) {
    flaws.push_back(
        {fmt::format("{} has an MTU of {}, and the detector's packets need {}", interface, mtu,
                     kLeastMtu),
         fmt::format("Run `ip link set {} mtu 9000`, and allow jumbo frames on the switch.",
                     interface)});
  }
  if (is_intake_running(settings.folder)) return flaws;
  for (const std::uint16_t port : settings.ports) {
    const Descriptor socket(::socket(AF_INET, SOCK_DGRAM, 0), "socket");
    const sockaddr_in address = udp_address(settings.host, port);
    if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 &&
        errno == EADDRINUSE) {
      flaws.push_back({fmt::format("another program has UDP port {}", port),
                       "Stop it, or change detector.udp_port."});
    }
  }
  return flaws;
}

}  // namespace trainline
