#include "sim/full_hall/trial.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <ranges>
#include <set>
#include <stdexcept>

#include "catalog/layout.h"
#include "sim/hall.h"

namespace trainline::sim {
namespace {

// The stored bytes of one module's 352 frames of 512 x 128 pixels.
constexpr double kOrdinaryPieceBytes = 20e6;
constexpr double kBrightPieceBytes = 39e6;
constexpr double kSlowest = 2.0 / 3;
constexpr double kFastest = 4.0 / 3;
constexpr double kSteadyForW = 5;
constexpr Duration kStep = 100ms;
constexpr Duration kSilence = 1s;
constexpr Duration kLimit = 900s;

double w_of(const Trial& trial) {
  return trial.modules * (trial.bright ? kBrightPieceBytes : kOrdinaryPieceBytes) * 8 /
         (trial.gbit_s * 1e9);
}

Plan plan_of(const Trial& trial) {
  Plan plan;
  Config& config = plan.config;
  config.detector.shape = {.modules = trial.modules, .frames = 16, .rows = 4, .cols = 32};
  config.hall.builders = trial.builders;
  config.hall.storage = trial.storage;
  config.hall.trains_per_file = trial.trains_per_file;
  const std::uint64_t train_bytes = config.detector.shape.train_bytes();
  config.hall.builder_memory_bytes = 8 * train_bytes;
  config.hall.storage_memory_bytes = 3 * train_bytes;
  config.network.port_queue_bytes = 1024;

  const RunSettings run{.shape = config.detector.shape,
                        .storage = trial.storage,
                        .redundancy = true,
                        .protection = {.aim = {2, Domain::node}}};
  const double with_parity = 1 + 1.0 * parity_rows(run, trial.storage) / trial.modules;
  const double period_s = w_of(trial) * with_parity / trial.storage / trial.load;
  config.detector.beat.period =
      std::chrono::round<std::chrono::microseconds>(from_seconds(period_s));
  config.detector.buffer = from_seconds(trial.buffer_w * w_of(trial));
  plan.network.latency = trial.queue_s > 0 ? 1ms : 100us;
  plan.network.longest_queue = from_seconds(trial.queue_s);
  plan.job_time = 200us;
  plan.byte_time = from_seconds(w_of(trial) / static_cast<double>(train_bytes));
  return plan;
}

class Player {
 public:
  Player(const Trial& trial, Trace trace)
      : trial_(trial), world_(trial.seed, trace), hall_(world_, plan_of(trial)) {}

  Figures play() {
    Figures figures{.w_s = w_of(trial_), .rate_hz = 1 / to_seconds(beat().period)};
    try {
      hall_.await_rest(kLimit);
      hall_.wait(600ms);
      const Run& sample = start(2);
      until([&] { return sample.finished(); });
      byte_s_ = 2 * figures.w_s / static_cast<double>(sample.stored_bytes);
      set_links();
      record(figures);
    } catch (const std::runtime_error& error) {
      figures.failure = world_.failed() ? world_.failure() : error.what();
    }
    return figures;
  }

 private:
  [[nodiscard]] const Beat& beat() const { return hall_.config.detector.beat; }

  const Run& start(unsigned trains, bool dark = false) {
    const std::optional<Reply> reply =
        hall_.await(hall_.client().start({.trains = trains, .dark = dark}), kLimit);
    if (!reply) throw std::runtime_error("the start was not answered");
    if (reply->result != Reply::Result::done) throw std::runtime_error(reply->cause);
    return *hall_.catalog().find(reply->run);
  }

  void until(const std::function<bool()>& reached) {
    for (const Duration end = world_.now() + kLimit; !hall_.await(reached, kStep);) {
      if (world_.failed() || world_.now() > end) throw std::runtime_error("the run never ended");
      if (is_recording_) cause_silences();
      if (trial_.links >= Trial::Links::varying) vary_links();
      for (unsigned node = 0; node < trial_.storage && is_recording_; ++node) {
        capacity_[node] += 1 / to_seconds(hall_.machine(storage_node(node)).byte_time);
      }
    }
  }
  void wait(Duration time) {
    until([this, end = world_.now() + time] { return world_.now() >= end; });
  }

  void set_speed(NodeId node, double speed) {
    hall_.machine(node).byte_time = from_seconds(byte_s_ / speed);
  }

  void set_links() {
    for (const NodeId node : hall_.config.nodes()) set_speed(node, 1);
    if (trial_.links == Trial::Links::equal) return;
    std::vector<double> speeds;
    for (unsigned node = 0; node < trial_.storage; ++node) {
      const double part =
          trial_.links == Trial::Links::halves ? node % 2 : (node + 0.5) / trial_.storage;
      speeds.push_back(std::lerp(kSlowest, kFastest, part));
    }
    world_.random.shuffle(speeds);
    for (unsigned node = 0; node < trial_.storage; ++node)
      set_speed(storage_node(node), speeds[node]);
  }

  void vary_links() {
    const auto steps = static_cast<unsigned>(kSteadyForW * w_of(trial_) / to_seconds(kStep)) + 1;
    for (const NodeId node : hall_.config.nodes()) {
      if (node.role == Role::frontend && trial_.links != Trial::Links::all_varying) continue;
      if (world_.random.below(steps) != 0) continue;
      set_speed(node, std::lerp(kSlowest, kFastest, world_.random.below(101) / 100.0));
    }
  }

  // Each hits a builder that has a train. As on real machines, a few nodes get half of them.
  void cause_silences() {
    for (silences_due_ += trial_.silences_hz * to_seconds(kStep);
         silences_due_ >= 1 && !builder_of_.empty(); --silences_due_) {
      const auto newest = std::min<std::size_t>(builder_of_.size(), trial_.storage / 2);
      const unsigned builder = std::next(builder_of_.rbegin(), world_.random.below(newest))->second;
      const unsigned among = world_.random.below(2) == 0 ? trial_.storage : 1 + trial_.storage / 12;
      silent_until_[{storage_node(world_.random.below(among)), builder_node(builder)}] =
          world_.now() + kSilence;
    }
  }

  void count(NodeId from, NodeId to, const Message& message) {
    // A grant goes the other way than the bytes that it asks for.
    if (const auto* pull = std::get_if<Pull>(&message)) {
      sent_[Role::frontend] += pull->size;
      attempts_.insert({pull->key.train, from.index});
      pulling_[from.index] = pull->key.train;
      builder_of_[pull->key.train] = from.index;
      pulled_at_[pull->key.train] = world_.wall();
    } else if (const auto* piece = std::get_if<PiecePull>(&message);
               piece != nullptr && piece->key.part.kind != Part::Kind::ledger) {
      sent_[to.role] += piece->size;
      if (to.role == Role::builder) taken_[from.index] += piece->size;
    }
  }

  // The builder is the one that has got furthest with a train, so that most work is lost.
  void strike(const Run& run) {
    std::vector<unsigned> storage(trial_.storage);
    std::iota(storage.begin(), storage.end(), 0U);
    world_.random.shuffle(storage);
    const auto switch_off = [this](NodeId node) {
      hall_.power_off(node);
      wait(1s);
    };
    for (unsigned index = 0; index < trial_.slowed_storage; ++index) {
      hall_.machine(storage_node(storage.rbegin()[index])).byte_time *= 3;
    }
    for (unsigned index = 0; index < trial_.lost_storage; ++index) {
      switch_off(storage_node(storage.at(index)));
    }
    for (unsigned index = 0; index < trial_.lost_builders; ++index) {
      std::erase_if(pulling_, [&](const auto& it) {
        return run.has_verdict(it.second) || !hall_.is_up(builder_node(it.first));
      });
      if (pulling_.empty()) break;
      const auto train_of = [](const auto& it) { return it.second; };
      switch_off(builder_node(std::ranges::min_element(pulling_, {}, train_of)->first));
    }
    for (unsigned index = 0; index < trial_.lost_control; ++index) {
      hall_.log.stall(1s);
      switch_off(control_node(index));
    }
  }

  void record(Figures& figures) {
    hall_.network.tap = [this](NodeId from, NodeId to, const Message& message) {
      count(from, to, message);
      return true;
    };
    hall_.network.holds_up = [this](NodeId from, NodeId to, const Message& /*message*/) {
      const auto silence = silent_until_.find({from, to});
      return silence == silent_until_.end() ? Duration{}
                                            : std::max(Duration{}, silence->second - world_.now());
    };
    const Run& run = start(trial_.trains, trial_.dark);
    is_recording_ = true;
    until([&] { return world_.wall() >= beat().trigger_of(run.first + trial_.faults_at); });
    strike(run);
    until([&] { return run.all_decided(); });
    is_recording_ = false;
    const Duration decided = world_.now();
    for (unsigned node = 0; node < trial_.storage && trial_.dark; ++node) {
      hall_.machine(storage_node(node)).compute_delay = 1s;
    }
    note_trains(run, figures);
    for (unsigned builder = 0; builder < trial_.builders; ++builder) {
      if (!hall_.is_up(builder_node(builder))) continue;
      figures.parkings += hall_.status(builder_node(builder)).at("parkings").get<std::uint64_t>();
    }
    until([&] { return run.finished(); });
    figures.sealed_w = to_seconds(world_.now() - decided) / figures.w_s;
    until([&] {
      return std::ranges::all_of(run.placements | std::views::values, [](const Placement& it) {
        return it.scattered.empty() && it.settled();
      });
    });
    figures.gathered_w = to_seconds(world_.now() - decided) / figures.w_s;
    note_traffic(run, figures);
  }

  void note_trains(const Run& run, Figures& figures) const {
    figures.lost = run.tally.lost;
    figures.partial = run.tally.partial;
    for (const auto& [key, train] : hall_.checker.trains()) {
      if (key.run != run.id || !train.verdict.saved()) continue;
      figures.saved_w.push_back(to_seconds(train.committed - beat().trigger_of(key.train)) /
                                figures.w_s);
      figures.entering_w.push_back(
          to_seconds(pulled_at_.at(key.train) - beat().trigger_of(key.train)) / figures.w_s);
      figures.storing_w.push_back(to_seconds(train.committed - pulled_at_.at(key.train)) /
                                  figures.w_s);
    }
    std::ranges::sort(figures.saved_w);
    std::ranges::sort(figures.entering_w);
    std::ranges::sort(figures.storing_w);
    figures.attempts = static_cast<double>(attempts_.size()) / trial_.trains;
  }

  void note_traffic(const Run& run, Figures& figures) {
    const auto saved = static_cast<double>(run.stored_bytes);
    figures.from_frontends = sent_[Role::frontend] / saved;
    figures.from_builders = sent_[Role::builder] / saved;
    figures.from_storage = sent_[Role::storage] / saved;
    double taken = 0;
    double capacity = 0;
    const std::vector<unsigned> nodes = hall_.storage_up().members();
    for (const unsigned node : nodes) {
      taken += taken_[node];
      capacity += capacity_[node];
    }
    for (const unsigned node : nodes) {
      figures.shares.push_back(taken_[node] / taken / (capacity_[node] / capacity));
    }
    for (const Placement& placement : run.placements | std::views::values) {
      for (const auto& segments : placement.homes) {
        figures.files += static_cast<double>(segments.size());
      }
    }
    figures.files /= static_cast<double>(run.placements.size() * trial_.modules);
  }

  Trial trial_;
  PureNoise noise_;  // So that fragments and pieces are of one size.
  World world_;
  Hall hall_;
  double byte_s_ = to_seconds(hall_.plan.byte_time);
  bool is_recording_ = false;
  std::map<Role, double> sent_;
  std::set<std::pair<TrainId, unsigned>> attempts_;
  std::map<TrainId, WallTime> pulled_at_;
  std::map<TrainId, unsigned> builder_of_;
  double silences_due_ = 0;
  std::map<std::pair<NodeId, NodeId>, Duration> silent_until_;  // By sender and receiver.
  std::map<unsigned, TrainId> pulling_;  // By builder: the train that it pulled last.
  std::map<unsigned, double> taken_;     // By storage node.
  std::map<unsigned, double> capacity_;  // Likewise: its speed, summed over the steps of the run.
};

}  // namespace

Figures play(const Trial& trial, Trace trace) { return Player(trial, trace).play(); }

}  // namespace trainline::sim
