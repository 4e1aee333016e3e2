#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <boost/asio/ip/tcp.hpp>

#include "config/config.h"
#include "etcd/gateway.h"

namespace trainline::etcd {

struct Member {
  std::uint64_t id = 0;
  std::string name;  // "NODE.TICKET"; "NODE" if it was absent at the founding; empty if just added.
  std::string peer_url;
  bool learner = false;
  bool has_served = false;
};
using Members = std::vector<Member>;

Members parse_members(const Json& list);
std::string url_of(const Config& config, NodeId node, Service service);

// What the other control nodes say on their peer ports, where etcd answers even without a quorum.
struct RollCall {
  std::map<NodeId, Members> running;    // With the members that each one knows.
  std::map<NodeId, std::string> blank;  // With the name that each one would take.

  // Enough voters are running to elect a leader without this node.
  [[nodiscard]] bool could_elect(const Config& config) const;
  // The founding members of a cluster that has kept a seat for `name`, if it was never taken.
  [[nodiscard]] std::optional<Members> invitation(const std::string& name) const;
};

Task<Json> ask_peer_port(asio::io_context& context, const Config& config, NodeId node);
Task<RollCall> call_roll(asio::io_context& context, const Config& config, NodeId self);

// Answers roll calls in etcd's place for a node whose disk is blank, until it is destroyed.
class BlankNotice {
 public:
  BlankNotice(asio::io_context& context, const Config& config, NodeId self,
              const std::string& name);
  BlankNotice(const BlankNotice&) = delete;
  BlankNotice& operator=(const BlankNotice&) = delete;
  ~BlankNotice();

 private:
  std::shared_ptr<asio::ip::tcp::acceptor> acceptor_;
};

}  // namespace trainline::etcd
