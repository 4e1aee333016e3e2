#include "etcd/roll_call.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <sstream>

#include "catalog/format.h"
#include "security/stream.h"

namespace trainline::etcd {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;
using asio::use_awaitable;
using asio::ip::tcp;

// A running member that is taken for absent may lead this node to vote from its disk.
constexpr Duration kAnswerWithin = 1s;

Task<> answer(security::Stream stream, std::string body) {
  stream.next_layer().expires_after(kAnswerWithin);
  co_await stream.async_handshake(security::Stream::Side::server, use_awaitable);
  beast::flat_buffer buffer;
  http::request_parser<http::empty_body> request;
  co_await http::async_read_header(stream, buffer, request, use_awaitable);
  // etcd's own calls to this port must fail.
  http::response<http::string_body> response(http::status::service_unavailable, 11, body);
  response.keep_alive(false);
  response.prepare_payload();
  co_await http::async_write(stream, response, use_awaitable);
}

Task<> answer_all(std::shared_ptr<tcp::acceptor> acceptor, security::Guard guard,
                  std::string body) {
  while (true) {
    tcp::socket socket = co_await acceptor->async_accept(use_awaitable);
    if (!guard.may_shake_hands(socket.native_handle())) continue;
    asio::co_spawn(acceptor->get_executor(),
                   answer(security::Stream(std::move(socket), guard.tls), body), asio::detached);
  }
}

std::string format_suffix() { return fmt::format("@{}", unsigned{kCatalogFormat}); }

Task<Json> ask_for_members(asio::io_context& context, const Config& config, Address address) {
  Gateway gateway(context, std::move(address), security::client_tls(config));
  try {
    co_return co_await gateway.get("/members", kAnswerWithin);
  } catch (const Error&) {
    co_return Json();
  }
}

}  // namespace

std::string member_name(NodeId node, const MemberDisk& disk) {
  const auto [cluster, generation] = disk.generation();
  const std::string suffix = generation == 0 ? "" : fmt::format(".{}.{}", cluster, generation);
  return node_name(node) + "." + disk.ticket() + suffix + format_suffix();
}

std::optional<NodeId> node_of(const Member& member) {
  return parse_node_name(member.name.substr(0, member.name.find('.')));
}

bool has_our_format(const Member& member) { return member.name.ends_with(format_suffix()); }

Generation generation_of(const Members& members) {
  Generation latest;
  for (const Member& member : members) {
    std::string words = member.name;
    std::ranges::replace(words, '.', ' ');
    std::string node;
    std::string ticket;
    Generation told;
    std::istringstream(words) >> node >> ticket >> told.cluster >> told.number;
    if (told.number > latest.number) latest = told;
  }
  return latest;
}

Members parse_members(const Json& list) {
  Members members;
  for (const Json& entry : list) {
    const Json& urls = field(entry, "peerURLs");
    members.push_back({
        .id = number(entry, entry.contains("ID") ? "ID" : "id"),
        .name = text(entry, "name"),
        .peer_url = urls.empty() ? "" : urls.front().get<std::string>(),
        .learner = field(entry, "isLearner") == true,
        .has_served = !field(entry, "clientURLs").empty(),
    });
  }
  return members;
}

std::string url_of(const Config& config, NodeId node, Service service) {
  return security::url_of(config, address_of(config, node, service));
}

bool RollCall::could_elect(const Config& config) const {
  const auto is_running_voter = [&](const Member& member) {
    return !member.learner && std::ranges::any_of(running, [&](const auto& other) {
      return url_of(config, other.first, Service::etcd_peer) == member.peer_url;
    });
  };
  return std::ranges::any_of(running, [&](const auto& other) {
    const Members& members = other.second;
    return 2 * std::ranges::count_if(members, is_running_voter) >
           std::ranges::count(members, false, &Member::learner);
  });
}

bool RollCall::supersedes(const Generation& own) const {
  return std::ranges::any_of(generations,
                             [&](const auto& other) { return other.second.supersedes(own); });
}

bool RollCall::runs_earlier_than(const Generation& own) const {
  return std::ranges::any_of(
      running, [&](const auto& other) { return generation_of(other.second).number < own.number; });
}

std::optional<Members> RollCall::invitation(const std::string& name) const {
  for (const auto& [node, members] : running) {
    const auto seat = std::ranges::find(members, name, &Member::name);
    if (seat != members.end() && !seat->has_served) return members;
  }
  return std::nullopt;
}

Task<Json> ask_peer_port(asio::io_context& context, const Config& config, NodeId node) {
  return ask_for_members(context, config, address_of(config, node, Service::etcd_peer));
}

Task<bool> is_running(asio::io_context& context, const Config& config, Member member) {
  const std::string& url = member.peer_url;  // SCHEME://HOST:PORT, as url_of() made it.
  const std::size_t host = url.find("://") + 3;
  const std::size_t colon = url.rfind(':');
  Address address{url.substr(host, colon - host),
                  static_cast<std::uint16_t>(std::stoul(url.substr(colon + 1)))};
  std::erase_if(address.host, [](char letter) { return letter == '[' || letter == ']'; });
  const Json said = co_await ask_for_members(context, config, address);
  co_return said.is_array();
}

Task<RollCall> call_roll(asio::io_context& context, const Config& config, NodeId self) {
  RollCall roll;
  for (unsigned index = 0; index < config.hall.control; ++index) {
    const NodeId node = control_node(index);
    if (node == self) continue;
    const Json said = co_await ask_peer_port(context, config, node);
    if (said.is_array()) {
      roll.running[node] = parse_members(said);
      roll.generations[node] = generation_of(roll.running[node]);
    }
    if (said.contains("generation")) {
      roll.generations[node] = {number(said, "cluster"), number(said, "generation")};
    }
    if (said.contains("blank")) roll.blank[node] = text(said, "blank");
    if (said.contains("moved")) roll.moved.insert(node);
    if (said.contains("waiting")) {
      roll.waiting[node] =
          said["waiting"].is_null() ? std::nullopt : std::optional(number(said, "waiting"));
    }
  }
  co_return roll;
}

Notice::Notice(asio::io_context& context, const Config& config, NodeId self,
               const std::string& name, const MemberDisk& disk, bool superseded) {
  Json says;
  if (disk.is_blank()) {
    says["blank"] = name;
  } else if (disk.is_from_elsewhere(url_of(config, self, Service::etcd_peer))) {
    says["waiting"] = Json();
    says["moved"] = true;
  } else if (disk.has_log() && !disk.is_unusable() && !superseded) {
    says["waiting"] = disk.progress();
    says["cluster"] = std::to_string(disk.generation().cluster);
    says["generation"] = std::to_string(disk.generation().number);
  } else {
    says["waiting"] = Json();
  }
  const tcp::endpoint endpoint(asio::ip::make_address(listen_host(config, self)),
                               address_of(config, self, Service::etcd_peer).port);
  acceptor_ = std::make_shared<tcp::acceptor>(context, endpoint);
  const security::Guard guard(config, self, security::Admit::nodes);
  asio::co_spawn(context, answer_all(acceptor_, guard, says.dump()), asio::detached);
}

Notice::~Notice() {
  boost::system::error_code ignored;
  acceptor_->close(ignored);
}

}  // namespace trainline::etcd
