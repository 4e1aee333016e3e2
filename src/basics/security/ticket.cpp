#include "security/ticket.h"

#include <fmt/core.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string.hpp>

namespace trainline::security {
namespace {

constexpr const char* kPurpose = "trainline ticket\n";

}  // namespace

std::string make_ticket(const Credentials& own, WallTime now) {
  const std::string claim =
      fmt::format("{}.{}", rank_name(own.rank), (now + kTicketLife).time_since_epoch() / 1s);
  return claim + "." + boost::algorithm::hex_lower(sign(own.key, kPurpose + claim));
}

std::optional<Rank> rank_of_ticket(const std::string& ticket, const Credentials& own,
                                   WallTime now) {
  std::vector<std::string> parts;
  boost::split(parts, ticket, [](char letter) { return letter == '.'; });
  const auto* rank = std::ranges::find(kRanks, parts.front(), rank_name);
  if (parts.size() != 3 || rank == kRanks.end()) return std::nullopt;
  if (std::strtoll(parts[1].c_str(), nullptr, 10) < now.time_since_epoch() / 1s)
    return std::nullopt;
  try {
    const bool genuine = is_signed_by(own.certificate(*rank), kPurpose + parts[0] + "." + parts[1],
                                      boost::algorithm::unhex(parts[2]));
    return genuine ? std::optional(*rank) : std::nullopt;
  } catch (const boost::algorithm::hex_decode_error&) {
    return std::nullopt;
  }
}

}  // namespace trainline::security
