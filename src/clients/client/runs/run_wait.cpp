#include "client/runs/run_wait.h"

#include <fmt/format.h>

#include <algorithm>

#include "catalog/gathering.h"
#include "catalog/trigger_time.h"
#include "client/runs/run_facts.h"
#include "client/runs/seal_watch.h"
#include "client/runs/track_steps.h"
#include "protocol/mirror/retrier.h"

namespace trainline {
namespace {

using Kind = ClientError::Kind;

constexpr Duration kLongestOutage = 60s;
constexpr Duration kSuspectOutage = 1s;
constexpr Duration kAskOfConstantsEvery = 50ms;
constexpr Duration kWaitForLastToLoad = 10s;
// A run this near its last trigger counts as draining: a stop takes effect a moment ahead.
constexpr Duration kAboutToEnd = 1s;
constexpr Duration kBeforeReadingUnsealed = 2s;
// Long enough for the coordinator to place the files on other nodes, if those have room.
constexpr Duration kBeforeGivingUpOnSeal = 15s;

// Empty while the run is only taking its course.
std::string obstacle_of(const Run& run, WallTime now) {
  if (!run.all_decided()) {
    if (run.settings.beat.trigger_of(run.undecided) > now) return {};
    if (const auto& source = run.settings.source) {
      return fmt::format("the source {} to hand in train {}", source->name, raw(run.undecided));
    }
    return fmt::format("the verdict on train {}{}", raw(run.undecided),
                       run.undecided <= run.in_doubt_through
                           ? ", which an outage left open (see `trainline status`)"
                           : "");
  }
  for (const auto& [index, placement] : run.placements) {
    if (placement.sealed || index == RangeKey::kConstants) continue;
    if (placement.version == 0) return "enough storage nodes to seal the files";
    return fmt::format("{} to seal the files", storage_names(placement.nodes - placement.holding));
  }
  return "the storage nodes to compute and store the constants";
}

}  // namespace

bool ride_out_outage(Session& session, RunId run) {
  if (session.without_quorum_for() >= kLongestOutage) {
    throw ClientError(Kind::unknown, fmt::format("cannot tell whether run {} has finished: {}",
                                                 run_number(run), session.why_cut_off()));
  }
  if (session.cut_off_for() < kSuspectOutage) return false;
  session.waiting_for(session.without_quorum_for() < kSuspectOutage
                          ? "the catalog to be served (see `trainline status`)"
                          : "the control nodes");
  return true;
}

Session::Step finish_step(Session& session, RunId id, Unsealed unsealed) {
  return [&session, id, unsealed, watch = SealWatch(session)]() mutable {
    const Run& run = session.run(id);
    if (run.finished()) return true;
    const bool will_do = unsealed == Unsealed::will_do && run.all_decided();
    const std::string cause = watch.cause_of_open_trains(run);
    const Duration for_seal = will_do ? kBeforeReadingUnsealed : kBeforeGivingUpOnSeal;
    const StorageSet full = watch.full_nodes_in_the_way(
        run, run.all_decided() ? for_seal : session.config().recovery.patience);
    if (!full.empty() && will_do) return true;
    if (!full.empty() && !run.all_decided()) {
      throw ClientError(Kind::refused,
                        fmt::format("run {} stays open, and waits for {}", run_number(id), cause));
    }
    if (!full.empty()) {
      throw ClientError(
          Kind::refused,
          fmt::format(
              "run {} has ended, but its files cannot be sealed because the disks of {} are "
              "full; it can be fetched and deleted, and is sealed once there is room",
              run_number(id), storage_names(full)));
    }
    if (!is_track(id)) {
      session.report(
          {Progress::Stage::recording, run.tally.total(), train_count(run), run.stored_bytes});
    }
    if (ride_out_outage(session, id)) return false;
    session.waiting_for(cause.empty() ? obstacle_of(run, session.host().wall()) : cause);
    return false;
  };
}

Session::Step gathered_step(Session& session, RunId id) {
  return [&session, id, watch = SealWatch(session)]() mutable {
    const Run& run = session.run(id);
    const auto scattered = std::ranges::find_if(
        run.placements, [](const auto& it) { return !ungathered_modules(it.second).empty(); });
    if (scattered == run.placements.end()) return true;
    if (const StorageSet full = watch.full_nodes_in_the_way(run, kBeforeGivingUpOnSeal);
        !full.empty()) {
      throw ClientError(
          Kind::refused,
          fmt::format("run {} has ended, but its files cannot be gathered because the disks of {} "
                      "are full; it can be fetched and deleted, and is gathered once there is room",
                      run_number(id), storage_names(full)));
    }
    if (!ride_out_outage(session, id)) session.waiting_for("the storage nodes to gather the files");
    return false;
  };
}

Session::Step drain_step(Session& session, RunId id) {
  const auto finish_of = [&session](RunId it) {
    return finish_step(session, it, Unsealed::will_do);
  };
  return [&session, id, finish = finish_of(id), tracks = for_each_track(session, id, finish_of)] {
    const Run& run = session.run(id);
    const WallTime soon = session.host().wall() + kAboutToEnd;
    if (state_of(run, soon) == RunState::recording &&
        newest_train(run, soon) < run.last.value_or(kNoHorizon)) {
      throw ClientError(Kind::refused,
                        fmt::format("run {0} is still recording; use `trainline run stop` or "
                                    "`trainline run wait {0}` first",
                                    raw(id)));
    }
    return finish() && tracks();
  };
}

Session::Step constants_in_use_step(Session& session, RunId id) {
  const std::uint64_t request = session.host().random();
  return [&session, id, request, enough_since = std::optional<Instant>(),
          retrier =
              Retrier(session.host(), session.mirror(), ConstantsRequest{request, id})]() mutable {
    const Run& run = session.run(id);
    if (!run.settings.dark || !run.has_constants()) return true;
    const std::optional<Reply> reply = session.take_reply(request);
    retrier.pursue(reply.has_value(), kAskOfConstantsEvery);
    if (reply) {
      if (reply->result == Kind::done) return true;
      if (reply->result == Kind::unknown) {
        if (!enough_since) enough_since = session.host().now();
        if (session.host().now() - *enough_since > kWaitForLastToLoad) return true;
      }
      if (reply->result == Kind::failed || reply->result == Kind::bad_request) {
        throw ClientError(reply->result, reply->cause);
      }
    }
    if (!ride_out_outage(session, id)) session.waiting_for("the front-ends to load the constants");
    return false;
  };
}

}  // namespace trainline
