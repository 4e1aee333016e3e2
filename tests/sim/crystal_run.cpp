#include "sim/crystal_run.h"

#include <algorithm>
#include <stdexcept>

#include "catalog/ledger_row.h"
#include "sim/faults.h"

namespace trainline::sim {
namespace {

constexpr Duration kLimit = 900s;

}  // namespace

Plan crystal_hall(unsigned modules, unsigned builders, unsigned storage) {
  Plan plan;
  Config& config = plan.config;
  config.detector.shape = {.modules = modules, .frames = 20, .rows = 17, .cols = 64};
  // Half of a machine of 16 GB, in fragments of 46 MB.
  config.detector.affordable_bytes = 173 * config.detector.shape.fragment_bytes();
  config.hall.builders = builders;
  config.hall.storage = storage;
  config.hall.builder_memory_bytes = 8 * config.detector.shape.train_bytes();
  config.hall.storage_memory_bytes = 3 * config.detector.shape.train_bytes();
  config.network.port_queue_bytes = config.detector.shape.fragment_bytes() / 4;
  config.processing.conversion.adu_per_photon = Crystals::kAduPerPhoton;
  config.processing.conversion.common_mode = false;
  plan.network.latency = 100us;
  plan.job_time = 200us;
  return plan;
}

CrystalRun::CrystalRun(Hall& hall, double link_load, StartRequest request) : hall_(hall) {
  const DetectorConfig& detector = hall.config.detector;
  record({.trains = 9, .dark = true});
  hall.await_rest(kLimit);
  const Run& sample = record({.trains = 2});
  hall.await_rest(kLimit);
  const double piece_bytes = static_cast<double>(sample.stored_bytes) / 2 / detector.shape.modules;
  for (const NodeId node : hall.config.nodes()) {
    hall.machine(node).byte_time = from_seconds(link_load * 0.1 / piece_bytes);
  }
  retune(std::max(1U, detector.shape.modules / 2), 3);
  hall.wait(1s);

  hall.network.tap = [this](NodeId from, NodeId to, const Message& message) {
    count(from, to, message);
    return true;
  };
  request.keep = Keep::spots;
  run_ = &record(request);
  const std::uint64_t second = 1s / detector.beat.period;
  for (TrainId train = run_->first + 5 * second; train <= run_->last.value();
       train = train + 15 * second) {
    Crystals::bursts.value().emplace_back(train, train + 3 * second - 1);
  }
}

const Run& CrystalRun::record(const StartRequest& request) {
  const std::optional<Reply> reply = hall_.await(hall_.client().start(request), kLimit);
  if (!reply) throw std::runtime_error("the start was not answered");
  if (reply->result != Reply::Result::done) throw std::runtime_error(reply->cause);
  return *hall_.catalog().find(reply->run);
}

void CrystalRun::count(NodeId from, NodeId to, const Message& message) {
  if (const auto* pull = std::get_if<Pull>(&message)) {
    pulled_[pull->key.train] += pull->size;
    attempts_.insert({pull->key.train, from});
    last_builder_ = from;
  } else if (const auto* piece = std::get_if<PiecePull>(&message);
             piece != nullptr && to.role == Role::builder) {
    stored_[piece->key.train] += piece->size;
  }
}

void CrystalRun::until_second(double second) {
  const WallTime then = run_->settings.beat.trigger_of(run_->first) + from_seconds(second);
  hall_.wait(std::max<Duration>(then - hall_.world.wall(), 0ns));
}

void CrystalRun::retune(unsigned min_spots, double sigma) {
  Tuning tuning = hall_.catalog().newest_tuning();
  ++tuning.revision;
  tuning.from = hall_.config.detector.beat.train_at(hall_.world.wall() + 1s);
  tuning.spots.min_spots = min_spots;
  tuning.spots.sigma = sigma;
  hall_.log.commit(encode_entry({1, {Retune{tuning}}}));
}

void CrystalRun::lose_builder() {
  const std::size_t before = attempts_.size();
  hall_.await([&] { return attempts_.size() != before; }, 1s);
  hall_.wait(1ms);
  hall_.power_off(last_builder_);
}

void CrystalRun::lose_frontend(Duration time) {
  const Fault fault = power_off(hall_, frontend_node(1));
  hall_.wait(time);
  fault.heal();
}

void CrystalRun::lose_control(Duration time) {
  const Fault fault = on_all(hall_, Role::control, crash);
  hall_.wait(time);
  fault.heal();
}

CrystalRun::Figures CrystalRun::finish() {
  if (!hall_.await([&] { return run_->all_decided(); }, kLimit)) {
    throw std::runtime_error(hall_.world.failed() ? hall_.world.failure() : "the run never ended");
  }
  Figures figures;
  double raw_bytes = 0;
  std::size_t blocks = 0;
  for (const auto& [key, train] : hall_.checker.trains()) {
    if (key.run != run_->id) continue;
    ++blocks;
    const WallTime triggered = run_->settings.beat.trigger_of(key.train);
    figures.slowest = std::max<Duration>(figures.slowest, train.committed - triggered);
    bool is_usual = true;
    for (const LedgerRow& row : rows_of(train.verdict, run_->step())) {
      is_usual = is_usual && row.outcome == Outcome::complete && !Crystals::is_in_burst(row.train);
      for (unsigned at = 0; at < run_->settings.frames(); ++at) {
        const FrameReason reason = row.result ? row.result->by_frame.reasons.at(at) : FrameReason{};
        const bool is_stored = row.result ? is_kept(reason) : row.frames == run_->settings.frames();
        const bool is_hit = Crystals::is_hit(row.train, at);
        figures.hits += is_hit ? 1 : 0;
        figures.kept_hits += is_hit && is_stored ? 1 : 0;
        figures.kept_unjudged += !is_hit && is_stored && reason != FrameReason::audit ? 1 : 0;
      }
    }
    if (!is_usual) continue;
    raw_bytes += 1.0 * train.verdict.trains() * run_->settings.shape.train_bytes();
    figures.from_frontends += static_cast<double>(pulled_[key.train]);
    figures.to_storage += static_cast<double>(stored_[key.train]);
  }
  figures.from_frontends /= raw_bytes;
  figures.to_storage /= raw_bytes;
  figures.attempts = 1.0 * attempts_.size() / blocks;
  return figures;
}

}  // namespace trainline::sim
