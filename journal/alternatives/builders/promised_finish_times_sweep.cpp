// Plays the scenarios of journal/promised-finish-times.md and races.md, and prints a line for each.
// Copy it to tests/sim/sweep_test.cpp, and run: CASE=N test_sim --gtest_filter=Sim/Sweep.Play/SEED

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include "sim/script.h"

namespace trainline::sim {
namespace {

struct Case;
class Sweep;
using Story = std::function<void(Sweep&, Hall&, const trainline::Run&)>;

struct Case {
  std::string name;
  unsigned builders = 40;
  Story story;
  double train_s = 0.63;  // To enter a healthy builder.
  double buffer_s = 2;    // How long a front-end can keep a fragment.
  unsigned trains = 300;
  unsigned modules = 16;
  unsigned storage = 8;
  unsigned memory = 20;  // Trains in a builder.
  Duration latency = 100us;
  double frontend_x = 1;  // Times slower than a builder's link.
  double storage_x = 0.4;
  double capacity = 0;  // Trains a second. Then the share of it that is saved is printed.
};

class Sweep : public Script {
 public:
  using Script::all;
  using Script::suffer;
  using Script::until_trigger;
  using Script::world;

  void play(const Case& c) {
    Plan plan = small_hall();
    plan.config.detector.shape = {.modules = c.modules, .frames = 16, .rows = 4, .cols = 32};
    const std::uint64_t train_bytes = plan.config.detector.shape.train_bytes();
    plan.config.hall.builders = c.builders;
    plan.config.hall.storage = c.storage;
    plan.config.hall.trains_per_file = 64;
    plan.config.hall.builder_memory_bytes = c.memory * train_bytes * 14 / 10;
    plan.config.hall.storage_memory_bytes = 20 * train_bytes;
    plan.config.network.port_queue_bytes = 1024;
    plan.config.detector.buffer = from_seconds(c.buffer_s);
    plan.network.latency = c.latency;
    plan.job_time = 200us;
    Hall& hall = open(plan);
    const double wire_bytes = static_cast<double>(train_bytes) * 1.05;
    const double byte_s = c.train_s / wire_bytes;
    for (const NodeId n : all(Role::builder)) hall.machine(n).byte_time = from_seconds(byte_s);
    for (const NodeId n : all(Role::frontend))
      hall.machine(n).byte_time = from_seconds(byte_s * c.frontend_x);
    for (const NodeId n : all(Role::storage))
      hall.machine(n).byte_time = from_seconds(byte_s * c.storage_x);

    double pulled = 0;
    double pieces = 0;

    hall.network.tap = [&](NodeId from, NodeId to, const Message& message) {
      if (drops && drops(from, to, message)) return false;
      if (const auto* pull = std::get_if<Pull>(&message)) pulled += pull->size;
      if (const auto* pull = std::get_if<PiecePull>(&message)) pieces += pull->size;

      return true;
    };
    if (std::getenv("LOG")) spdlog::set_level(spdlog::level::info);
    const auto& run = start(c.trains);
    if (c.story) c.story(*this, hall, run);
    until_trigger(std::max(*run.last + 1, run.settings.beat.train_at(world.wall()) + 1));
    const double during = run.tally.complete;
    const double pieces_during = pieces;
    hall.await([&] { return run.all_decided(); }, 300s);
    if (!run.all_decided()) return fmt::print(" [STUCK {}]", world.failure());
    double attempts = 0;
    double parkings = 0;
    for (const NodeId n : all(Role::builder)) {
      if (!hall.is_up(n)) continue;
      attempts += hall.status(n).value("accepted_trains", 0U);
      parkings += hall.status(n).value("parkings", 0U);
    }
    unsigned takeovers = hall.status(frontend_node(0)).value("takeovers", 0U);
    unsigned copies = hall.status(frontend_node(0)).value("second_copies", 0U);
    Duration longest{};
    std::vector<Duration> times;
    for (TrainId t = run.first; t <= *run.last; ++t) {
      const auto& train = hall.checker.trains().at({run.id, t});
      if (train.verdict.saved())
        longest = std::max(longest,
                           times.emplace_back(train.committed - run.settings.beat.trigger_of(t)));
    }
    std::ranges::sort(times);
    fmt::print(" p50 {:.2f}", to_seconds(times.at(times.size() / 2)));
    fmt::print(" | {:3}L {:2}P {:5.2f}s in {:.2f} out {:.2f} at {:.2f} pk {:3} tk {:3} cp {:3}",
               run.tally.lost, run.tally.partial, to_seconds(longest),
               pulled / wire_bytes / c.trains,
               pieces_during / static_cast<double>(train_bytes) / c.trains, attempts / c.trains,
               parkings, takeovers, copies);
    if (c.capacity > 0) fmt::print(" {:3.0f}%", 100 * during / (c.capacity * c.trains / 10));
  }

  std::function<bool(NodeId, NodeId, const Message&)> drops;
  PureNoise noise;
};

Story slow(Role role, const std::function<bool(unsigned)>& is_slow, int times, unsigned from = 0) {
  return [=](Sweep& s, Hall& hall, const trainline::Run& run) {
    if (from != 0) s.until_trigger(run.first + from);
    for (const NodeId n : s.all(role))
      if (is_slow(n.index)) hall.machine(n).byte_time *= times;
  };
}
auto first(unsigned count) {
  return [=](unsigned index) { return index < count; };
}
auto every(unsigned step) {
  return [=](unsigned index) { return index % step == 0; };
}
Story pauses(Role role, const std::function<bool(unsigned)>& which, Duration time, unsigned apart) {
  return [=](Sweep& s, Hall& hall, const trainline::Run& run) {
    for (TrainId train = run.first + 30; train < *run.last - 30; train = train + apart) {
      s.until_trigger(train);
      std::vector<Fault> faults;
      for (const NodeId n : s.all(role))
        if (which(n.index)) faults.push_back(pause(hall, n));
      hall.wait(time);
      for (const Fault& fault : faults) fault.heal();
    }
  };
}
// One fault after another, each at a node that has work.
Story in_turn(Role role, const std::function<Fault(Sweep&, Hall&, NodeId)>& fault,
              Duration time = 3s) {
  return [=](Sweep& s, Hall& hall, const trainline::Run& run) {
    for (TrainId train = run.first + 30; train < *run.last - 40; train = train + 80) {
      s.until_trigger(train);
      hall.wait(s.world.random.between(0ms, 100ms));
      std::vector<NodeId> nodes = s.all(role);
      if (role == Role::builder)
        std::erase_if(nodes, [&](NodeId n) { return hall.status(n).value("open_trains", 0) == 0; });
      s.suffer(fault(s, hall, s.world.random.pick(nodes)), time);
    }
  };
}
Story death_in_stall(Duration after) {
  return [=](Sweep& s, Hall& hall, const trainline::Run& run) {
    s.until_trigger(run.first + 50);
    const Fault stall = on_all(hall, Role::storage, pause);
    hall.wait(after);
    hall.power_off(std::ranges::max(s.all(Role::builder), {}, [&](NodeId n) {
      return hall.status(n).value("open_trains", 0);
    }));
    s.suffer(stall, 2s);
  };
}

// Every link's speed is drawn anew about once a second. Its time for a byte is log-normal.
Story noisy(double sigma) {
  return [=](Sweep& s, Hall& hall, const trainline::Run& run) {
    std::map<NodeId, Duration> usual;
    for (const NodeId n : hall.config.nodes()) usual[n] = hall.machine(n).byte_time;
    while (s.world.wall() < run.settings.beat.trigger_of(*run.last)) {
      for (const auto& [n, time] : usual) {
        if (!s.world.random.percent(10)) continue;
        double normal = -6;
        for (int i = 0; i < 12; ++i) normal += s.world.random.below(1000) / 1000.0;
        hall.machine(n).byte_time = from_seconds(to_seconds(time) * std::exp(sigma * normal));
      }
      hall.wait(100ms);
    }
  };
}
// Messages pass, but no frames get from this module to every tenth builder.
Story stalled_from(unsigned module) {
  return [=](Sweep& s, Hall&, const trainline::Run&) {
    s.drops = [=](NodeId from, NodeId to, const Message& message) {
      return from.index == module && to.index % 10 == 0 &&
             std::holds_alternative<FragmentData>(message);
    };
  };
}
Story stall_for(Duration time) {
  return [=](Sweep& s, Hall& hall, const trainline::Run& run) {
    s.until_trigger(run.first + 50);
    s.suffer(on_all(hall, Role::storage, pause), time);
  };
}

// TCP timeouts of 200 to 250 ms, a tenth of which are followed by a second of twice that. `flows`
// and `messages` are how many come in a second on single connections for frames and for messages.
// In a `burst`, all frames sent to one builder within 20 ms are lost. In a `nap` a builder or a
// front-end waits up to 150 ms for its CPU.
Story lossy(unsigned flows, unsigned messages, unsigned bursts, unsigned naps) {
  return [=](Sweep& s, Hall& hall, const trainline::Run& run) {
    struct State {
      unsigned flows = 0, messages = 0, bursts = 0;
      NodeId burst_at;
      Duration burst_until{};
    };
    const auto state = std::make_shared<State>();
    Random& random = s.world.random;
    hall.network.holds_up = [&, state](NodeId from, NodeId to, const Message& message) -> Duration {
      const auto timeout = [&] {
        return random.between(200ms, 250ms) * (random.percent(10) ? 3 : 1);
      };
      if (std::holds_alternative<FragmentData>(message)) {
        if (state->bursts > 0 && random.percent(5)) {
          --state->bursts;
          state->burst_at = to;
          state->burst_until = s.world.now() + 20ms;
        }
        if (to == state->burst_at && s.world.now() < state->burst_until)
          return random.between(200ms, 250ms);
        if (state->flows > 0 && random.percent(5)) return --state->flows, timeout();
      } else if (from.role == Role::frontend && to.role == Role::builder) {
        // The builder's port is the full one.
        if (state->messages > 0 && random.percent(5)) return --state->messages, timeout();
      } else if (from.role == Role::builder && to.role == Role::frontend && std::getenv("BOTH")) {
        if (state->messages > 0 && random.percent(1)) return --state->messages, timeout();
      }
      return 0ns;
    };
    std::multimap<Duration, Fault> asleep;
    std::map<NodeId, Duration> until;
    while (s.world.wall() < run.settings.beat.trigger_of(*run.last)) {
      state->flows += random.percent(flows);
      state->messages += random.percent(messages);
      state->bursts += random.percent(bursts);
      if (random.percent(naps)) {
        const NodeId n = random.pick(s.all(random.percent(70) ? Role::builder : Role::frontend));
        if (until[n] + 20ms < s.world.now())
          asleep.emplace(until[n] = s.world.now() + random.between(10ms, 150ms), pause(hall, n));
      }
      hall.wait(10ms);
      for (; !asleep.empty() && asleep.begin()->first <= s.world.now();
           asleep.erase(asleep.begin()))
        asleep.begin()->second.heal();
    }
    for (auto& it : asleep) it.second.heal();
  };
}

std::vector<Case> cases() {
  const Role B = Role::builder;
  const Role S = Role::storage;
  const Role F = Role::frontend;
  const auto off = [](Sweep&, Hall& hall, NodeId n) { return power_off(hall, n); };
  const auto paused = [](Sweep&, Hall& hall, NodeId n) { return pause(hall, n); };
  const auto isolated = [](Sweep&, Hall& hall, NodeId n) { return isolate(hall, n, Way::both); };
  const auto cut_from = [](Role role) {
    return [=](Sweep& s, Hall& hall, NodeId n) { return cut(hall, n, s.all(role), Way::both); };
  };
  const auto one_peer = [](Sweep&, Hall& hall, NodeId n) {
    return cut(hall, n, {frontend_node(2)}, Way::in);
  };
  std::vector<Case> all{
      {"calm 40"},
      {"calm 10", 10},
      {.name = "calm 64/160/32",
       .builders = 160,
       .train_s = 1,
       .trains = 200,
       .modules = 64,
       .storage = 32},
      {"slow 10 of 40 /10 every 4th", 40, slow(B, every(4), 10)},
      {"slow 10 of 40 /10 first", 40, slow(B, first(10), 10)},
      {"slow 20 of 40 /4 every 2nd", 40, slow(B, every(2), 4)},
      {"slow 20 of 40 /4 first", 40, slow(B, first(20), 4)},
      {"slow 20 of 40 /4 mid-run", 40, slow(B, first(20), 4, 60)},
      {"slow 30 of 40 /4", 40, slow(B, first(30), 4)},
      {"slow 30 of 40 /10 mid-run", 40, slow(B, first(30), 10, 60)},
      {"slow 30 of 40 /2", 40, slow(B, first(30), 2)},
      {"slow 6 of 16 /4", 16, slow(B, every(3), 4)},
      {"slow 6 of 16 /10 mid-run", 16, slow(B, every(3), 10, 60)},
      {"slow 1 of 4 /10 (0.19 s)", 4, slow(B, first(1), 10, 60), 0.19},
      {"slow 120 of 160 /10", 160, slow(B, first(120), 10)},
      {"slow 150 of 160 /10", 160, slow(B, first(150), 10)},
      {"slow 8 of 24 /4 (1 s)", 24, slow(B, every(3), 4, 60), 1},
      {"slow 24 of 40 /4 (1 s)", 40, slow(B, first(24), 4, 60), 1},
      {"slow 20 of 40 /10 buffer 4", 40, slow(B, first(20), 10), 0.63, 4},
      {"slow 6 of 16 /10 buffer 10", 16, slow(B, first(6), 10), 0.63, 10},
      {"slow 3 of 8 /10 buffer 0.6 (0.3 s)", 8, slow(B, first(3), 10, 60), 0.3, 0.6},
      {"slow storage 1 of 8 /10", 40, slow(S, first(1), 10, 60)},
      {"slow storage 3 of 8 /10", 40, slow(S, first(3), 10, 60)},
      {"slow storage 4 of 8 /4", 40, slow(S, first(4), 4, 60)},
      {"slow frontend /4, 10 builders", 10, slow(F, first(1), 4, 60)},
      {"pause all frontends 1.2 in 6, 16", 16, pauses(F, every(1), 1200ms, 60)},
      {"pause all frontends 1.2 in 4, 40", 40, pauses(F, every(1), 1200ms, 40)},
      {"pause one frontend 1 in 4, 40", 40, pauses(F, first(1), 1000ms, 40)},
      {"pause 1 of 10 builders 1.5", 10, pauses(B, first(1), 1500ms, 300)},
      {"pause 8 of 16 builders 1.5 in 5", 16, pauses(B, every(2), 1500ms, 50)},
      {"builder cut from storage", 40, in_turn(B, cut_from(S))},
      {"builder cut from control", 40, in_turn(B, cut_from(Role::control))},
      {"builder cut from a frontend", 40, in_turn(B, one_peer)},
      {"stall 4 s, death, 40", 40, death_in_stall(4s)},
      {"stall 15 s, death, 40", 40, death_in_stall(15s)},
      {"stall 4 s, death, 16", 16, death_in_stall(4s)},
      {"stall 4 s, death, 8 packed", 8, death_in_stall(4s), 0.28, 4.5},
      {"stall 15 s, death, 40 packed", 40, death_in_stall(15s), 0.28, 4.5},
      {.name = "over frontends", .trains = 600, .frontend_x = 0.15 / (0.63 / 16), .capacity = 6.67},
      {.name = "over frontends 160",
       .builders = 160,
       .trains = 600,
       .frontend_x = 0.15 / (0.63 / 16),
       .capacity = 6.67},
      {.name = "over storage", .trains = 600, .memory = 3, .storage_x = 1.55, .capacity = 6.67},
      {.name = "over storage ample", .trains = 600, .storage_x = 1.55, .capacity = 6.67},
  };
  for (const unsigned builders : {4, 6, 8, 12, 16, 24}) {
    all.push_back({.name = fmt::format("over builders {}", builders),
                   .builders = builders,
                   .train_s = 0.15 * builders / 1.23,
                   .trains = 600,
                   .frontend_x = 0.63 / (0.15 * builders),
                   .storage_x = 0.3 / (0.15 * builders),
                   .capacity = 6.67});
  }
  const std::map<std::string, Case> halls{
      {"raw", {}},
      {"packed", {.train_s = 0.28, .buffer_s = 4.5, .storage_x = 1}},
      {"cloud", {.train_s = 0.8, .buffer_s = 4.5, .storage = 17, .latency = 6ms, .storage_x = 1}}};
  for (auto [label, c] : halls) {
    c.name = label + " calm";
    all.push_back(c);
    for (const Role role : {B, S, Role::control}) {
      for (const auto& [what, fault] :
           std::map<std::string, std::function<Fault(Sweep&, Hall&, NodeId)>>{
               {"off", off}, {"pause", paused}, {"isolated", isolated}}) {
        c.name = fmt::format("{} {} {}", label, role_name(role), what);
        c.story = in_turn(role, fault);
        all.push_back(c);
      }
    }
  }
  // In tenths of a second, the cloud machines at 10.3 GB/s.
  for (const double storage_x : {0.8, 1.1, 1.3}) {
    for (const double sigma : {0.2, 0.35}) {
      all.push_back({.name = fmt::format("noisy {} storage {}", sigma, storage_x),
                     .story = noisy(sigma),
                     .train_s = 1.05,
                     .buffer_s = 4.6,
                     .trains = 420,
                     .storage = 17,
                     .latency = 6ms,
                     .frontend_x = 0.9,
                     .storage_x = storage_x});
    }
  }
  all.push_back({"stalled connection", 40, stalled_from(15)});
  all.push_back({"stalled connection packed", 40, stalled_from(3), 0.28, 4.5});
  for (const double spare : {1.15, 1.5}) {
    const double x = 0.1 / spare / (0.63 / 16);
    for (const auto& [what, story] :
         std::map<std::string, Story>{{"stall 15 s", stall_for(15s)},
                                      {"stall 15 s, death", death_in_stall(15s)},
                                      {"slow 20 of 40 /4", slow(B, first(20), 4, 60)},
                                      {"slow 30 of 40 /10", slow(B, first(30), 10, 60)},
                                      {"slow storage", slow(S, first(4), 4, 60)}}) {
      all.push_back({.name = fmt::format("front-ends {} {}", spare, what),
                     .story = story,
                     .buffer_s = 4.5,
                     .frontend_x = x});
    }
  }
  for (const auto& [what, story] :
       std::vector<std::pair<std::string, Story>>{{"calm", nullptr},
                                                  {"flows", lossy(10, 0, 0, 0)},
                                                  {"messages", lossy(0, 10, 0, 0)},
                                                  {"bursts", lossy(0, 0, 1, 0)},
                                                  {"naps", lossy(0, 0, 0, 50)},
                                                  {"all", lossy(5, 3, 1, 50)}}) {
    all.push_back({.name = "64/160/32 " + what,
                   .builders = 160,
                   .story = story,
                   .train_s = 0.55,
                   .buffer_s = 4,
                   .trains = 160,
                   .modules = 64,
                   .storage = 32,
                   .latency = 4ms,
                   .storage_x = 1});
  }
  all.push_back({"packed builder turns slow", 40,
                 [](Sweep& s, Hall& hall, const trainline::Run& run) {
                   for (TrainId t = run.first + 20; t < *run.last - 30; t = t + 23) {
                     s.until_trigger(t);
                     hall.wait(s.world.random.between(0ms, 100ms));
                     std::vector<NodeId> nodes = s.all(Role::builder);
                     std::erase_if(nodes, [&](NodeId n) {
                       return hall.status(n).value("assembling_trains", 0) == 0;
                     });
                     hall.machine(s.world.random.pick(nodes)).byte_time *= 10;
                   }
                 },
                 0.28, 4.5});
  return all;
}

TEST_P(Sweep, Play) {
  if (std::getenv("CASE") == nullptr) GTEST_SKIP();
  const std::vector<Case> all = cases();
  const std::size_t index = std::atoi(std::getenv("CASE"));
  if (index >= all.size()) return;
  const char* only = std::getenv("ONLY");
  if (only != nullptr && all[index].name.find(only) == std::string::npos) return;
  fmt::print("@ {:2} {:36}", index, all[index].name);
  play(all[index]);
  fmt::print(" {}\n", world.failure());
}

INSTANTIATE_TEST_SUITE_P(Sim, Sweep, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
