#include "client/nodes/rolling_restart.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "client/nodes/survival.h"
#include "config/roster.h"

namespace trainline {
namespace {

constexpr Duration kLookAgainAfter = 250ms;
constexpr Duration kLookForReturn = 50ms;
constexpr Duration kHinderedAtMost = 60s;
constexpr Duration kTellOfWaitAfter = 2s;
constexpr Duration kBackWithin = 120s;
constexpr Duration kLinksMadeWithin = 300ms;

// One look at all the nodes.
class Sight {
 public:
  Sight(const Config& config, std::vector<NodeStatus> statuses)
      : config_(config), statuses_(std::move(statuses)) {}

  [[nodiscard]] const NodeStatus& of(NodeId node) const {
    return *std::ranges::find(statuses_, node, &NodeStatus::node);
  }
  [[nodiscard]] bool has_open_run() const { return sum_of(Role::control, "open_runs") != 0; }
  [[nodiscard]] std::uint64_t repaired_bytes() const {
    return sum_of(Role::storage, "repaired_bytes");
  }

  // Nothing keeps what its hardware gives meanwhile.
  [[nodiscard]] bool must_wait_for_runs(NodeId node) const {
    return has_open_run() && (node.role == Role::device_server ||
                              (node.role == Role::frontend && !of(node).says("source_keeps")));
  }

  // Why the hall cannot do without the node now, as a clause. Empty if it can.
  [[nodiscard]] std::string need_of(NodeId node) const {
    for (const NodeStatus& it : statuses_) {
      if (it.says("leaving")) return node_name(it.node) + " is stopping";
    }
    if (std::ranges::none_of(statuses_, [](const auto& it) { return it.says("coordinator"); })) {
      return "no control node serves the catalog";
    }
    if (node.role == Role::control) return need_of_control(node);
    if (node.role == Role::storage) return need_of_storage(node);
    const bool is_last = node.role == Role::builder && others_at_work(node).empty();
    return is_last && has_open_run() ? "a run is open, and no other builder works" : "";
  }

  [[nodiscard]] bool is_fully_protected() const {
    if (!config_.hall.redundancy || sum_of(Role::control, "runs") == 0) return true;
    StorageSet working;
    for (const NodeStatus& it : statuses_) {
      if (it.node.role == Role::storage && is_at_work(it)) working.insert(it.node.index);
    }
    const std::optional<Margin> margin = survival_in(config_, statuses_).margin;
    return margin && margin->meets({1, Domain::node}) &&
           margin->meets(roster_of(config_).protection.best_on(working));
  }

 private:
  static bool is_at_work(const NodeStatus& status) {
    return status.state == NodeState::up && !status.says("draining");
  }

  [[nodiscard]] std::uint64_t sum_of(Role role, const char* figure) const {
    std::uint64_t sum = 0;
    for (const NodeStatus& it : statuses_) {
      if (it.node.role == role) sum += it.fields.value(figure, std::uint64_t{0});
    }
    return sum;
  }

  [[nodiscard]] std::vector<unsigned> others_at_work(NodeId node) const {
    std::vector<unsigned> others;
    for (const NodeStatus& it : statuses_) {
      if (it.node.role == node.role && detector_of(it.node) == detector_of(node) &&
          it.node != node && is_at_work(it)) {
        others.push_back(it.node.index);
      }
    }
    return others;
  }

  // Fewer than three never have a majority without one.
  [[nodiscard]] std::string need_of_control(NodeId node) const {
    const auto votes = [](const NodeStatus& it) {
      return it.node.role == Role::control && !it.says("drained");
    };
    const auto voters = std::ranges::count_if(statuses_, votes);
    return std::ssize(others_at_work(node)) >= std::min(voters / 2 + 1, voters - 1)
               ? ""
               : "the other control nodes would have no majority";
  }

  [[nodiscard]] std::string need_of_storage(NodeId node) const {
    if (!is_fully_protected()) return "the saved trains lack their full protection";
    StorageSet others;
    for (const unsigned index : others_at_work(node)) others.insert(index);
    const Protection protection = roster_of(config_).protection;
    const bool are_enough = !others.empty() && protection.can_meet(protection.floor, others);
    return are_enough || !has_open_run()
               ? ""
               : "a run is open, and too few other storage nodes work to save its trains";
  }

  const Config& config_;
  std::vector<NodeStatus> statuses_;
};

// One node's restart.
class Turn {
 public:
  enum class Outcome : std::uint8_t { restarted, down, left, hindered, lost };

  Turn(const Config& config, NodeId node, const RestartedHall& hall)
      : config_(config), node_(node), hall_(hall) {}

  Outcome take() {
    Instant since = hall_.now();
    std::uint64_t repaired = 0;
    for (std::string told;; hall_.wait(kLookAgainAfter)) {
      const Sight sight(config_, hall_.ask({}, std::nullopt));
      if (!sight.of(node_).answered()) return Outcome::down;
      if (sight.must_wait_for_runs(node_)) return Outcome::left;
      cause_ = sight.need_of(node_);
      if (cause_.empty()) {
        if (const std::optional<Outcome> outcome = restart(sight.of(node_))) return *outcome;
      }
      if (hall_.now() - since > kTellOfWaitAfter && std::exchange(told, cause_) != cause_) {
        hall_.tell(fmt::format("{} waits, because {}.", node_name(node_), cause_));
      }
      const bool has_repaired =
          std::exchange(repaired, sight.repaired_bytes()) < sight.repaired_bytes();
      if (has_repaired && !told.empty() && !sight.is_fully_protected()) since = hall_.now();
      if (hall_.now() - since > kHinderedAtMost) return Outcome::hindered;
    }
  }

  [[nodiscard]] const std::string& cause() const { return cause_; }

 private:
  // Nothing if the node has called it off, and may be asked again.
  std::optional<Outcome> restart(const NodeStatus& before) {
    const std::string life = before.fields.value("life", "0");
    std::optional<Message> order = RestartRequest{std::stoull(life)};
    for (const Instant began = hall_.now(); hall_.now() - began < kBackWithin;
         hall_.wait(kLookForReturn)) {
      const NodeStatus status = hall_.ask({node_}, order).front();
      if (!status.answered()) continue;
      if (status.fields.value("life", "0") != life) {
        if (status.state != NodeState::up && status.state != before.state) continue;
        hall_.wait(kLinksMadeWithin);
        return Outcome::restarted;
      }
      if (!status.says("leaving")) {
        cause_ = status.fields.value("restart_refusal", "it takes no orders from this user");
        return order ? std::optional(Outcome::hindered) : std::nullopt;
      }
      order.reset();
    }
    cause_ = "it has not come back; see its node.log";
    return Outcome::lost;
  }

  const Config& config_;
  NodeId node_;
  const RestartedHall& hall_;
  std::string cause_;
};

}  // namespace

RestartReport restart_in_turn(const Config& config, const std::vector<NodeId>& nodes,
                              const RestartedHall& hall) {
  RestartReport report;
  for (auto node = nodes.begin(); node != nodes.end(); ++node) {
    const std::string name = node_name(*node);
    Turn turn(config, *node, hall);
    switch (const Turn::Outcome outcome = turn.take()) {
      case Turn::Outcome::restarted:
        report.restarted.push_back(*node);
        hall.tell(name + " has restarted.");
        break;
      case Turn::Outcome::down:
        report.down.push_back(*node);
        hall.tell(name + " does not answer, and is passed over.");
        break;
      case Turn::Outcome::left:
        report.left.push_back(*node);
        hall.tell(name + " is left running, because the open run would lose its data meanwhile.");
        break;
      case Turn::Outcome::hindered:
      case Turn::Outcome::lost:
        report.left.insert(report.left.end(), node, nodes.end());
        report.stopped_because = fmt::format("stopped at {}, because {}", name, turn.cause());
        report.has_lost_a_node = outcome == Turn::Outcome::lost;
        return report;
    }
  }
  return report;
}

}  // namespace trainline
