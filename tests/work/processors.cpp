#include "work/processors.h"

#include <algorithm>
#include <memory>

#include "frontend/readout/clocked_source.h"

namespace trainline::sim {

Readout Processors::Readouts::read(TrainId train, bool shutter_closed, unsigned first_frame,
                                   std::span<std::byte> frames) {
  if (first_frame == 0) on_train_();
  return module_.read(train, shutter_closed, first_frame, frames);
}

Plan Processors::watching(Plan plan) {
  plan.source_for = [this, detector = plan.config.detector](Process& frontend) {
    const auto pay = [this, slot = frontend.machine().slot] {
      if (!uncounted_.empty()) uncounted_[slot] += costs_.read_train;
    };
    return std::make_unique<ClockedSource>(
        frontend, detector,
        readouts_.emplace_back(Module(detector.shape, frontend.self().index), pay));
  };
  return plan;
}

void Processors::limit(Hall& hall, const std::vector<Role>& roles, double factor) {
  constexpr Duration kMeasuredFor = 1500ms;
  hall_ = &hall;
  blocks_.emplace(hall);
  uncounted_.resize(hall.machine(kClient).slot + 1);
  hall.network.holds_up = [this](NodeId from, NodeId to, const Message& message) {
    charge(from, to, message);
    return 0ns;
  };
  for (const NodeId node : hall.config.nodes()) hall.machine(node).payload_bytes = 0;
  hall.wait(kMeasuredFor);
  for (const NodeId node : hall.config.nodes()) {
    if (std::ranges::count(roles, node.role) == 0) continue;
    Machine& machine = hall.machine(node);
    machine.compute_delay = 1ns;  // So the checker knows that it is slow.
    const double work = work_of(machine);
    processors_.push_back({&machine, work / to_seconds(kMeasuredFor) * factor, work});
  }
}

void Processors::crawl(Duration time) {
  World& world = hall_->world;
  for (const Duration end = world.now() + time; world.now() < end && !world.failed();) {
    world.step(end);
    for (auto& [machine, blocks_per_s, paid] : processors_) {
      const double work = work_of(*machine) - paid;
      paid += work;
      Duration& until = machine->busy_until;
      if (work > 0) until = std::max(until, world.now()) + from_seconds(work / blocks_per_s);
      machine->readout_delay = std::max(until - world.now(), 0ns);
    }
  }
  for (const Processor& processor : processors_) processor.machine->readout_delay = {};
}

void Processors::charge(NodeId from, NodeId to, const Message& message) {
  double each = costs_.message;
  if (const auto* offer = std::get_if<Offer>(&message); offer != nullptr && offer->size != 0) {
    const auto trains = static_cast<double>(offer->block_evidence.size() + 1);
    each += costs_.offered_train * trains;
    talk_.offered += trains;
  }
  double& sender = uncounted_[hall_->machine(from).slot];
  sender += each;
  uncounted_[hall_->machine(to).slot] += each;

  const auto* claims = std::get_if<Claims>(&message);
  if (claims == nullptr) return;
  for (const Claim& claim : claims->claims) {
    if (!attempts_.emplace(from.index, claim.train).second) continue;
    const unsigned trains = std::max(claim.train.count, 1U);
    sender += costs_.begun_train * trains * hall_->config.detector.shape.modules;
    talk_.begun += trains;
  }
}

double Processors::work_of(const Machine& machine) const {
  return blocks_.value().of(machine) + uncounted_[machine.slot] +
         costs_.byte * static_cast<double>(machine.payload_bytes);
}

}  // namespace trainline::sim
