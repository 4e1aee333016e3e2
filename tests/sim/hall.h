#pragma once

#include <nlohmann/json_fwd.hpp>

#include <deque>
#include <functional>
#include <map>

#include "config/config.h"
#include "sim/causes.h"
#include "sim/checker.h"
#include "sim/client.h"
#include "sim/control_disk.h"
#include "sim/detector.h"
#include "sim/disk.h"
#include "sim/log.h"
#include "sim/network.h"
#include "sim/process.h"
#include "sources/source.h"

namespace trainline::sim {

struct Plan {
  Config config;
  // Unless `block_trains` is above 1. Otherwise the hall works that out, as a real one does.
  bool travels_singly = false;
  Network::Options network;
  Log::Options log;
  Duration job_time = 2ms;
  Duration byte_time{};
  // Without a source, frames are made to order, by the clock.
  std::function<std::unique_ptr<Source>(Process& frontend)> source_for;
  // Needed if the configuration has spares.
  std::function<std::unique_ptr<Node>(Process&, const Config&, const std::string& host)> spare_for;
};

// 3 modules of 2 tiny frames, 3 builders, 3 storage nodes and 3 control nodes, on default timeouts.
Plan small_hall();

inline constexpr NodeId kClient{Role::client, 0};
// Where the program of one of the [[sources]] runs.
constexpr NodeId program_node(unsigned source) { return {Role::client, source + 1}; }
inline NodeId spare_node(const Config& config, unsigned spare) {
  return program_node(config.sources.size() + spare);
}

// The production nodes and one client, on simulated machines, under the checker's eye.
class Hall {
 public:
  Hall(World& world, Plan plan);
  ~Hall();
  Hall(const Hall&) = delete;
  Hall& operator=(const Hall&) = delete;

  World& world;
  Plan plan;
  const Config& config = plan.config;
  Network network;
  Log log;
  std::deque<Disk> disks;
  std::deque<ControlDisk> control_disks;
  std::deque<Module> modules;  // The main detector's.
  Checker checker;

  Machine& machine(NodeId node) { return machines_.at(node); }
  [[nodiscard]] bool is_up(NodeId node) const { return machines_.at(node).process != nullptr; }
  [[nodiscard]] StorageSet storage_up() const;
  [[nodiscard]] const Catalog& catalog() const { return checker.catalog(); }
  Client& client();
  nlohmann::json status(NodeId node);

  // Each does nothing to a node that is already in that state.
  void start(NodeId node);
  void crash(NodeId node);
  void power_off(NodeId node);
  void pause(NodeId node);
  void resume(NodeId node);

  // Restarts a storage node on another host, with its disk.
  void move_storage(unsigned node, const std::string& host);

  // For a fault that may be over before the next routine look at the machines.
  void note_fault() { causes_.look(); }
  void wait(Duration time);
  // Lets time pass until `reached`. False if `limit` passes first, or if a promise is broken.
  bool await(const std::function<bool()>& reached, Duration limit);
  template <class T>
  std::optional<T> await(const Client::Pending<T>& answer, Duration limit) {
    await([&] { return answer->has_value(); }, limit);
    return *answer;
  }
  // Waits until all is as it should finally be, and fails the world if that takes too long.
  void await_rest(Duration limit);
  // A job that began while its disk was slow takes its full time, so that fault outlasts its
  // healing.
  void outwait_slow_disks();

 private:
  std::unique_ptr<Node> make_node(Process& process);
  std::string unrest();

  Causes causes_{*this};
  bool has_rested_ = false;
  std::map<NodeId, Machine> machines_;
  std::map<NodeId, Module> further_modules_;
  std::map<NodeId, SharedConstants> constants_;
  std::deque<Process> processes_;
};

}  // namespace trainline::sim
