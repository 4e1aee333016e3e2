#include <gtest/gtest.h>

#include <set>

#include "device_client/requester.h"
#include "device_server/commands/command_gate.h"
#include "wire.h"

namespace trainline::devices {
namespace {

constexpr Duration kStep = 5ms;
constexpr std::uint64_t kFolder = 1;

// One client, and one server whose clock shares no origin with the client's and runs 0.1% slow.
class Commands : public testing::TestWithParam<int> {
 protected:
  struct Fate {
    Instant deadline;
    std::vector<Instant> applied;
    std::vector<Outcome> told;
  };

  Commands() { restart(); }

  void restart() {
    incarnation_ = Incarnation{random() | 1U};
    gate_.emplace(incarnation_, kFolder);
    born_ = now_;
    waiting_.clear();
  }

  void submit(Duration timeout) {
    Requester::Effects effects;
    const std::size_t number = fates.size();
    fates.push_back({now_ + timeout});
    requester_.submit(
        "server", Command{.device = std::to_string(number), .name = std::to_string(number)},
        timeout,
        [this, number](const Outcome& outcome, const Body&) {
          fates[number].told.push_back(outcome);
        },
        now_, effects);
    perform(effects);
  }

  void run(Duration span) {
    for (const Instant end = now_ + span; now_ < end; now_ += kStep) {
      if (!server_paused) serve();
      if (client_paused) continue;
      Requester::Effects effects;
      for (const Message& message : down.receive(now_)) {
        requester_.on_answer(std::get<Answer>(message), now_, effects);
      }
      requester_.on_tick(now_, effects);
      perform(effects);
    }
  }

  std::mt19937_64 random{static_cast<std::uint64_t>(GetParam())};
  Wire up{random};
  Wire down{random};
  bool server_paused = false;
  bool client_paused = false;
  std::optional<CommandGate> disowned;  // Hears every command, and answers first.
  std::vector<Fate> fates;

 private:
  void perform(const Requester::Effects& effects) {
    up.send(effects.out, now_);
    for (const auto& call : effects.calls) call();
  }

  // The driver takes one command a step, as HostedDevice gives them.
  void serve() {
    const Duration uptime = (now_ - born_) - (now_ - born_) / 1000;
    Outbox out;
    gate_->on_tick(uptime);
    if (!waiting_.empty()) {
      const Request request = waiting_.front();
      waiting_.erase(waiting_.begin());
      const auto& command = std::get<Command>(request.query);
      const bool late = uptime >= command.deadline;
      if (!late) fates[std::stoul(command.name)].applied.push_back(now_);
      gate_->settle({"c", request.id}, {late ? Status::refused : Status::done}, uptime, out);
    }
    for (const Message& message : up.receive(now_)) {
      const auto& request = std::get<Request>(message);
      const auto* command = std::get_if<Command>(&request.query);
      if (command != nullptr && disowned && disowned->admit({"c"}, request.id, *command, 1h, out)) {
        fates[std::stoul(command->name)].applied.push_back(now_);
      }
      if (command == nullptr) {
        out[{"c"}].emplace_back(Answer{request.id, gate_->stamp(uptime)});
      } else if (gate_->admit({"c"}, request.id, *command, uptime, out)) {
        waiting_.push_back(request);
      }
    }
    down.send(out, now_);
  }

  Instant now_{1000h};
  Instant born_;
  Incarnation incarnation_{};
  std::optional<CommandGate> gate_;
  std::vector<Request> waiting_;
  Requester requester_;
};

TEST_P(Commands, EveryAnswerIsTrueAndNothingIsAppliedTwiceOrLate) {
  for (int spell = 0; spell < 150; ++spell) {
    for (Wire* wire : {&up, &down}) {
      wire->loss = std::array{0.0, 0.0, 0.5, 1.0}[random() % 4];
      wire->straggling = std::array{0.0, 0.3, 0.9}[random() % 3];
    }
    server_paused = up.chance(0.15);
    client_paused = up.chance(0.1);
    for (int burst = 0; burst < 10; ++burst) {
      if (up.chance(0.02)) restart();
      if (!client_paused) submit(std::array<Duration, 4>{20ms, 300ms, 2s, 20s}[random() % 4]);
      run(Duration(random() % Duration(300ms).count()));
    }
  }
  server_paused = client_paused = false;
  run(60s);

  std::set<Status> met;
  for (const Fate& fate : fates) {
    ASSERT_EQ(fate.told.size(), 1);
    const Status status = *met.insert(fate.told[0].status).first;
    ASSERT_LE(fate.applied.size(), 1);
    if (status != Status::unknown) {
      EXPECT_EQ(fate.applied.size(), status == Status::done ? 1 : 0);
    }
    for (const Instant time : fate.applied) EXPECT_LT(time, fate.deadline);
  }
  EXPECT_EQ(met, (std::set{Status::done, Status::refused, Status::unknown}));
}

TEST_P(Commands, ARestartThatEndedBeforeACommandWasSentCostsItNothing) {
  submit(1s);
  run(100ms);
  restart();
  run(100ms);
  submit(1s);
  run(100ms);
  EXPECT_EQ(fates[1].told.at(0).status, Status::done);
  EXPECT_EQ(fates[1].applied.size(), 1);
}

TEST_P(Commands, ADisownedServerThatWakesMakesNoCommandRunTwice) {
  disowned.emplace(Incarnation{2}, kFolder + 1);
  for (int i = 0; i < 20; ++i) {
    submit(1s);
    run(100ms);
  }
  run(2s);
  for (const Fate& fate : fates) {
    EXPECT_LE(fate.applied.size(), 1);
    EXPECT_TRUE(fate.applied.empty() || fate.told.at(0).status != Status::refused);
  }
  EXPECT_EQ(fates[0].applied.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Commands, testing::Range(0, 20));

TEST(Requester, AsksLittleAfterThousandsOfSettingsThatWaitForADisk) {
  constexpr std::size_t kSettings = 5000;
  Requester requester;
  Requester::Effects effects;
  Instant now{1h};
  std::size_t ended = 0;
  for (std::size_t n = 0; n < kSettings; ++n) {
    requester.submit(
        "server", Command{.device = std::to_string(n)}, 5s,
        [&](const Outcome& outcome, const Body&) { ended += outcome.underway() ? 0 : 1; }, now,
        effects);
  }
  const auto count_requests = [&](Duration span, bool answering) {
    std::size_t requests = 0;
    for (const Instant end = now + span; now < end; now += 20ms) {
      const Requester::Effects due = std::exchange(effects, {});
      for (const auto& call : due.calls) call();
      for (const auto& [peer, messages] : due.out) {
        requests += messages.size();
        for (const Message& message : messages) {
          const Answer answer{std::get<Request>(message).id,
                              {Incarnation{1}, now.time_since_epoch()},
                              {.completion = Completion::storing}};
          if (answering) requester.on_answer(answer, now, effects);
        }
      }
      requester.on_tick(now, effects);
    }
    return requests;
  };
  count_requests(1s, true);
  EXPECT_LT(count_requests(30s, true), 2 * kSettings);
  EXPECT_EQ(ended, 0);
  count_requests(Requester::kFollowPatience + 100ms, false);
  EXPECT_EQ(ended, kSettings);
}

class FullGate : public testing::Test {
 protected:
  void fill(const Outcome& outcome) {
    for (std::uint64_t id = 1; id <= CommandGate::kCapacity; ++id) {
      ASSERT_TRUE(admits("script", id, "close"));
      gate.settle({"script", id}, outcome, 1s, out);
      out.clear();
    }
  }

  bool admits(const std::string& client, std::uint64_t id, const std::string& name) {
    const Command command{.verb = Command::Verb::call,
                          .name = name,
                          .incarnation = Incarnation{1},
                          .deadline = 10min};
    return gate.admit({client}, id, command, 1s, out);
  }

  CommandGate gate{Incarnation{1}, kFolder};
  Outbox out;
};

TEST_F(FullGate, ForgetsTheOldestEndedCommandsAndLetsNoneOfThemThroughAgain) {
  fill({});
  EXPECT_TRUE(admits("shell", 1, "stop"));
  EXPECT_TRUE(admits("script", CommandGate::kCapacity + 1, "close"));
  EXPECT_EQ(gate.remembered(), CommandGate::kCapacity);
  gate.on_tick(10min);
  EXPECT_FALSE(admits("script", 1, "close"));
  EXPECT_FALSE(admits("script", 2, "close"));
  EXPECT_TRUE(out.empty());
  EXPECT_FALSE(admits("script", 3, "close"));
  EXPECT_EQ(out.size(), 1);
}

TEST_F(FullGate, LetsAStopThroughThoughNoCommandHasEnded) {
  fill({.completion = Completion::storing});
  EXPECT_FALSE(admits("shell", 1, "close"));
  EXPECT_TRUE(admits("shell", 2, "stop"));
}

}  // namespace
}  // namespace trainline::devices
