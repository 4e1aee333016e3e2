#include "console/guard.h"

#include <fmt/format.h>
#include <boost/algorithm/string.hpp>
#include <boost/asio/ip/address.hpp>

#include <algorithm>

namespace trainline::console {
namespace {

bool is_ours(const std::string& authority, const std::vector<std::string>& names) {
  const std::string host = authority.starts_with('[') ? authority.substr(1, authority.find(']') - 1)
                                                      : authority.substr(0, authority.find(':'));
  boost::system::error_code not_numeric;
  boost::asio::ip::make_address(host, not_numeric);
  return !not_numeric || std::ranges::count(names, host) != 0;
}

}  // namespace

std::optional<std::string> objection_to(const http::Request& request,
                                        const std::vector<std::string>& names) {
  const std::string authority = boost::to_lower_copy(request.header("host"));
  if (!is_ours(authority, names)) {
    return fmt::format("Open the console by its numeric address, or as {}.",
                       fmt::join(names, " or "));
  }
  // A link from elsewhere may lead to the page, but nothing from elsewhere may reach the hall.
  if (!request.path.starts_with("/api/")) return std::nullopt;

  const std::string origin = boost::to_lower_copy(request.header("origin"));
  const std::string site = request.header("sec-fetch-site");
  if ((!origin.empty() && origin != "http://" + authority && origin != "https://" + authority) ||
      (!site.empty() && site != "same-origin" && site != "none")) {
    return "The console takes no requests from other web pages.";
  }
  // No form can send this type, and no script elsewhere can without a permission that is never
  // given.
  if (request.method == "POST" && !request.header("content-type").starts_with("application/json")) {
    return "A command must have the content type application/json.";
  }
  return std::nullopt;
}

}  // namespace trainline::console
