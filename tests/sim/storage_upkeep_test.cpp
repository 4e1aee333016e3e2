// What the hall makes of a storage node that has been away.

#include "sim/script.h"

namespace trainline::sim {
namespace {

using testing::HasSubstr;

class StorageUpkeep : public Script {
 protected:
  std::string complaints_after(Fault (*fault)(Hall&)) {
    Hall& hall = open();
    start(400);
    for (int time = 0; time < 3; ++time) {
      suffer(fault(hall), 2s);
      hall.wait(4s);
    }
    return warnings(Role::control);
  }
};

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

TEST_P(StorageUpkeep, NoLinkIsBlamedForANodeThatKeepsRestarting) {
  EXPECT_THAT(complaints_after([](Hall& hall) { return crash(hall, storage_node(1)); }),
              testing::Not(HasSubstr(limp_name(Limp::link))));
}

TEST_P(StorageUpkeep, NoLinkIsBlamedForADiskThatKeepsFailing) {
  EXPECT_THAT(
      complaints_after([](Hall& hall) { return spoil_disk(hall, 1, Disk::Health::failing); }),
      HasSubstr(limp_name(Limp::disk)));
}

INSTANTIATE_TEST_SUITE_P(Sim, StorageUpkeep, kScriptSeeds);

}  // namespace
}  // namespace trainline::sim
