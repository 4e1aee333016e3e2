#include "sim/full_disks.h"

#include <algorithm>

#include "catalog/layout.h"
#include "catalog/tracks.h"
#include "control/placement/room_forecast.h"
#include "control/runs/admission.h"
#include "sim/show.h"
#include "sim/stale_catalog.h"
#include "storage/room.h"

namespace trainline::sim {
namespace {

constexpr Duration kLimit = 180s;
constexpr Duration kShortestRun =
    7s;  // A run with no end is refused if it has room for less than 5.

void fill_some_disks(Hall& hall) {
  const unsigned percent = hall.world.random.pick({30U, 100U});
  for (unsigned node = 0; node < hall.disks.size(); ++node) {
    if (!hall.world.random.percent(percent)) continue;
    hall.world.note("FAULT another program fills disk {}", node);
    hall.disks[node].capacity = hall.disks[node].used_bytes();
  }
}

void check_ending(Hall& hall, const Run& run, bool were_filled) {
  World& world = hall.world;
  if (run.end_cause != EndCause::storage_full) world.fail("full disks did not end the run");
  for (const auto& [reason, trains] : run.by_reason) {
    if (were_filled && reason == Reason::storage_full) continue;
    world.fail("full disks cost {} trains: {}", trains, explain(reason));
  }
  if (were_filled) return;
  if (!hall.await([&] { return run.finished(); }, kLimit)) {
    world.fail("the run left itself no room to be sealed");
  }
  if (std::ranges::any_of(hall.disks, &Disk::ran_out)) world.fail("recording filled a disk");
  if (run.tally.complete <
      static_cast<std::uint64_t>(kShortestRun / 3 / run.settings.beat.period)) {
    world.fail("the run ended after {} trains, with most of the room unused", run.tally.complete);
  }
}

void delete_from_full_disks(Hall& hall, RunId run) {
  const auto has_files = [&](unsigned node) {
    return std::ranges::any_of(hall.disks[node].image().files,
                               [&](const auto& file) { return file.first.range.run == run; });
  };
  hall.client().erase(run);
  if (!hall.await([&] { return std::ranges::none_of(hall.storage_up().members(), has_files); },
                  kLimit)) {
    hall.world.fail("run {} could not be deleted from full disks", raw(run));
  }
}

}  // namespace

std::uint64_t reserve_of(const Config& config) {
  constexpr std::uint64_t kPlenty = 1ULL << 40U;
  Room room(config, storage_node(0));
  room.measured(kPlenty, 0);
  return kPlenty - room.for_trains();
}

void shrink_disks(Hall& hall) {
  Random& random = hall.world.random;
  const RunSettings settings = settings_for(hall.config, hall.catalog(), {});
  // Machines get equal shares, so the nodes of the smallest get most.
  const std::vector<StorageSet> groups = failure_groups(settings, hall.storage_up());
  const std::size_t nodes = groups.size() * std::ranges::min(groups, {}, &StorageSet::size).size();
  const double train_bytes =
      expected_piece_footprint(hall.catalog(), settings, nullptr) *
          (settings.shape.modules + parity_rows(settings, hall.storage_up())) +
      sources_footprint(hall.catalog(), settings, hall.storage_up(), nullptr, hall.config.sources);
  const double needed = static_cast<double>(kShortestRun / settings.beat.period) * train_bytes /
                        static_cast<double>(nodes);
  const unsigned spread = random.pick({0U, 0U, 20U, 150U});
  for (Disk& disk : hall.disks) {
    const double room = needed * (100 + random.between(0, spread)) / 100;
    disk.capacity = disk.used_bytes() + reserve_of(hall.config) + static_cast<std::uint64_t>(room);
    disk.ran_out = false;
  }
  hall.world.note("FAULT the disks have room for {} s", to_seconds(kShortestRun));
  hall.wait(1s);
}

void record_until_full(Hall& hall, Schedule& schedule, bool storm) {
  World& world = hall.world;
  Random& random = world.random;
  // A node whose folder has just been changed has yet to notice, and will then write to it.
  hall.outwait_slow_disks();
  hall.wait(1s);
  hall.await_rest(kLimit);
  shrink_disks(hall);
  const auto reply = hall.await(hall.client().start({}), kLimit);
  if (!reply || reply->result != Reply::Result::done) {
    return world.fail("a run that fits was not started: {}", reply ? reply->cause : "no answer");
  }
  const Run& run = *hall.catalog().find(reply->run);

  schedule.begin_round(kShortestRun);
  for (unsigned faults = storm ? random.between(1, 5) : 0; faults > 0; --faults) {
    schedule.add(kShortestRun);
  }
  const bool fills = random.percent(40);
  if (fills) {
    hall.wait(random.between(0s, kShortestRun));
    fill_some_disks(hall);
  }
  hall.await([&] { return schedule.healed(); }, kLimit);
  // After an outage, a train that may have been saved with a destroyed disk is not called lost. It
  // waits for room to be rebuilt in, and the caller sees to it that the run then finishes.
  const auto waits_for_room = [&] {
    return run.last && run.undecided <= run.in_doubt_through &&
           std::ranges::any_of(hall.disks, &Disk::harmed);
  };
  const auto has_ended = [&] {
    return std::ranges::all_of(with_tracks(run),
                               [&](RunId id) { return hall.catalog().find(id)->all_decided(); });
  };
  // Trains that lack only parity wait for room, until they are given up.
  const auto ends_or_waits = [&] { return has_ended() || asks_to_give_up(hall); };
  if (hall.await(ends_or_waits, kLimit) && !has_ended() && (fills || storm) && !waits_for_room()) {
    give_up(hall);
  }
  // An order to give up leaves out the trains that the run had yet to take.
  const auto ends_with_later_trains = [&] {
    if (run.gives_up && run.last && !run.all_decided() && !run.gives_up_on(run.undecided) &&
        asks_to_give_up(hall)) {
      give_up(hall);
    }
    return has_ended();
  };
  if (!hall.await(ends_with_later_trains, kLimit) && !waits_for_room()) {
    world.fail("run {} does not end on full disks", raw(run.id));
  }
  if (!storm && !world.failed()) check_ending(hall, run, fills);
  if (!storm && !world.failed() && random.percent(50)) delete_from_full_disks(hall, run.id);

  world.note("FAULT no longer: the disks are small");
  for (Disk& disk : hall.disks) disk.capacity.reset();
}

}  // namespace trainline::sim
