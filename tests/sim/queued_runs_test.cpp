// Runs that begin on the trigger after another's last. `simulate --queues` plays them amid faults.

#include <algorithm>
#include <memory>
#include <stdexcept>
#include <utility>
#include <vector>

#include "catalog/run_queue.h"
#include "sim/full_disks.h"
#include "sim/jungfrau.h"
#include "sim/script.h"

namespace trainline::sim {
namespace {

class QueuedRuns : public Script {
 protected:
  using Runs = std::vector<const trainline::Run*>;

  Runs queue(unsigned first_trains, unsigned more, unsigned trains) {
    Runs runs{&start(first_trains)};
    while (runs.size() <= more) runs.push_back(&start({.trains = trains, .may_queue = true}));
    return runs;
  }

  void expect_whole(const Runs& runs) {
    until([&] { return std::ranges::all_of(runs, &trainline::Run::finished); });
    for (std::size_t at = 0; at < runs.size(); ++at) {
      const trainline::Run& run = *runs[at];
      EXPECT_EQ(run.end_cause, EndCause::none);
      EXPECT_EQ(run.tally.complete, run.trains_before(run.last.value() + 1));
      if (at == 0) continue;
      EXPECT_EQ(run.first, runs[at - 1]->last.value() + run.step());
    }
  }

  Hall& open_with_own_ids() {
    Plan plan = small_hall();
    plan.config.detector.source = DetectorConfig::Source::udp;
    detector = std::make_shared<Jungfrau>(world, plan.config.detector, Jungfrau::Options{});
    plan.source_for = [it = detector](Process& frontend) { return it->source_for(frontend); };
    Hall& hall = open(std::move(plan));
    hall.wait(2s);
    return hall;
  }

  void expect_a_stop_to_end_them_all(Hall& hall) {
    const Runs runs = queue(30, 3, 30);
    until([&] { return runs[1]->tally.total() >= 3; });
    EXPECT_EQ(hall.await(hall.client().stop(), kLimit).value().result, Reply::Result::done);
    until([&] { return std::ranges::all_of(runs, &trainline::Run::finished); });
    EXPECT_EQ(runs[0]->tally.complete, 30U);
    EXPECT_THAT(runs[1]->tally.complete, testing::AllOf(testing::Ge(3U), testing::Lt(30U)));
    EXPECT_EQ(runs[1]->tally.complete, runs[1]->tally.total());
    EXPECT_EQ(runs[2]->tally.total() + runs[3]->tally.total(), 0U);
    EXPECT_EQ(head_of_stopped_queue(hall.catalog(), *runs[3]).id, runs[1]->id);
    const trainline::Run& next = start(2);
    EXPECT_LT(next.first, runs[2]->first);
    expect_whole({&next});
  }

  std::shared_ptr<Jungfrau> detector;
};
INSTANTIATE_TEST_SUITE_P(Seeds, QueuedRuns, kScriptSeeds);

TEST_P(QueuedRuns, LeaveOutNoTriggerThoughABuilderAndTheControlNodesDie) {
  Hall& hall = open();
  const Runs runs = queue(60, 20, 2);
  until_trigger(runs[3]->first);
  const Fault builder = crash(hall, builder_node(0));
  suffer(on_all(hall, Role::control, crash), 1500ms);
  builder.heal();
  expect_whole(runs);
}

TEST_P(QueuedRuns, ThatAreAskedForAtOnceFollowOneAnother) {
  Hall& hall = open();
  Runs runs{&start(60)};
  const StartRequest request{.trains = 3, .may_queue = true};
  for (const auto& reply :
       {hall.client().start(request), hall.client().start(request), hall.client().start(request)}) {
    runs.push_back(hall.catalog().find(hall.await(reply, kLimit).value().run));
    ASSERT_NE(runs.back(), nullptr);
  }
  std::ranges::sort(runs, {}, &trainline::Run::id);
  expect_whole(runs);
}

TEST_P(QueuedRuns, FollowADetectorsOwnIdsThroughAPause) {
  open_with_own_ids();
  const Runs runs = queue(40, 8, 3);
  until([&] { return runs[0]->tally.total() >= 30; });
  detector->pause(8s, /*ids_count_on=*/false);
  expect_whole(runs);
}

TEST_P(QueuedRuns, OutlastARestartOfAFrontEndWithItsOwnIds) {
  Hall& hall = open_with_own_ids();
  const Runs runs = queue(150, 3, 3);
  until([&] { return runs[0]->tally.total() >= 20; });
  detector->pause(8s, /*ids_count_on=*/false);
  hall.wait(9s);
  suffer(crash(hall, frontend_node(0)), 500ms);
  expect_whole({runs.begin() + 1, runs.end()});
}

TEST_P(QueuedRuns, EndWithNoTrainsIfTheIdsJumpBackBeforeThem) {
  open_with_own_ids();
  const Runs runs = queue(60, 2, 3);
  until([&] { return runs[0]->tally.total() >= 20; });
  detector->next_id = 5000;
  until([&] { return std::ranges::all_of(runs, &trainline::Run::finished); });
  EXPECT_EQ(runs[2]->end_cause, EndCause::ids_jumped);
  EXPECT_EQ(runs[1]->tally.total() + runs[2]->tally.total(), 0U);
}

TEST_P(QueuedRuns, AllEndWithAStop) { expect_a_stop_to_end_them_all(open()); }

TEST_P(QueuedRuns, AllEndWithAStopAlsoWithADetectorsOwnIds) {
  expect_a_stop_to_end_them_all(open_with_own_ids());
}

TEST_P(QueuedRuns, NeedRoomBehindThoseAheadAndEndWhenTheDisksAreFull) {
  Hall& hall = open();
  shrink_disks(hall);
  // Each would fit by itself.
  EXPECT_THAT([&] { queue(25, 30, 25); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("not enough room")));
  EXPECT_GE(raw(hall.catalog().newest_run()), 2U);
  for (Disk& disk : hall.disks) disk.capacity.reset();
  rest();

  const Runs runs = queue(300, 2, 5);
  shrink_disks(hall);
  until([&] { return std::ranges::all_of(runs, &trainline::Run::finished); });
  for (const trainline::Run* run : runs) {
    EXPECT_EQ(run->end_cause, EndCause::storage_full);
    EXPECT_EQ(run->tally.total(), run == runs[0] ? run->tally.complete : 0);
  }
}

TEST_P(QueuedRuns, CannotFollowARunWithNoEnd) {
  Hall& hall = open();
  start(StartRequest{});
  const auto reply = hall.await(hall.client().start({.trains = 1, .may_queue = true}), kLimit);
  EXPECT_EQ(reply.value().result, Reply::Result::refused);
  EXPECT_THAT(reply.value().cause, testing::HasSubstr("no last train"));
}

}  // namespace
}  // namespace trainline::sim
