#pragma once

#include <array>
#include <list>
#include <memory>
#include <vector>

#include "protocol/awake_clock.h"
#include "protocol/link_lag.h"
#include "protocol/node.h"
#include "sim/machine.h"
#include "sim/network.h"
#include "sim/world.h"

namespace trainline::sim {

// One life of a node, from its start to its crash. The object stays, inert, until the simulation
// ends, so that scheduled actions may point to it.
class Process final : public Host {
 public:
  // Jobs take up to `job_time`, and now and then ten times as long.
  Process(World& world, Network& network, Machine& machine, Duration job_time)
      : world_(world), network_(network), machine_(machine), job_time_(job_time) {}

  void run(std::unique_ptr<Node> node);
  void pause() { paused_ = true; }
  void resume();
  // Starts some of the disk jobs that are under way, calling `before_each` first, and then dies.
  void die(const Action& before_each);

  // Now and then runs another disk job that is under way, in the middle of the present one.
  void interleave();

  [[nodiscard]] bool alive() const { return node_ != nullptr; }
  [[nodiscard]] bool running() const { return alive() && !paused_; }
  [[nodiscard]] Node& node() const { return *node_; }
  [[nodiscard]] Machine& machine() const { return machine_; }

  // Runs `action` after `delay`, or once a pause is over, or never if the process dies first.
  // Actions that waited for a pause run in any order.
  template <class Callable>
  void after(Duration delay, Callable action) {
    world_.after(delay, [this, action = std::move(action)] {
      if (!alive()) return;
      if (paused_) {
        waiting_.emplace_back(action);
        return;
      }
      acting = this;
      action();
    });
  }
  // Whose code is running, for labelling log lines.
  static inline const Process* acting = nullptr;

  [[nodiscard]] NodeId self() const override { return machine_.id; }
  Instant now() override { return awake_.read(real_time()); }
  Instant steady() override { return real_time(); }
  WallTime wall() override { return world_.wall() + machine_.clock_error; }
  std::uint64_t random() override { return world_.random.next(); }
  CpuUse take_cpu_use() override;
  void tick_within(Duration wait) override;
  void send(NodeId to, const Message& message, Bytes payload) override {
    network_.send(*this, to, message, std::move(payload));
  }
  [[nodiscard]] bool linked(NodeId peer) const override { return network_.linked(*this, peer); }
  [[nodiscard]] Path path_from(NodeId peer) const override {
    return {network_.options().latency / 2, network_.round_trip(*this, peer).mean};
  }
  Duration lag_of(NodeId peer) override { return lag_.of(peer, now()); }
  Duration usual_lag() override { return lag_.usual(now()); }
  void time_round_trips(NodeId peer);
  void offload(Pool pool, Action work, Done done) override;

 private:
  // A job does all its work at one moment, somewhere between its start and its end.
  struct Job {
    Action work;
    Done done;
    std::exception_ptr error;
  };
  using Jobs = std::list<Job>;

  [[nodiscard]] Instant real_time() const { return Instant{1h} + world_.now(); }
  void begin(Pool pool, Jobs::iterator job);
  void finish(Pool pool, Jobs::iterator job);
  static void perform(Job& job);

  World& world_;
  Network& network_;
  Machine& machine_;
  Duration job_time_;
  AwakeClock awake_;
  LinkLag lag_;
  CpuUse cpu_use_;
  Instant tick_at_ = Instant::max();
  std::uint64_t ticks_planned_ = 0;  // Only the last plan counts.
  bool paused_ = false;
  std::vector<Action> waiting_;
  std::unique_ptr<Node> node_;
  std::array<Jobs, 5> jobs_;
};

}  // namespace trainline::sim
