// Several clients command one device while messages are lost and held, and processes pause.

#include <gtest/gtest.h>

#include <deque>

#include "device_client/requester.h"
#include "device_server/commands/command_queue.h"
#include "wire.h"

namespace trainline::devices {
namespace {

using Kind = CommandQueue::Kind;

constexpr Duration kStep = 1ms;
constexpr std::size_t kClients = 3;

class Order : public testing::TestWithParam<int> {
 protected:
  struct Fate {
    std::size_t client;
    Kind kind;
    std::optional<std::size_t> turn;  // Of the driver's calls.
    std::optional<Outcome> told;
  };
  struct Client {
    explicit Client(std::mt19937_64& random)
        : up(random), down(random), clock_offset(random() % Duration(100h).count()) {}
    Wire up;
    Wire down;
    Duration clock_offset;
    Requester requester;
    bool paused = false;
  };

  Order() {
    for (std::size_t at = 0; at < kClients; ++at) clients.emplace_back(random);
    restart();
  }

  // As a server does, it remembers only when it last took a stop.
  void restart() {
    gate_.emplace(Incarnation{random() | 1U}, 1);
    born_ = now_;
    queue_.emplace(last_stop_ - born_);
  }

  // Fates are in the order in which their commands were given.
  std::size_t give(std::size_t client, Kind kind, Duration timeout = 5s) {
    const std::size_t number = fates.size();
    fates.push_back({client, kind});
    Requester::Effects effects;
    const Command command{.verb = Command::Verb::call,
                          .device = "motor",
                          .name = kind == Kind::stop ? "stop" : "other",
                          .who = std::to_string(number)};
    clients[client].requester.submit(
        "server", command, timeout,
        [this, number](const Outcome& outcome, const Body&) { fates[number].told = outcome; },
        now_ + clients[client].clock_offset, effects);
    perform(clients[client], effects);
    return number;
  }

  void run(Duration span) {
    for (const Instant end = now_ + span; now_ < end; now_ += kStep) {
      if (!server_paused) serve();
      for (Client& client : clients) {
        if (client.paused) continue;
        Requester::Effects effects;
        const Instant now = now_ + client.clock_offset;
        for (const Message& message : client.down.receive(now_)) {
          client.requester.on_answer(std::get<Answer>(message), now, effects);
        }
        client.requester.on_tick(now, effects);
        perform(client, effects);
      }
    }
  }

  Status await(std::size_t number) {
    while (!fates[number].told) run(kStep);
    return fates[number].told->status;
  }

  void expect_in_order(std::size_t earlier, std::size_t later) {
    const Fate& first = fates[earlier];
    const Fate& second = fates[later];
    if (!first.turn || !second.turn || *first.turn < *second.turn) return;
    if (second.kind == Kind::stop) {
      EXPECT_NE(first.kind, Kind::move) << "move " << earlier << " outlived stop " << later;
    } else {
      EXPECT_NE(first.client, second.client) << later << " overtook " << earlier;
    }
  }

  std::mt19937_64 random{static_cast<std::uint64_t>(GetParam())};
  std::deque<Client> clients;
  std::vector<Fate> fates;
  bool server_paused = false;
  bool driver_blocked = false;

 private:
  void perform(Client& client, const Requester::Effects& effects) {
    client.up.send(effects.out, now_);
    for (const auto& call : effects.calls) call();
  }

  void serve() {
    const Duration uptime = (now_ - born_) - (now_ - born_) / 1000;
    Outbox out;
    if (const auto next = driver_blocked ? std::nullopt : queue_->pop()) {
      const bool late = uptime >= next->command.deadline;
      if (!late) {
        Fate& fate = fates[std::stoul(next->command.who)];
        EXPECT_FALSE(fate.turn) << "a command was applied twice";
        fate.turn = turns_++;
      }
      gate_->settle(next->ticket, {late ? Status::refused : Status::done}, uptime, out);
    }
    for (std::size_t client = 0; client < kClients; ++client) {
      for (const Message& message : clients[client].up.receive(now_)) {
        take(std::to_string(client), std::get<Request>(message), uptime, out);
      }
    }
    for (const auto& sent : out) clients[std::stoul(sent.first.name)].down.send({sent}, now_);
  }

  void take(const std::string& client, const Request& request, Duration uptime, Outbox& out) {
    const auto* command = std::get_if<Command>(&request.query);
    if (command == nullptr) {
      out[{client}].emplace_back(Answer{request.id, gate_->stamp(uptime)});
    } else if (gate_->admit({client}, request.id, *command, uptime, out)) {
      const Kind kind = fates[std::stoul(command->who)].kind;
      if (kind == Kind::stop) last_stop_ = now_;
      for (auto& [entry, outcome] : queue_->push({{client, request.id}, *command, kind}, uptime)) {
        gate_->settle(entry.ticket, outcome, uptime, out);
      }
    }
  }

  Instant now_{1000h};
  Instant born_;
  Instant last_stop_{};
  std::size_t turns_ = 0;
  std::optional<CommandGate> gate_;
  std::optional<CommandQueue> queue_;
};

TEST_P(Order, NoCommandOvertakesItsClientsLastAndNoMoveOutlivesAStop) {
  for (int spell = 0; spell < 60; ++spell) {
    Wire& dice = clients[0].up;
    for (Client& client : clients) {
      for (Wire* wire : {&client.up, &client.down}) {
        wire->loss = std::array{0.0, 0.0, 0.0, 0.5, 1.0}[random() % 5];
        wire->straggling = std::array{0.0, 0.0, 0.3, 0.9}[random() % 4];
      }
      client.paused = dice.chance(0.1);
    }
    server_paused = dice.chance(0.2);
    driver_blocked = dice.chance(0.2);
    for (int burst = 0; burst < 10; ++burst) {
      if (dice.chance(0.03)) restart();
      if (const std::size_t client = random() % kClients; !clients[client].paused) {
        give(client, std::array{Kind::stop, Kind::move, Kind::move, Kind::other}[random() % 4],
             std::array<Duration, 3>{300ms, 2s, 20s}[random() % 3]);
      }
      run(Duration(random() % Duration(dice.chance(0.5) ? 300ms : 3ms).count()));
    }
  }
  server_paused = driver_blocked = false;
  for (Client& client : clients) client.paused = false;
  run(21s);

  std::size_t moves = 0;
  std::size_t cancelled = 0;
  for (std::size_t number = 0; number < fates.size(); ++number) {
    const Fate& fate = fates[number];
    ASSERT_TRUE(fate.told);
    if (fate.told->status != Status::unknown) {
      EXPECT_EQ(fate.turn.has_value(), fate.told->status == Status::done);
    }
    moves += fate.kind == Kind::move && fate.turn ? 1 : 0;
    cancelled += fate.told->cause.starts_with("a stop") ? 1 : 0;
    for (std::size_t earlier = 0; earlier < number; ++earlier) expect_in_order(earlier, number);
  }
  EXPECT_GT(moves, 0);
  EXPECT_GT(cancelled, 0);
}

TEST_P(Order, AMoveThatIsGivenAsSoonAsAnotherClientsStopReturnsIsApplied) {
  for (int round = 0; round < 50; ++round) {
    ASSERT_EQ(await(give(0, Kind::stop)), Status::done);
    ASSERT_EQ(await(give(1, Kind::move)), Status::done);
    run(Duration(random() % Duration(1s).count()));
  }
}

TEST_P(Order, AMoveThatFollowsItsOwnClientsStopIsAppliedAfterIt) {
  server_paused = true;
  const std::size_t stop = give(0, Kind::stop);
  const std::size_t move = give(0, Kind::move);
  run(2s);
  server_paused = false;
  EXPECT_EQ(await(move), Status::done);
  EXPECT_LT(fates[stop].turn, fates[move].turn);
}

TEST(CommandQueue, AStopGoesAheadOfAFullQueueAndSparesItsSettings) {
  CommandQueue queue(Duration::min());
  const Command command{.deadline = 1h, .given = {1s, 1s}};
  for (std::uint64_t id = 0; id < CommandQueue::kCapacity; ++id) {
    EXPECT_TRUE(queue.push({{"a", id}, command, id == 0 ? Kind::move : Kind::other}, 1s).empty());
  }
  const CommandGate::Ticket stop{"b", 0};
  const auto refused = queue.push({stop, command, Kind::stop}, 2s);
  ASSERT_EQ(refused.size(), 1);
  EXPECT_EQ(refused[0].entry.kind, Kind::move);
  EXPECT_EQ(queue.pop().value().kind, Kind::stop);
  EXPECT_EQ(queue.pop().value().ticket.id, 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Order, testing::Range(0, 20));

}  // namespace
}  // namespace trainline::devices
