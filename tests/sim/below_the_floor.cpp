#include "sim/below_the_floor.h"

#include <algorithm>
#include <ranges>

#include "sim/faults.h"
#include "sim/show.h"
#include "sim/stale_catalog.h"

namespace trainline::sim {
namespace {

constexpr Duration kLimit = 180s;
constexpr Duration kToNotice = 30s;
constexpr Duration kToGiveUp = 30s;

// By attempt, whose key names no part.
std::map<PieceKey, ModuleSet> modules_on(const Hall& hall, StorageSet nodes, const Run& run,
                                         TrainId train) {
  std::map<PieceKey, ModuleSet> found;
  const RangeKey range = run.range_of(train);
  for (const unsigned node : nodes.members()) {
    for (const auto& [name, file] : hall.disks[node].image().files) {
      if (name.range != range) continue;
      for (const auto& [key, record] : file.records) {
        const TrainBlock& block = record.piece.info.block;
        if (key.train > train || run.last_of(TrainKey{run.id, key.train, block.count}) < train ||
            record.damaged || key.attempt == kTrialAttempt) {
          continue;
        }
        const auto lacks_it = [&, &key = key](const BlockGap& gap) {
          return gap.modules.contains(key.part.index) &&
                 gap.trains.contains((train - key.train) / run.step());
        };
        ModuleSet& modules = found[{range, key.train, key.attempt, {}}];
        if (key.part.kind == Part::Kind::module && std::ranges::none_of(block.gaps, lacks_it)) {
          modules.insert(key.part.index);
        }
      }
    }
  }
  return found;
}

std::vector<TrainKey> open_trains(const Catalog& catalog) {
  std::vector<TrainKey> trains;
  for (const RunId id : catalog.open_runs()) {
    const Run& run = *catalog.find(id);
    for (TrainId train = run.undecided; train <= run.last.value(); train = train + run.step()) {
      if (!run.has_verdict(train)) trains.push_back({id, train});
    }
  }
  return trains;
}

}  // namespace

bool have_all_modules(const Hall& hall, StorageSet nodes, const Run& run, TrainId train) {
  return std::ranges::any_of(modules_on(hall, nodes, run, train), [&](const auto& it) {
    return it.second.size() == run.settings.shape.modules &&
           run.is_in_tune({.train = it.first.train,
                           .outcome = Outcome::complete,
                           .attempt = it.first.attempt});
  });
}

void outlast_the_patience(Hall& hall, StorageSet storing, const Action& mend) {
  World& world = hall.world;
  const auto is_all_decided = [&] { return hall.catalog().open_runs_and_tracks().empty(); };
  // A second builder may try for as long as the first, and salvage begins only then.
  if (hall.await(is_all_decided, 3 * hall.config.recovery.patience + kToNotice)) return mend();
  if (!asks_to_give_up(hall)) world.fail("trains wait below the floor, and `status` is silent");
  std::vector<TrainKey> whole;
  for (const TrainKey key : open_trains(hall.catalog())) {
    const Run& run = *hall.catalog().find(key.run);
    if (modules_on(hall, StorageSet::first(hall.disks.size()), run, key.train).empty()) {
      world.fail("{} waits below the floor, with nothing on storage to wait for", show(key));
    }
    if (have_all_modules(hall, storing, run, key.train)) whole.push_back(key);
  }

  if (world.random.percent(50)) {
    give_up(hall);
    if (!hall.await(is_all_decided, kToGiveUp)) world.fail("giving up left a run open");
    return mend();
  }
  mend();
  hall.await(is_all_decided, kLimit);
  for (const TrainKey key : whole) {
    const Checker::Train* found = hall.checker.deciding(key);
    if (found == nullptr || !found->row(key.train)->saved()) {
      world.fail("{} lacked only parity, and was not saved once storage was back", show(key));
    }
  }
}

void record_below_the_floor(Hall& hall) {
  World& world = hall.world;
  Random& random = world.random;
  // While the last node that it takes still works, trains are stored, but constants may be short.
  const Duration before_the_last = random.pick<Duration>({0s, 2s, 2s});
  const Duration period = hall.config.detector.beat.period;
  const unsigned trains = random.between(2, 20) + before_the_last / period;
  hall.outwait_slow_disks();
  const auto reply = hall.await(hall.client().start({.trains = trains}), kLimit);
  if (!reply || reply->result != Reply::Result::done) {
    return world.fail("a hall at rest started no run: {}", reply ? reply->cause : "no answer");
  }
  const Duration span = period * trains + 200ms;
  hall.wait(random.between(0s, span - before_the_last));

  const Protection protection = hall.catalog().roster().protection;
  StorageSet storing = hall.storage_up();
  std::vector<Fault> faults;
  while (protection.can_meet(protection.floor, storing)) {
    const NodeId node = storage_node(random.pick(storing.members()));
    storing.erase(node.index);
    if (!protection.can_meet(protection.floor, storing)) hall.wait(before_the_last);
    const unsigned kind = random.below(4);
    faults.push_back(kind == 0   ? crash(hall, node)
                     : kind == 1 ? isolate(hall, node, Way::both)
                                 : pause(hall, node));
  }
  hall.wait(span);
  outlast_the_patience(hall, storing, [&] {
    for (const Fault& fault : faults) fault.heal();
  });
}

}  // namespace trainline::sim
