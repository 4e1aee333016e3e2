#include "console/login.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "security/ticket.h"

namespace trainline::console {
namespace {

constexpr const char* kCookieRules = "; Path=/; Secure; HttpOnly; SameSite=Lax";

// Browsers share a host's cookies among its ports, on which other halls may be.
std::string cookie_start(const security::Credentials& own) {
  return fmt::format("__Host-trainline-{:08x}=", own.hall);
}

std::string ticket_of(const http::Request& request, const security::Credentials& own) {
  constexpr std::string_view kBearer = "Bearer ";
  const std::string authorization = request.header("authorization");
  if (authorization.starts_with(kBearer)) return authorization.substr(kBearer.size());
  const std::string cookies = request.header("cookie");
  const std::string start = cookie_start(own);
  const std::size_t at = cookies.find(start);
  if (at == std::string::npos) return {};
  const std::string rest = cookies.substr(at + start.size());
  return rest.substr(0, rest.find(';'));
}

}  // namespace

Logins::Logins(const Config& config, NodeId self)
    : own_(security::credentials_of(config)), ended_(config, self) {}

std::string Logins::ticket_in(const http::Request& request) const {
  return ticket_of(request, *own_);
}

std::optional<security::Rank> Logins::rank_of_ticket(const std::string& ticket) const {
  if (ended_.has(ticket)) return std::nullopt;
  return security::rank_of_ticket(ticket, *own_, std::chrono::system_clock::now());
}

std::optional<security::Rank> Logins::rank_of(const http::Request& request) const {
  return rank_of_ticket(ticket_in(request));
}

http::Response Logins::log_in(const http::Request& request) const {
  if (!request.query || !request.query->contains("ticket")) return ask_to_log_in(request);
  const std::string& ticket = request.query->at("ticket");
  const auto rank = rank_of_ticket(ticket);
  if (!rank) return ask_to_log_in(request);
  http::Response response{.status = 303, .headers = {{"Location", "/"}}};
  if (rank_of(request) <= rank) {
    response.headers["Set-Cookie"] = cookie_start(*own_) + ticket + kCookieRules;
  }
  return response;
}

http::Response Logins::log_out(const http::Request& request) {
  if (rank_of(request)) ended_.end(ticket_in(request));
  return {.content_type = "application/json",
          .body = "{}",
          .headers = {{"Set-Cookie", cookie_start(*own_) + kCookieRules + "; Max-Age=0"}}};
}

http::Dialogue Logins::until_log_out(const http::Request& request, http::Dialogue dialogue) const {
  return [this, ticket = ticket_in(request), dialogue = std::move(dialogue)](http::Answer answer) {
    if (!ended_.has(ticket)) dialogue(std::move(answer));
  };
}

http::Response ask_to_log_in(const http::Request& request) {
  const std::string advice =
      "To log in, run `trainline console` and open the address that it prints.";
  if (!request.path.starts_with("/api/")) return {.status = 401, .body = advice + '\n'};
  return {.status = 401,
          .content_type = "application/json",
          .body = nlohmann::json{{"outcome", "refused"}, {"cause", advice}}.dump()};
}

}  // namespace trainline::console
