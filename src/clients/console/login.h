#pragma once

#include <memory>
#include <optional>

#include "console/ended_tickets.h"
#include "http/server.h"
#include "security/credentials.h"

namespace trainline::console {

inline constexpr const char* kLoginPath = "/login";
inline constexpr const char* kLogoutPath = "/api/logout";

// Who is logged in, in a hall that has credentials.
class Logins {
 public:
  Logins(const Config& config, NodeId self);

  // The one in the request's cookie, or its bearer token. It may be no good.
  [[nodiscard]] std::string ticket_in(const http::Request& request) const;
  [[nodiscard]] std::optional<security::Rank> rank_of(const http::Request& request) const;

  // Moves a good ticket from the address to a cookie, and so out of the address bar. A browser that
  // has a higher rank keeps it, since all its pages share the cookie.
  [[nodiscard]] http::Response log_in(const http::Request& request) const;
  // Ends the request's ticket.
  http::Response log_out(const http::Request& request);
  // The same dialogue, which hangs up once the request's ticket has logged out.
  [[nodiscard]] http::Dialogue until_log_out(const http::Request& request,
                                             http::Dialogue dialogue) const;

  [[nodiscard]] const EndedTickets& ended() const { return ended_; }

 private:
  [[nodiscard]] std::optional<security::Rank> rank_of_ticket(const std::string& ticket) const;

  std::shared_ptr<const security::Credentials> own_;
  EndedTickets ended_;
};

http::Response ask_to_log_in(const http::Request& request);

}  // namespace trainline::console
