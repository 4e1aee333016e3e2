#include "client/runs/timing.h"

#include <functional>
#include <map>
#include <ranges>
#include <span>

#include "catalog/trigger_time.h"
#include "client/client.h"
#include "client/error.h"
#include "client/session.h"
#include "net/socket_host.h"

namespace trainline {
namespace {

constexpr Duration kPatience = 10s;
// At any other rate, a train that the clock has numbered is further off than this.
constexpr Duration kSurelyThisRate = 24h;
constexpr Duration kShortPatience = 2s;

struct Knowledge {
  Catalog catalog;
  std::optional<Anchor> newest;
};

Knowledge ask_control_nodes(const Config& config, Duration patience) {
  SocketHost host(config, SocketHost::new_client(),
                  {.dial = [](NodeId peer) { return peer.role == Role::control; }});
  const Watcher nobody;
  Session session(host, config, nobody);
  session.perform({session.sync(patience)}, [&host] { host.stop(); });
  host.run(session);
  return {session.catalog(), session.mirror().newest_train()};
}

// Counted from the newest train, or else from the last run's.
Beat detectors_beat(const Config& config, const Knowledge& known) {
  if (known.newest) return config.detector.beat.from(known.newest);
  for (const Run& run : known.catalog.runs() | std::views::reverse | std::views::values) {
    if (!is_track(run.id) && !run.settings.beat.anchors.empty()) return run.settings.beat;
  }
  throw ClientError(ClientError::Kind::failed, "no train IDs have come from the detector yet");
}

const Run* newest_run_where(const Catalog& catalog, const std::function<bool(const Run&)>& test) {
  for (const Run& run : catalog.runs() | std::views::reverse | std::views::values) {
    if (!is_track(run.id) && test(run)) return &run;
  }
  return nullptr;
}

// With the time of each of the run's trains.
Beat exact_beat(const Config& config, const Run& run) {
  Beat beat = run.settings.beat;
  if (!run.settings.has_own_ids() || run.deleted) return beat;
  beat.anchors.clear();
  Client(config).ledger(run.id, false,
                        [&](const RunSettings& settings, std::span<const LedgerRow> rows) {
                          for (const LedgerRow& row : rows) {
                            const WallTime time = trigger_time(settings, row);
                            if (beat.anchors.empty() || time > beat.anchors.back().time) {
                              beat.anchors.push_back({row.train, time});
                            }
                          }
                        });
  return beat.anchors.empty() ? run.settings.beat : beat;
}

const Run* run_at(const Knowledge& known, WallTime time) {
  return newest_run_where(known.catalog, [time](const Run& it) {
    const Beat& beat = it.settings.beat;
    return !beat.anchors.empty() && beat.trigger_of(it.first) <= time &&
           time < beat.trigger_of(it.undecided);
  });
}

// The IDs may have jumped at any time outside the runs.
Beat nearest_beat(const Config& config, const Knowledge& known, WallTime time) {
  const Run* nearest = nullptr;
  Duration least = known.newest ? abs(known.newest->time - time) : Duration::max();
  for (const Run& run : known.catalog.runs() | std::views::values) {
    const Beat& beat = run.settings.beat;
    if (is_track(run.id) || beat.anchors.empty()) continue;
    const Duration away = std::min(abs(beat.trigger_of(run.first) - time),
                                   abs(beat.trigger_of(run.undecided) - time));
    if (away >= least) continue;
    least = away;
    nearest = &run;
  }
  return nearest != nullptr ? nearest->settings.beat : detectors_beat(config, known);
}

}  // namespace

Beat beat_at(const Config& config, WallTime time) {
  if (!config.detector.gives_train_ids()) return config.detector.beat;
  const Knowledge known = ask_control_nodes(config, kPatience);
  const Run* run = run_at(known, time);
  return run != nullptr ? exact_beat(config, *run) : nearest_beat(config, known, time);
}

std::function<TrainId(WallTime)> train_finder(const Config& config) {
  if (!config.detector.gives_train_ids()) {
    return [beat = config.detector.beat](WallTime time) { return beat.train_at(time); };
  }
  return [config, known = ask_control_nodes(config, kPatience),
          exact = std::map<RunId, Beat>{}](WallTime time) mutable {
    const Run* run = run_at(known, time);
    if (run == nullptr) return nearest_beat(config, known, time).train_at(time);
    const auto [found, is_new] = exact.try_emplace(run->id);
    try {
      if (is_new) found->second = exact_beat(config, *run);
    } catch (const ClientError&) {
      found->second = run->settings.beat;  // Devices work without the storage nodes.
    }
    return found->second.train_at(time);
  };
}

Beat beat_of_train(const Config& config, TrainId train) {
  const auto has_it = [train](const Run& run) {
    return run.first <= train && train <= run.last.value_or(run.newest_decided);
  };
  if (config.detector.gives_train_ids()) {
    const Knowledge known = ask_control_nodes(config, kPatience);
    const Run* run = newest_run_where(known.catalog, has_it);
    return run != nullptr ? exact_beat(config, *run) : detectors_beat(config, known);
  }
  const Beat& configured = config.detector.beat;
  const WallTime now = std::chrono::system_clock::now();
  if (abs(configured.trigger_of(train) - now) < kSurelyThisRate) return configured;
  try {
    const Knowledge known = ask_control_nodes(config, kShortPatience);
    const Run* run = newest_run_where(known.catalog, has_it);
    return run != nullptr ? run->settings.beat : configured;
  } catch (const ClientError&) {
    return configured;  // Devices work with no quorum of the control nodes.
  }
}

}  // namespace trainline
