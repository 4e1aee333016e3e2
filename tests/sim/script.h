#pragma once

#include <gmock/gmock.h>

#include <cstdlib>
#include <nlohmann/json.hpp>

#include "sim/faults.h"

namespace trainline::sim {

// A fixture for scripted scenarios. Each runs under several seeds, which vary only its timing, and
// under the same checker as the random ones. Set TRAINLINE_TRACE to see its messages, and
// TRAINLINE_SEEDS for more seeds than five.
class Script : public testing::TestWithParam<int> {
 protected:
  static constexpr Duration kLimit = 120s;

  Hall& open(Plan plan = small_hall()) {
    hall_.emplace(world, std::move(plan));
    hall_->await_rest(kLimit);
    hall_->wait(world.random.between(500ms, 600ms));
    return *hall_;
  }
  void TearDown() override { EXPECT_EQ(world.failure(), ""); }

  // Throws if the start is refused.
  const trainline::Run& start(const StartRequest& request) {
    const Reply reply = hall_->await(hall_->client().start(request), kLimit).value();
    if (reply.result != Reply::Result::done) throw std::runtime_error(reply.cause);
    return *hall_->catalog().find(reply.run);
  }
  const trainline::Run& start(unsigned trains) { return start({.trains = trains}); }

  void until(const std::function<bool()>& reached) {
    if (!hall_->await(reached, kLimit)) throw std::runtime_error("the script came to a stand");
  }
  void until_trigger(TrainId train) {
    hall_->wait(hall_->config.detector.beat.trigger_of(train) - world.wall());
  }
  void suffer(const Fault& fault, Duration time) {
    hall_->wait(time);
    fault.heal();
    hall_->wait(fault.heals_within);
  }
  void rest() { hall_->await_rest(kLimit); }
  bool reads_back(const trainline::Run& run) {
    until([&] { return hall_->client().mirror().catalog().find(run.id)->finished(); });
    return hall_->await(hall_->client().read_back(run.id), kLimit).value_or(false);
  }

  // It may be of a whole block.
  const Verdict& verdict(const trainline::Run& run, TrainId train) {
    return deciding(run, train).verdict;
  }
  const LedgerRow& row(const trainline::Run& run, TrainId train) {
    return *deciding(run, train).row(train);
  }
  // From the train's trigger to its verdict.
  Duration wait_of(const trainline::Run& run, TrainId train) {
    return deciding(run, train).committed - run.settings.beat.trigger_of(train);
  }
  // The modules that each train of the run has.
  std::vector<ModuleSet> modules_of(const trainline::Run& run) {
    std::vector<ModuleSet> present;
    for (TrainId train = run.first; train <= run.last.value(); ++train) {
      present.push_back(row(run, train).present());
    }
    return present;
  }
  Duration longest_wait(const trainline::Run& run) {
    Duration longest{};
    for (TrainId train = run.first; train <= run.last.value(); ++train) {
      longest = std::max(longest, wait_of(run, train));
    }
    return longest;
  }
  std::vector<NodeId> all(Role role) {
    std::vector<NodeId> nodes = hall_->config.nodes();
    std::erase_if(nodes, [&](NodeId node) { return node.role != role; });
    return nodes;
  }
  // All that the nodes of this role warn of.
  std::string warnings(Role role) {
    std::string text;
    for (const NodeId node : all(role)) {
      if (!hall_->is_up(node)) continue;
      for (const auto& warning : hall_->status(node).value("warnings", nlohmann::json::array())) {
        text += warning.get<std::string>() + "\n";
      }
    }
    return text;
  }

  World world{static_cast<std::uint64_t>(GetParam()),
              std::getenv("TRAINLINE_TRACE") != nullptr ? Trace::messages : Trace::off};

 private:
  const Checker::Train& deciding(const trainline::Run& run, TrainId train) {
    const Checker::Train* found = hall_->checker.deciding({run.id, train});
    if (found == nullptr) throw std::runtime_error("the train has no verdict");
    return *found;
  }

  std::optional<Hall> hall_;
};

inline const auto kScriptSeeds = [] {
  const char* count = std::getenv("TRAINLINE_SEEDS");
  return testing::Range(0, count != nullptr ? std::stoi(count) : 5);
}();

// The verdicts that a message proposes.
inline std::vector<Decide> proposed(const Message& message) {
  std::vector<Decide> decisions;
  if (const auto* propose = std::get_if<Propose>(&message)) {
    for (const Command& command : propose->commands) {
      if (const auto* decide = std::get_if<Decide>(&command)) decisions.push_back(*decide);
    }
  }
  return decisions;
}

}  // namespace trainline::sim
