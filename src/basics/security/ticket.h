#pragma once

#include <optional>
#include <string>

#include "base/time.h"
#include "security/credentials.h"

namespace trainline::security {

// A browser's credentials: "RANK.EXPIRY.SERIAL.SIGNATURE", signed with that rank's key. A server
// needs neither a password nor a list of sessions to check one, so it holds on every control node.
// Earlier releases give no serial.

inline constexpr Duration kTicketLife = 24h;

std::string make_ticket(const Credentials& own, WallTime now);
// Nothing if it is forged or has expired.
std::optional<Rank> rank_of_ticket(const std::string& ticket, const Credentials& own, WallTime now);
// All but the signature, which has several spellings. It names the ticket, and is no secret.
std::string claim_of(const std::string& ticket);
bool has_expired(const std::string& claim, WallTime now);

}  // namespace trainline::security
