#include "etcd/join_policy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "control/log/replicated_log.h"
#include "net/release_probe.h"

namespace trainline::etcd {
namespace {

constexpr std::uint64_t kBytesForNewLog = 70'000'000;  // etcd allocates 64 MB at once.
constexpr Duration kRetryAfter = 50ms;
// etcd drops, without an answer, a change of members that overlaps another.
constexpr Duration kTimeout = 2s;
// Members that are all running and yet elect nobody in this time cannot reach each other.
constexpr Duration kElectionPatience = 10s;
// How long a majority of blank nodes waits for the rest, who may have the hall's data.
constexpr Duration kFoundingPatience = 5s;
// A node that does not answer may be starting its etcd just now.
constexpr Duration kStartingTakes = 1s;
// The node whose turn it is may be unable to start its etcd.
constexpr Duration kTurnPatience = 6s;
// etcd has room for one learner, which may have died.
constexpr Duration kLearnerPatience = 15s;
// The disk of a later generation may prove unusable, and a member of an earlier one may not stop.
constexpr Duration kGenerationPatience = 10s;
constexpr Duration kCompareReleasesEvery = 1s;

Json any_read() { return {{"key", to_base64("quorum")}}; }
Json member_request(std::uint64_t id) { return {{"ID", std::to_string(id)}}; }
Json learner_request(const std::string& url) {
  return {{"peerURLs", Json::array({url})}, {"isLearner", true}};
}

// How long something has been true without a break.
class Spell {
 public:
  Duration update(bool holds) {
    const Instant now = std::chrono::steady_clock::now();
    if (!holds || !since_) since_ = now;
    const Duration length = now - *since_;
    if (!holds) since_.reset();
    return length;
  }

 private:
  std::optional<Instant> since_;
};

}  // namespace

JoinPolicy::JoinPolicy(asio::io_context& context, const Config& config, NodeId self,
                       MemberDisk& disk)
    : context_(context),
      config_(config),
      self_(self),
      disk_(disk),
      peer_url_(url_of(config, self, Service::etcd_peer)) {}

Task<Entry> JoinPolicy::find_entry(OnWaiting on_waiting) {
  Entry entry{Entry::Way::from_disk};
  if (disk_.has_log() && std::filesystem::exists(disk_.sole_survivor_mark())) {
    const std::optional<NodeId> serving = co_await find_sponsor();
    if (!serving) {
      entry.way = Entry::Way::sole_survivor;
      co_return entry;
    }
    spdlog::warn("etcd: the others have a quorum, so this node is not the sole survivor");
  }
  disk_.remove_sole_survivor_mark();
  std::optional<Notice> notice(std::in_place, context_, config_, self_, name(), disk_, false);
  bool superseded = false;

  Spell without_quorum;
  Spell in_company;
  Spell refused;
  Spell blank_majority;
  Spell some_silent;
  Spell needed;
  Spell none_later;
  Spell earlier_runs;
  std::set<NodeId> seen_stopped;
  std::set<NodeId> seen_running;  // And silent since.
  while (true) {
    const RollCall roll = co_await call_roll(context_, config_, self_);
    const bool hears_later = roll.supersedes(disk_.generation());
    const bool later_is_gone = none_later.update(!hears_later) > kGenerationPatience;
    if (superseded ? later_is_gone : hears_later) {
      superseded = !superseded;
      notice.emplace(context_, config_, self_, name(), disk_, superseded);
    }
    for (const NodeId node : roll.running | std::views::keys) seen_running.insert(node);
    std::erase_if(seen_running, [&](NodeId node) {
      return roll.blank.contains(node) || roll.waiting.contains(node) || !config_.has(node);
    });
    const bool has_moved = disk_.is_from_elsewhere(peer_url_);
    if (has_moved && config_.hall.control == 1) {
      entry.way = Entry::Way::sole_survivor;
      co_return entry;
    }
    if (disk_.is_blank()) {
      const bool has_log = !seen_running.empty() || !roll.moved.empty() ||
                           std::ranges::any_of(roll.waiting, [](const auto& other) {
                             return other.second.has_value();
                           });
      const Duration waited = blank_majority.update(
          roll.running.empty() && !has_log && 2 * (roll.blank.size() + 1) > config_.hall.control);
      auto members = roll.running.empty() ? founders(roll, waited) : roll.invitation(name());
      if (members) {
        const bool is_held_back = co_await is_held_back_by_releases(roll, on_waiting);
        if (is_held_back) continue;
        entry = {Entry::Way::founder, std::move(*members)};
        co_return entry;
      }
    }

    std::optional<NodeId> sponsor;
    const bool could_elect = roll.could_elect(config_);
    if (could_elect) sponsor = co_await find_sponsor();
    const bool oust_learner = refused.update(sponsor.has_value()) > kLearnerPatience;
    if (sponsor &&
        std::filesystem::space(disk_.folder()).available < kBytesForNewLog + disk_.store_bytes()) {
      // Its old member stays, so that it can still vote from its disk if the others need it.
      on_waiting("etcd cannot rejoin the others, because its disk is full");
    } else if (sponsor) {
      auto joined = co_await rejoin(*sponsor, oust_learner, on_waiting);
      if (joined) co_return std::move(*joined);
    } else if (has_moved) {
      on_waiting(advice_on_move(disk_.address()));
    } else if (superseded) {
      on_waiting("etcd's data here is from before a survival, so it waits for the other nodes");
    } else if (disk_.is_unusable()) {
      on_waiting("etcd keeps exiting on this node's data; etcd.log says why");
    } else if (disk_.has_log()) {
      on_waiting("etcd is waiting for the other control nodes to elect a leader");
    } else if (roll.running.empty() && !seen_running.empty()) {
      on_waiting(fmt::format(
          "etcd has no data here, and is waiting for {}, which has. If that is gone for good, "
          "restart the other control nodes",
          node_name(*seen_running.begin())));
    } else {
      on_waiting("etcd has no data here, and is waiting for the other control nodes");
    }
    const bool hears_most =
        2 * (roll.answers() + 1) > std::min(disk_.voters(), config_.hall.control);
    const Duration leaderless = without_quorum.update(!sponsor);
    const bool patient = in_company.update(!sponsor && hears_most) < kElectionPatience;
    for (const NodeId node : roll.waiting | std::views::keys) seen_stopped.insert(node);
    for (const NodeId node : roll.blank | std::views::keys) seen_stopped.insert(node);
    const bool is_fenced = has_started_since_quorum_ ||
                           seen_stopped.size() + 1 == config_.hall.control ||
                           leaderless > ReplicatedLog::kFence;
    const bool all_answer = roll.answers() + 1 == config_.hall.control;
    const bool is_settled = some_silent.update(!all_answer) > kStartingTakes || all_answer;
    const bool is_own_turn = needed.update(!could_elect && hears_most) > kTurnPatience ||
                             (is_settled && !disk_.is_unusable() && goes_first(roll));
    // Such a member stops when it hears of this one.
    const bool meets_earlier = roll.runs_earlier_than(disk_.generation());
    const bool is_clear =
        earlier_runs.update(meets_earlier) > kGenerationPatience || !meets_earlier;
    const bool may_vote = disk_.has_log() && !superseded && !has_moved && is_clear && hears_most;
    if (may_vote && is_fenced && (could_elect ? !patient : is_own_turn)) {
      const bool is_held_back = co_await is_held_back_by_releases(roll, on_waiting);
      if (is_held_back) continue;
      has_started_since_quorum_ = true;
      co_return entry;
    }
    co_await sleep(kRetryAfter);
  }
}

// A member's name cannot tell: without a quorum, it is still that from before an upgrade.
Task<bool> JoinPolicy::is_held_back_by_releases(const RollCall& roll, OnWaiting on_waiting) {
  unsigned alike = 1;
  std::optional<NodeId> unlike;
  for (unsigned index = 0; index < config_.hall.control; ++index) {
    const NodeId node = control_node(index);
    if (!roll.running.contains(node) && !roll.waiting.contains(node) && !roll.blank.contains(node))
      continue;
    const std::optional<bool> is_alike = co_await net::runs_this_release(config_, node);
    if (is_alike == true) ++alike;
    if (is_alike == false) unlike = node;
  }
  if (!unlike || 2 * alike > config_.hall.control) co_return false;
  on_waiting(fmt::format("etcd does not vote beside {}, which runs another release of Trainline",
                         node_name(*unlike)));
  co_await sleep(kCompareReleasesEvery);
  co_return true;
}

std::string JoinPolicy::advice_on_move(const std::string& former_url) const {
  return fmt::format(
      "etcd's data is from {}: put the address back, or else create {} on one control node and "
      "restart it",
      former_url, disk_.sole_survivor_mark().string());
}

bool JoinPolicy::goes_first(const RollCall& roll) const {
  const std::uint64_t own = disk_.progress();
  return std::ranges::none_of(roll.waiting, [&](const auto& other) {
    return other.second > own || (other.second == own && other.first < self_);
  });
}

std::optional<Members> JoinPolicy::founders(const RollCall& roll, Duration waited) const {
  const bool unanimous = roll.blank.size() + 1 == config_.hall.control;
  const bool lowest = roll.blank.empty() || self_ < roll.blank.begin()->first;
  if (!lowest || !(unanimous || waited > kFoundingPatience)) return std::nullopt;

  auto names = roll.blank;
  names[self_] = name();
  Members members;
  for (unsigned index = 0; index < config_.hall.control; ++index) {
    const NodeId node = control_node(index);
    members.push_back({.name = names.contains(node) ? names[node] : node_name(node),
                       .peer_url = url_of(config_, node, Service::etcd_peer)});
  }
  return members;
}

// Empty if nothing speaks against joining the sponsor's cluster.
Task<std::string> JoinPolicy::objection_to(NodeId sponsor) {
  const Json list = co_await ask(sponsor, "/v3/cluster/member/list", Json::object());
  const Members members = parse_members(field(list, "members"));
  for (const Member& member : members) {
    if (member.id == number(field(list, "header"), "member_id") && !has_our_format(member)) {
      co_return fmt::format("etcd does not join {}, which runs another release of Trainline",
                            node_name(sponsor));
    }
    if (!is_old_self(member) || member.peer_url == peer_url_) continue;
    const bool is_alive = co_await is_running(context_, config_, member);
    if (is_alive) {
      co_return fmt::format("another {} is running at {}; stop one of them", node_name(self_),
                            member.peer_url);
    }
  }
  co_return std::string();
}

// Every step may be repeated. The disk is cleared last: until the old member is known to be gone,
// its vote may still be needed.
Task<std::optional<Entry>> JoinPolicy::rejoin(NodeId sponsor, bool oust_learner,
                                              OnWaiting on_waiting) {
  try {
    const std::string objection = co_await objection_to(sponsor);
    on_waiting(objection.empty() ? "etcd is replacing this node's old member" : objection);
    if (!objection.empty()) co_return std::nullopt;
    const Chooser is_in_the_way = [&](const Member& member) {
      return is_old_self(member) || (member.learner && oust_learner);
    };
    co_await remove_members(sponsor, is_in_the_way);
    const Json added = co_await ask(sponsor, "/v3/cluster/member/add", learner_request(peer_url_));
    Entry entry{Entry::Way::learner, parse_members(field(added, "members"))};
    disk_.clear_for(number(field(added, "header"), "cluster_id"),
                    generation_of(entry.members).number);

    for (Member& member : entry.members) {
      member.name = member.peer_url == peer_url_ ? name() : std::to_string(member.id);
    }
    co_return entry;
  } catch (const Error& error) {
    spdlog::debug("etcd: cannot rejoin yet: {}", error.what());
    co_return std::nullopt;
  }
}

Task<bool> JoinPolicy::others_could_elect() {
  const RollCall roll = co_await call_roll(context_, config_, self_);
  co_return roll.could_elect(config_);
}

Task<bool> JoinPolicy::leave() {
  const Chooser is_self = std::bind_front(&JoinPolicy::is_old_self, this);
  const auto sponsor = co_await find_sponsor();
  if (!sponsor) co_return false;
  try {
    const std::uint64_t cluster = co_await remove_members(*sponsor, is_self);
    disk_.clear_for(cluster);
    co_return true;
  } catch (const Error& error) {
    spdlog::debug("etcd: cannot leave yet: {}", error.what());
    co_return false;
  }
}

Task<bool> JoinPolicy::dismiss_unlisted() {
  try {
    const Json list = co_await ask(self_, "/v3/cluster/member/list", Json::object());
    const Members members = parse_members(field(list, "members"));
    bool all_gone = true;
    for (const Member& member : members) {
      if (const auto node = node_of(member); !node || config_.has(*node)) continue;
      // This node's file may be the one that is out of date.
      const bool is_alive = co_await is_running(context_, config_, member);
      if (!is_alive) co_await ask(self_, "/v3/cluster/member/remove", member_request(member.id));
      all_gone = all_gone && !is_alive;
    }
    co_return all_gone;
  } catch (const Error& error) {
    spdlog::debug("etcd: cannot dismiss members yet: {}", error.what());
    co_return false;
  }
}

Task<std::uint64_t> JoinPolicy::remove_members(NodeId sponsor, Chooser chosen) {
  const Json list = co_await ask(sponsor, "/v3/cluster/member/list", Json::object());
  for (const Member& member : parse_members(field(list, "members"))) {
    if (chosen(member))
      co_await ask(sponsor, "/v3/cluster/member/remove", member_request(member.id));
  }
  co_return number(field(list, "header"), "cluster_id");
}

bool JoinPolicy::is_old_self(const Member& member) const {
  return member.peer_url == peer_url_ || node_of(member) == self_;
}

Task<std::optional<NodeId>> JoinPolicy::find_sponsor() {
  for (unsigned index = 0; index < config_.hall.control; ++index) {
    const NodeId node = control_node(index);
    if (node == self_) continue;
    try {
      co_await ask(node, "/v3/kv/range", any_read());
      note_quorum();
      co_return node;
    } catch (const Error& error) {
      spdlog::debug("etcd: no quorum at {}: {}", node_name(node), error.what());
    }
  }
  co_return std::nullopt;
}

Task<> JoinPolicy::ask_for_promotion(std::uint64_t member) {
  const auto sponsor = co_await find_sponsor();
  if (!sponsor) co_return;
  try {
    co_await ask(*sponsor, "/v3/cluster/member/promote", member_request(member));
  } catch (const Error& error) {
    spdlog::debug("etcd: not promoted yet: {}", error.what());
  }
}

Task<Json> JoinPolicy::ask(NodeId node, std::string path, Json request) {
  Gateway gateway(context_, etcd_address(config_, node), security::client_tls(config_));
  co_return co_await gateway.post(std::move(path), std::move(request), kTimeout);
}

}  // namespace trainline::etcd
