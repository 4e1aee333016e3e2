#include "client/timing.h"

#include <ranges>

#include "client/error.h"
#include "client/session.h"
#include "net/socket_host.h"

namespace trainline {
namespace {

constexpr Duration kPatience = 10s;
// At any other rate, a train that the clock has numbered is further off than this.
constexpr Duration kSurelyThisRate = 24h;
constexpr Duration kShortPatience = 2s;

Catalog fetch_catalog(const Config& config, Duration patience) {
  SocketHost host(config, SocketHost::new_client(),
                  {.dial = [](NodeId peer) { return peer.role == Role::control; }});
  const Watcher nobody;
  Session session(host, config, nobody);
  session.perform({session.sync(patience)}, [&host] { host.stop(); });
  host.run(session);
  return session.catalog();
}

Beat detectors_beat(const Config& config, const Catalog& catalog) {
  const Beat& beat = catalog.beat_of(config.detector);
  if (beat.anchors.empty()) {
    throw ClientError(ClientError::Kind::failed, "no train IDs have come from the detector yet");
  }
  return beat;
}

std::optional<Beat> beat_of_run_with(const Catalog& catalog, TrainId train) {
  for (const Run& run : catalog.runs() | std::views::reverse | std::views::values) {
    if (run.first <= train && train <= run.last.value_or(run.newest_decided))
      return run.settings.beat;
  }
  return std::nullopt;
}

}  // namespace

Beat current_beat(const Config& config) {
  if (!config.detector.gives_train_ids()) return config.detector.beat;
  return detectors_beat(config, fetch_catalog(config, kPatience));
}

Beat beat_of_train(const Config& config, TrainId train) {
  const WallTime now = std::chrono::system_clock::now();
  if (config.detector.gives_train_ids()) {
    const Catalog catalog = fetch_catalog(config, kPatience);
    const Beat present = detectors_beat(config, catalog);
    const bool is_present = present.anchors.front().train < train && train <= present.train_at(now);
    return is_present ? present : beat_of_run_with(catalog, train).value_or(present);
  }
  const Beat& configured = config.detector.beat;
  if (abs(configured.trigger_of(train) - now) < kSurelyThisRate) return configured;
  try {
    return beat_of_run_with(fetch_catalog(config, kShortPatience), train).value_or(configured);
  } catch (const ClientError&) {
    return configured;  // Devices work with no quorum of the control nodes.
  }
}

}  // namespace trainline
