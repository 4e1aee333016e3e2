#pragma once

#include <functional>
#include <optional>
#include <string>

#include "config/config.h"
#include "etcd/gateway.h"
#include "etcd/member_disk.h"
#include "etcd/roll_call.h"

namespace trainline::etcd {

// How to start etcd.
struct Entry {
  enum class Way : std::uint8_t { founder, learner, from_disk, sole_survivor };
  Way way{};
  Members members;  // For a founder or a learner.
};

// Gets one node into the cluster, without ever letting a disk vote when that can be avoided:
//
//  1. If the others have a quorum, the node's old member is removed and it joins as a learner.
//  2. Otherwise a disk with a log votes, since only that can bring the quorum back. Such disks
//     start one at a time, the furthest first, and only until they are a majority. So two old ones
//     cannot elect each other while a current one looks on. A node that may have kept
//     running would write to an old disk's log as if it were the lost one. So unless every other
//     member has been seen stopped, a disk first waits for ReplicatedLog::kFence, once for each
//     loss of the quorum.
//  3. A blank disk votes only in a cluster that was founded with its ticket. The lowest of a
//     majority of blank nodes founds one, if no other has a log. One that was seen running and
//     has fallen silent may be carrying on alone, and is waited for.
//  4. A disk counts as having no log while another node tells of a later Generation. So that
//     it hears of one before its etcd can meet that, it starts only once a majority answers.
//  5. A log from another address never votes, since etcd would call the addresses that are in it.
//     Those may be of the hall that it was copied from. A hall's only node carries on alone.
//  6. Beside a node of another release, it votes or founds only if most nodes run its own. The
//     entries of a later release would make the others exit.
class JoinPolicy {
 public:
  using OnWaiting = std::function<void(const std::string& sentence)>;

  JoinPolicy(asio::io_context& context, const Config& config, NodeId self, MemberDisk& disk);

  [[nodiscard]] std::string name() const { return member_name(self_, disk_); }
  [[nodiscard]] std::string advice_on_move(const std::string& former_url) const;

  // This node's etcd must not be running: that is how the quorum is known to be the others'.
  Task<Entry> find_entry(OnWaiting on_waiting);
  // Another node whose member has just served a linearizable read.
  Task<std::optional<NodeId>> find_sponsor();
  // Call whenever this node's own etcd has a leader.
  void note_quorum() { has_started_since_quorum_ = false; }
  Task<> ask_for_promotion(std::uint64_t member);

  Task<bool> others_could_elect();
  // Removes this node's member, whose etcd must not be running, and then its log.
  Task<bool> leave();
  // Removes the members of control nodes that the configuration lacks, unless they are running.
  Task<bool> dismiss_unlisted();

 private:
  using Chooser = std::function<bool(const Member&)>;
  // Returns the cluster's ID.
  Task<std::uint64_t> remove_members(NodeId sponsor, Chooser chosen);
  Task<std::string> objection_to(NodeId sponsor);
  // If so, it has said why, and waited a while.
  Task<bool> is_held_back_by_releases(const RollCall& roll, OnWaiting on_waiting);
  Task<std::optional<Entry>> rejoin(NodeId sponsor, bool oust_learner, OnWaiting on_waiting);
  Task<Json> ask(NodeId node, std::string path, Json request);
  [[nodiscard]] std::optional<Members> founders(const RollCall& roll, Duration waited) const;
  [[nodiscard]] bool goes_first(const RollCall& roll) const;
  [[nodiscard]] bool is_old_self(const Member& member) const;

  asio::io_context& context_;
  const Config& config_;
  NodeId self_;
  MemberDisk& disk_;
  std::string peer_url_;
  bool has_started_since_quorum_ = false;  // From its disk, which might have run on ever since.
};

}  // namespace trainline::etcd
