#include "security/ticket.h"

#include <fmt/core.h>

#include <boost/algorithm/hex.hpp>

namespace trainline::security {
namespace {

constexpr const char* kPurpose = "trainline ticket\n";

}  // namespace

std::string make_ticket(const Credentials& own, WallTime now) {
  const std::string claim =
      fmt::format("{}.{}.{}", rank_name(own.rank), (now + kTicketLife).time_since_epoch() / 1s,
                  boost::algorithm::hex_lower(random_bytes(8)));
  return claim + "." + boost::algorithm::hex_lower(sign(own.key, kPurpose + claim));
}

std::optional<Rank> rank_of_ticket(const std::string& ticket, const Credentials& own,
                                   WallTime now) {
  const std::string claim = claim_of(ticket);
  const auto* rank = std::ranges::find(kRanks, claim.substr(0, claim.find('.')), rank_name);
  if (rank == kRanks.end() || has_expired(claim, now)) return std::nullopt;
  try {
    const bool genuine = is_signed_by(own.certificate(*rank), kPurpose + claim,
                                      boost::algorithm::unhex(ticket.substr(claim.size() + 1)));
    return genuine ? std::optional(*rank) : std::nullopt;
  } catch (const boost::algorithm::hex_decode_error&) {
    return std::nullopt;
  }
}

std::string claim_of(const std::string& ticket) { return ticket.substr(0, ticket.rfind('.')); }

bool has_expired(const std::string& claim, WallTime now) {
  const std::size_t dot = claim.find('.');
  return dot == std::string::npos ||
         std::strtoll(claim.c_str() + dot + 1, nullptr, 10) < now.time_since_epoch() / 1s;
}

}  // namespace trainline::security
