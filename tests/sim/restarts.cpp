#include "sim/restarts.h"

#include <utility>

#include "protocol/leave_taking.h"

namespace trainline::sim {
namespace {

class Departing final : public NodeWrapper {
 public:
  Departing(Hall& hall, Process& process, std::unique_ptr<Node> node)
      : node_(std::move(node)),
        leave_(process, hall.config, *node_,
               {.objection_to_restart = [] { return std::string(); },
                .end = [&hall, &process](LeaveTaking::End how) { end(hall, process, how); }}) {
    process.machine().terminate = [this] { leave_.stop(); };
  }

 private:
  static void end(Hall& hall, Process& process, LeaveTaking::End how) {
    hall.world.after(1ms, [&hall, &process, how] {
      if (!process.alive()) return;
      const NodeId node = process.self();
      hall.crash(node);
      hall.machine(node).source_went_on = how.source_goes_on;
      if (!how.restarts) return;
      hall.world.after(hall.world.random.between(50ms, 400ms), [&hall, node] { hall.start(node); });
    });
  }
  Node& inner() override { return leave_; }

  std::unique_ptr<Node> node_;
  LeaveTaking leave_;
};

}  // namespace

std::unique_ptr<Node> with_leave_taking(Hall& hall, Process& process, std::unique_ptr<Node> node) {
  return std::make_unique<Departing>(hall, process, std::move(node));
}

Fault stop_on_purpose(Hall& hall, NodeId node) {
  hall.world.note("{} is told to stop", node_name(node));
  Machine& machine = hall.machine(node);
  machine.process->after({}, machine.terminate);
  if (!hall.await([&] { return !hall.is_up(node); }, LeaveTaking::kStopWithin + 1s)) {
    hall.world.fail("{} does not stop", node_name(node));
  }
  return {.heal = [&hall, node] { hall.start(node); }};
}

}  // namespace trainline::sim
