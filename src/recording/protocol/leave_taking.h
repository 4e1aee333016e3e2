#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>

#include "config/config.h"
#include "protocol/node_wrapper.h"

namespace trainline {

// Has a node that is stopped or restarted on purpose hand its work over first.
//
//   A builder       takes no more trains, and finishes its own.
//   A storage node  has the senders go round it, and then tells the control nodes that it is
//                   expected back (control/placement/absent_storage.h).
//   A front-end     waits until the trains that it had are saved, and until its source still has
//                   all later ones. The next process reads those again.
//
// Nothing saved depends on any of it. A stop goes ahead after `kStopWithin` whatever is left, and a
// restart is called off instead. See docs/operations/restarting.md.
class LeaveTaking final : public NodeWrapper {
 public:
  static constexpr Duration kStopWithin = 3s;
  static constexpr Duration kRestartWithin = 15s;

  struct End {
    bool restarts = false;
    bool source_goes_on = false;  // Of a front-end: a run needs what it gets meanwhile.
  };
  struct Hooks {
    // Why this process could not start again. Empty if it could.
    std::function<std::string()> objection_to_restart;
    std::function<void(End)> end;  // Ends the process, after it has returned.
  };

  LeaveTaking(Host& host, const Config& config, Node& node, Hooks hooks);

  // It takes the place of a restart that is under way.
  void stop();

  void on_message(NodeId from, const Message& message, const Bytes& payload) override;
  void on_link(NodeId peer, bool up) override;
  Duration on_tick() override;
  void set_draining(bool draining) override;
  void describe(nlohmann::json& status) override;

 private:
  // From `farewell` on the node gets no more events, so that no report follows its last word.
  enum class Phase : std::uint8_t { serving, handing_over, farewell, ended };

  Node& inner() override { return node_; }
  void receive(const RestartRequest& request);
  void enter(Phase phase);
  void turn_work_away();
  void hand_over();
  // What it has yet to hand over, as a clause. Empty if nothing.
  [[nodiscard]] std::string what_is_left();
  [[nodiscard]] std::string what_frontend_has_left(const nlohmann::json& status);
  void say_farewell();
  [[nodiscard]] bool has_control() const;
  [[nodiscard]] Duration waited() const { return host_.now() - since_; }

  Host& host_;
  const Config& config_;
  Node& node_;
  Hooks hooks_;
  const Role role_ = host_.self().role;
  const std::uint64_t life_;  // Tells this process from the node's others.
  Phase phase_ = Phase::serving;
  Instant since_{};
  End end_;
  bool is_draining_ = false;  // By the roster.
  std::string refusal_;       // Of the last restart.
  std::set<NodeId> senders_;  // Linked builders and clients.
  std::set<NodeId> unaware_;  // Control nodes that have not answered its farewell.
  Instant piece_came_at_{};
};

}  // namespace trainline
