#include "udp/origin.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <ifaddrs.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "config/addresses.h"

namespace trainline {
namespace {

constexpr Duration kAskEvery = 1s;
constexpr Duration kLastPacketsWithin = 5s;  // They may be read after their socket has closed.
constexpr std::size_t kMostSenders = 1024;
constexpr std::size_t kMostInOrdinaryFrame = 1472;  // Bytes of a datagram.

in_addr_t number_of(const sockaddr* address) {
  return reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr;
}

std::string text_of(in_addr address) {
  std::array<char, INET_ADDRSTRLEN> text{};
  return ::inet_ntop(AF_INET, &address, text.data(), text.size());
}

}  // namespace

void OriginFinder::list_networks() {
  listed_ = std::chrono::steady_clock::now();
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) return;
  networks_.clear();
  for (const ifaddrs* it = first; it != nullptr; it = it->ifa_next) {
    if (it->ifa_addr == nullptr || it->ifa_addr->sa_family != AF_INET) continue;
    networks_.push_back({number_of(it->ifa_addr), number_of(it->ifa_netmask)});
  }
  ::freeifaddrs(first);
}

Origin OriginFinder::of(const sockaddr_in& from, const sockaddr_in& to, std::size_t bytes,
                        bool was_fragmented, Instant now) {
  using enum Origin::Kind;
  const in_addr_t sender = from.sin_addr.s_addr;
  const auto is_neighbour = [&] {
    return std::ranges::any_of(networks_, [&](const Network& it) {
      return it.own == to.sin_addr.s_addr && ((it.own ^ sender) & it.mask) == 0;
    });
  };
  const bool is_loopback = ntohl(sender) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  // The list can take long, so a detector that is being heard never waits for it.
  if (!is_loopback && !is_neighbour() && now - listed_ > kAskEvery) {
    if (listed_for_.size() > kMostSenders) listed_for_.clear();
    if (listed_for_.emplace(sender, to.sin_addr.s_addr).second || was_fragmented) list_networks();
  }
  if (is_loopback || std::ranges::count(networks_, sender, &Network::own) != 0) {
    const std::optional<uid_t> user = owner_of(from, to, now);
    return {user ? local : closed_socket, from.sin_addr, user.value_or(0)};
  }
  if (!was_fragmented) return {bytes > kMostInOrdinaryFrame ? whole : small, from.sin_addr};
  return {is_neighbour() ? fragmented : afar, from.sin_addr};
}

std::optional<uid_t> OriginFinder::owner_of(const sockaddr_in& from, const sockaddr_in& to,
                                            Instant now) {
  if (owners_.size() > kMostSenders) owners_.clear();
  Owner& owner = owners_[{from.sin_addr.s_addr, from.sin_port}];
  if (owner.user && now - owner.seen < kAskEvery) return owner.user;
  if (const std::optional<uid_t> user = security::sender_of(from, to)) owner = {user, now};
  return now - owner.seen < kLastPacketsWithin ? owner.user : std::nullopt;
}

OriginGuard::OriginGuard(const Config& config)
    : users_(config), self_(::geteuid()), spans_hosts_(spans_hosts(config)) {}

std::string OriginGuard::objection_to(const Origin& origin) const {
  switch (origin.kind) {
    case Origin::Kind::whole:
      return {};
    case Origin::Kind::fragmented:
      if (spans_hosts_) return {};
      return fmt::format("{}, whose network has no jumbo frames", text_of(origin.address));
    case Origin::Kind::afar:
      return fmt::format("{}, which is in another subnet and sends no jumbo frames",
                         text_of(origin.address));
    case Origin::Kind::small:
      return fmt::format("{}, which are too small to be a detector's", text_of(origin.address));
    case Origin::Kind::local:
      if (origin.user == self_ || users_.admits(origin.user)) return {};
      return fmt::format("user {} on its machine, who is not in hall.users", origin.user);
    case Origin::Kind::closed_socket:
      break;
  }
  return "a socket on its machine that closed before its owner could be found";
}

}  // namespace trainline
