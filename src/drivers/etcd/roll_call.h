#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include <boost/asio/ip/tcp.hpp>

#include "config/config.h"
#include "etcd/gateway.h"
#include "etcd/member_disk.h"

namespace trainline::etcd {

struct Member {
  std::uint64_t id = 0;
  // From member_name(); "NODE" if it was absent at the founding; empty if just added.
  std::string name;
  std::string peer_url;
  bool learner = false;
  bool has_served = false;
};
using Members = std::vector<Member>;

// "NODE.TICKET", and after a survival "NODE.TICKET.CLUSTER.GENERATION", and then "@FORMAT" of the
// catalog. Names are all that a running etcd can be made to tell without a quorum.
std::string member_name(NodeId node, const MemberDisk& disk);
std::optional<NodeId> node_of(const Member& member);
bool has_our_format(const Member& member);
// The latest that their names tell of.
Generation generation_of(const Members& members);

Members parse_members(const Json& list);
std::string url_of(const Config& config, NodeId node, Service service);

// What the other control nodes say on their peer ports, where etcd answers even without a quorum.
struct RollCall {
  std::map<NodeId, Members> running;    // With the members that each one knows.
  std::map<NodeId, std::string> blank;  // With the name that each one would take.
  // Not blank, and yet to start etcd. With how far each one's log has got, if it has a usable one.
  std::map<NodeId, std::optional<std::uint64_t>> waiting;
  std::map<NodeId, Generation> generations;  // Of those that run, or wait with a usable log.
  std::set<NodeId> moved;                    // Those that wait with a log from another address.

  [[nodiscard]] std::size_t answers() const {
    return running.size() + blank.size() + waiting.size();
  }
  // Enough voters are running to elect a leader without this node.
  [[nodiscard]] bool could_elect(const Config& config) const;
  [[nodiscard]] bool supersedes(const Generation& own) const;
  [[nodiscard]] bool runs_earlier_than(const Generation& own) const;
  // The founding members of a cluster that has kept a seat for `name`, if it was never taken.
  [[nodiscard]] std::optional<Members> invitation(const std::string& name) const;
};

Task<Json> ask_peer_port(asio::io_context& context, const Config& config, NodeId node);
// Whether an etcd answers at the member's own address, which the configuration may not have.
Task<bool> is_running(asio::io_context& context, const Config& config, Member member);
Task<RollCall> call_roll(asio::io_context& context, const Config& config, NodeId self);

// Answers roll calls in etcd's place while that is not running, until it is destroyed.
class Notice {
 public:
  // `name` is the one that a blank node would take. A superseded disk tells of no log.
  Notice(asio::io_context& context, const Config& config, NodeId self, const std::string& name,
         const MemberDisk& disk, bool superseded);
  Notice(const Notice&) = delete;
  Notice& operator=(const Notice&) = delete;
  ~Notice();

 private:
  std::shared_ptr<asio::ip::tcp::acceptor> acceptor_;
};

}  // namespace trainline::etcd
