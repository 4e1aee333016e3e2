// What storage nodes do about a run after its last train.

#include "sim/script.h"

namespace trainline::sim {
namespace {

class StorageUpkeep : public Script {};

TEST_P(StorageUpkeep, ConstantsDoNotWaitForANodeThatReturnsWhileTheyAreMade) {
  Hall& hall = open();
  const auto& run = start({.trains = 80, .dark = true});
  hall.crash(storage_node(1));
  hall.network.tap = [](NodeId /*from*/, NodeId /*to*/, const Message& message) {
    const auto* propose = std::get_if<Propose>(&message);
    return propose == nullptr || std::ranges::none_of(propose->commands, [](const Command& it) {
             return std::holds_alternative<RecordConstants>(it);
           });
  };
  until([&] { return run.is_placed(RangeKey::kConstants) && run.archived(0); });
  hall.start(storage_node(1));
  hall.wait(10s);
  hall.network.tap = nullptr;
  until([&] { return run.finished(); });
  EXPECT_FALSE(run.placement(RangeKey::kConstants)->nodes.contains(1));
}

INSTANTIATE_TEST_SUITE_P(Sim, StorageUpkeep, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
