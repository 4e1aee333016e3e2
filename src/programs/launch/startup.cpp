#include "launch/startup.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "client/nodes/status.h"
#include "client/nodes/survival.h"
#include "launch/lock.h"
#include "net/another_release.h"

namespace trainline {
namespace {

// How long a node may take to become ready.
constexpr Duration kWithAllRunning = 120s;
// These three count from when every node being started has answered.
constexpr Duration kWithSomeDown = 10s;
constexpr Duration kWithoutQuorum = 1s;
constexpr Duration kOnFullDisk = 8s;
constexpr std::uint64_t kFullBelowBytes = 128'000'000;  // What etcd's log takes.

Instant now() { return std::chrono::steady_clock::now(); }

bool warns(const NodeStatus& status) { return !status.fields.at("warnings").empty(); }

std::string explain(const NodeStatus& status) {
  std::string text = fmt::format("{} is {}", node_name(status.node), state_name(status.state));
  const char* separator = ": ";
  for (const nlohmann::json& warning : status.fields.at("warnings")) {
    if (warning.is_string()) text += std::exchange(separator, "; ") + warning.get<std::string>();
  }
  return text;
}

class Startup {
 public:
  Startup(const Config& config, const std::vector<NodeId>& nodes, Supervisor& supervisor)
      : config_(config), supervisor_(supervisor), pending_(nodes.begin(), nodes.end()) {}

  StartReport run() {
    while (!pending_.empty()) {
      start_missing();
      note_crashes(supervisor_.tend(25ms));
      if (supervisor_.told_to_stop()) report_.failures.emplace_back("stopped while starting");
      if (!report_.failures.empty()) break;
      std::vector<NodeStatus> unready = survey();
      if (unready.empty()) continue;

      const bool too_long = now() - began_ > kWithAllRunning;
      if (too_long || waits_for_absent_nodes(unready) || waits_for_room(unready)) {
        // Only the first few are shown, and most merely wait for those that know the cause.
        std::ranges::stable_partition(unready, warns);
        std::ranges::transform(
            unready, std::back_inserter(too_long ? report_.failures : report_.waiting), explain);
        break;
      }
    }
    if (report_.waiting.empty() && has_started(Role::control) && has_started(Role::storage))
      await_coordinator();
    return report_;
  }

 private:
  [[nodiscard]] bool has_started(Role role) const {
    return std::ranges::find(started_, role, &NodeId::role) != started_.end();
  }

  // Control nodes are ready before the storage nodes, and agree on a coordinator and a roster only
  // after them. Until then nobody can say what the hall survives.
  void await_coordinator() {
    std::vector<NodeId> controls = config_.nodes();
    std::erase_if(controls, [](NodeId node) { return node.role != Role::control; });
    const Instant deadline = now() + kWithSomeDown;
    while (report_.failures.empty() && !supervisor_.told_to_stop() && now() < deadline &&
           !survival_in(config_, ask(controls)).margin) {
      note_crashes(supervisor_.tend(25ms));
    }
  }

  // In every round, because a node that was just killed holds its lock for a moment.
  void start_missing() {
    for (const NodeId node : pending_) {
      if (supervisor_.keeps(node) || running_pid(config_, node)) continue;
      if (started_.insert(node).second) {
        supervisor_.start(node);
        report_.started.push_back(node);
      }
    }
  }

  void note_crashes(const std::vector<Supervisor::Crash>& crashes) {
    for (const Supervisor::Crash& crash : crashes) {
      if (!pending_.contains(crash.node) || (crash.killed && supervisor_.keeps(crash.node)))
        continue;
      supervisor_.forget(crash.node);
      pending_.erase(crash.node);
      report_.failures.push_back(crash.story);
    }
  }

  // Settles the nodes that there is no reason to wait for, and returns the rest.
  std::vector<NodeStatus> survey() {
    std::vector<NodeStatus> unready;
    for (NodeStatus& status : ask({pending_.begin(), pending_.end()})) {
      const NodeId node = status.node;
      const bool ours = supervisor_.keeps(node);
      const bool running = running_pid(config_, node).has_value();
      if (status.state == NodeState::up && running) {
        report_.ready.push_back(node);
      } else if (!ours && !running && started_.contains(node)) {
        report_.failures.push_back(node_name(node) + " was stopped while starting");
      } else if (running && status.fields.value("cause", "").starts_with(net::kAnotherRelease)) {
        report_.failures.push_back(explain(status));
      } else if (!ours && running && status.state != NodeState::starting &&
                 status.state != NodeState::down) {
        report_.waiting.push_back(explain(status));
      } else if (running && status.says("wrong_folder")) {  // Only its operator can help it.
        report_.waiting.push_back(explain(status));
      } else {
        unready.push_back(std::move(status));
        continue;
      }
      pending_.erase(node);
    }
    return unready;
  }

  bool waits_for_absent_nodes(const std::vector<NodeStatus>& unready) {
    if (!std::ranges::all_of(unready, &NodeStatus::answered)) all_answer_since_ = now();
    const Duration waited = now() - all_answer_since_;
    if (waited < kWithoutQuorum || now() < next_census_) return false;

    unsigned absent = 0;
    unsigned controls = 0;
    bool catalog_withheld = false;
    for (const NodeStatus& status : ask(config_.nodes())) {
      const bool present = status.answered() || supervisor_.keeps(status.node);
      absent += present ? 0 : 1;
      controls += present && status.node.role == Role::control ? 1 : 0;
      catalog_withheld |= status.fields.value("withholds_catalog", false);
    }
    next_census_ = now() + 1s;
    return controls <= config_.hall.control / 2 ||
           ((absent > 0 || catalog_withheld) && waited > kWithSomeDown);
  }

  // Room is made by deleting runs, which the nodes that are ready can do.
  [[nodiscard]] bool waits_for_room(const std::vector<NodeStatus>& unready) const {
    return now() - all_answer_since_ > kOnFullDisk &&
           std::ranges::all_of(unready, [this](const NodeStatus& status) {
             std::error_code error;
             const auto disk = std::filesystem::space(config_.node_dir(status.node), error);
             return !error && disk.available < kFullBelowBytes;
           });
  }

  [[nodiscard]] std::vector<NodeStatus> ask(std::vector<NodeId> nodes) const {
    return query_status(config_, {.nodes = std::move(nodes), .local_pid = [this](NodeId node) {
                                    return running_pid(config_, node);
                                  }});
  }

  const Config& config_;
  Supervisor& supervisor_;
  std::set<NodeId> pending_;
  std::set<NodeId> started_;
  StartReport report_;
  Instant began_ = now();
  Instant all_answer_since_ = now();
  Instant next_census_;
};

}  // namespace

StartReport start_nodes(const Config& config, const std::vector<NodeId>& nodes,
                        Supervisor& supervisor) {
  return Startup(config, nodes, supervisor).run();
}

}  // namespace trainline
