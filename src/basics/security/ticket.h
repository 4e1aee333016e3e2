#pragma once

#include <optional>
#include <string>

#include "base/time.h"
#include "security/credentials.h"

namespace trainline::security {

// A browser's credentials: "RANK.EXPIRY.SIGNATURE", signed with that rank's key. A server needs
// neither a password nor a list of sessions to check one, so it holds on every control node.

inline constexpr Duration kTicketLife = 24h;

std::string make_ticket(const Credentials& own, WallTime now);
// Nothing if it is forged or has expired.
std::optional<Rank> rank_of_ticket(const std::string& ticket, const Credentials& own, WallTime now);

}  // namespace trainline::security
