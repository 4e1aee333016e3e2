#include "sim/drains.h"

#include <ranges>
#include <utility>

#include "protocol/duty_keeper.h"
#include "protocol/node_wrapper.h"
#include "sim/show.h"

namespace trainline::sim {
namespace {

constexpr Duration kLimit = 180s;

class Dutiful final : public NodeWrapper {
 public:
  Dutiful(Process& process, std::unique_ptr<Node> node)
      : node_(std::move(node)),
        duty_(process, *node_,
              {.is_set = process.machine().drain_mark != 0,
               .id = process.machine().drain_mark,
               .store = [&process](bool /*is_set*/, std::uint64_t id) {
                 process.machine().drain_mark = id;
               }}) {}

  void on_message(NodeId from, const Message& message, const Bytes& payload) override {
    if (const auto* news = std::get_if<RosterNews>(&message)) return duty_.follow(news->roster);
    node_->on_message(from, message, payload);
  }
  Duration on_tick() override {
    duty_.on_tick();
    return node_->on_tick();
  }

 private:
  Node& inner() override { return *node_; }

  std::unique_ptr<Node> node_;
  DutyKeeper duty_;
};

Duty duty_of(const Hall& hall, unsigned node) {
  return hall.catalog().roster().duty_of(storage_node(node));
}

void order(Hall& hall, unsigned node, Duty duty) {
  // A drain may be over by the time that this looks.
  const auto is_done = [&] {
    return (duty_of(hall, node) == Duty::serving) == (duty == Duty::serving);
  };
  const Duration deadline = hall.world.now() + kLimit;
  while (!is_done() && !hall.world.failed()) {
    if (hall.world.now() > deadline) return hall.world.fail("the roster takes no order");
    hall.client().mirror().propose(
        {SetDuty{hall.catalog().roster().revision + 1, storage_node(node), duty}});
    hall.await(is_done, 500ms);
  }
}

}  // namespace

std::unique_ptr<Node> with_duties(Process& process, std::unique_ptr<Node> node) {
  return std::make_unique<Dutiful>(process, std::move(node));
}

bool can_be_spared(const Hall& hall, unsigned node) {
  const Protection& protection = hall.catalog().roster().protection;
  const StorageSet up = hall.storage_up();
  return up.size() > 2 && protection.best_on(up - StorageSet::only(node)) == protection.best_on(up);
}

void order_drain(Hall& hall, unsigned node) {
  hall.world.note("storage-{} is to be drained", node);
  order(hall, node, Duty::draining);
}

void cancel_drain(Hall& hall, unsigned node) {
  hall.world.note("the drain of storage-{} is cancelled", node);
  order(hall, node, Duty::serving);
}

void await_drained(Hall& hall, unsigned node) {
  if (!hall.await([&] { return duty_of(hall, node) == Duty::drained; }, kLimit)) {
    return hall.world.fail("the drain of storage-{} does not end", node);
  }
  for (const Disk::File& file : hall.disks[node].image().files | std::views::values) {
    for (const PieceKey& key : file.records | std::views::keys) {
      if (is_of_train(key.part) && hall.checker.saved_with(key) != nullptr) {
        return hall.world.fail("storage-{} is called drained, but has {}", node, show(key));
      }
    }
  }
}

void await_serving(Hall& hall, unsigned node) {
  const auto serves = [&] {
    return duty_of(hall, node) == Duty::serving && hall.machine(storage_node(node)).drain_mark == 0;
  };
  if (!hall.await(serves, kLimit)) hall.world.fail("storage-{} stays out of service", node);
}

}  // namespace trainline::sim
