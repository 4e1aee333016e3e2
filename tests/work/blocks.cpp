#include "work/blocks.h"

namespace trainline::sim {
namespace {

std::uint64_t* counts = nullptr;

}  // namespace

// The compiler calls this from each block. It must use no template that those files use too.
extern "C" void __sanitizer_cov_trace_pc() {
  if (counts != nullptr) ++counts[Process::acting->machine().slot];
}

BlockCounter::BlockCounter(Hall& hall)
    : hall_(hall), blocks_(hall.machine(kClient).slot + 1 + hall.config.sources.size()) {
  counts = blocks_.data();
}

BlockCounter::~BlockCounter() { counts = nullptr; }

double BlockCounter::of(const Machine& machine) const {
  return static_cast<double>(blocks_.at(machine.slot));
}

double BlockCounter::of(NodeId node) const { return of(hall_.machine(node)); }

double BlockCounter::of(Role role) const {
  double sum = 0;
  for (const NodeId node : hall_.config.nodes()) sum += node.role == role ? of(node) : 0;
  return sum;
}

Plan fast_hall(Duration period) {
  Plan plan = small_hall();
  plan.config.detector.beat.period = period;
  plan.config.detector.shape.frames = 1;
  plan.config.hall.builders = 2;
  plan.config.hall.trains_per_file = 256;
  plan.config.network.port_queue_bytes = Config().network.port_queue_bytes / kByteStandsFor;
  return plan;
}

}  // namespace trainline::sim
