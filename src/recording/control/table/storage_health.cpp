#include "control/table/storage_health.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <vector>

#include "control/delays/diagnosis.h"

namespace trainline {
namespace {

// The first notices a node that falls far behind, the second one that is often a little late.
constexpr WaitHistory::Window kRecent{300ms, 3};
constexpr WaitHistory::Window kLasting{3s, 20};
constexpr Duration kReviewEvery = 200ms;
constexpr Duration kSettlesIn = 400ms;  // Until then, reports tell of pieces from before a relief.
constexpr Duration kFirstRest = 500ms;  // Before a trial. It doubles with each that fails.
constexpr Duration kLongestRest = 8s;
constexpr Duration kTrial = 6s;
constexpr Duration kLongestWeakness = 1s;  // Of a trial, before the node is named.
constexpr unsigned kMostRelapses = 9;
constexpr Duration kCauseMemory = 2s;
constexpr Duration kRemembered = 1min;
constexpr Duration kReturnTogether = 2s;
constexpr int kDipPerQueue = 4;  // Times the wait in the sound nodes' queues.
constexpr double kProbingPerS = 0.05;
constexpr double kIdleProbingPerS = 0.12;  // While no piece queues for the node.
constexpr double kSlower = 0.95;
constexpr double kMuchSlower = 0.85;
constexpr double kWorthARelief = 1.05;  // Times less strain.
constexpr double kWorthAQuickRelief = 1.18;
constexpr double kWorthAnotherQuickRelief = 1.5;
constexpr double kNearlyAll = 0.9;
constexpr double kAmple = 1.2;  // Times the speed that a share needs.

template <class T>
T median_of(std::vector<T> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

}  // namespace

void StorageHealth::note(unsigned builder, const WaitsByNode& waits) {
  const Instant now = host_.now();
  for (const auto& [node, its] : waits) {
    if (node >= config_.hall.storage) continue;
    Standing& standing = standings_[node];
    if (standing.phase != Phase::relieved || now - standing.since > kSettlesIn) {
      standing.waits.add(now, builder, its);
    }
    noted_ = now;
    has_news_ = true;
  }
}

bool StorageHealth::on_tick(const Helps& helps, StorageSet given_spare_pieces) {
  given_spare_pieces_ = given_spare_pieces;
  const Instant now = host_.now();
  if (!std::exchange(has_news_, false) && now - reviewed_ < kReviewEvery) return false;
  const Duration passed = std::min(now - std::exchange(reviewed_, now), 2 * kReviewEvery);
  std::erase_if(standings_, [&](const auto& it) { return it.first >= config_.hall.storage; });
  const Duration longest_gap = std::max(3 * kReviewEvery, config_.detector.beat.period);
  const bool beam_is_on = now - noted_ < longest_gap;
  if (now - noted_ > 2 * longest_gap || 2 * view_.working_storage().size() < config_.hall.storage) {
    shared_outage_until_ = now + kReturnTogether;
  }
  const Means recent = beam_is_on ? means(kRecent) : Means{};
  const Means lasting = beam_is_on ? means(kLasting) : Means{};
  if (beam_is_on) follow_speeds(recent, passed);
  std::vector<unsigned> late;
  for (const auto& [node, standing] : standings_) {
    const bool lags = is_late(node, recent, lasting);
    review(node, lags, recent, beam_is_on ? passed : 0ns);
    if (lags && standing.phase == Phase::sound) late.push_back(node);
  }
  relieve(std::move(late), lasting, helps);
  return std::exchange(changed_, false);
}

Duration StorageHealth::longest_without_queue(const Means& recent) const {
  const Duration takeover = config_.recovery.takeover;
  return std::min(usual(recent, StorageSet::kCapacity).value_or(0ns), takeover) + takeover / 6;
}

void StorageHealth::follow_speeds(const Means& recent, Duration beam_time) {
  const Duration no_queue = longest_without_queue(recent);
  for (auto& [node, standing] : standings_) {
    const bool has_queue = recent.contains(node) && recent.at(node) > no_queue;
    standing.speed.follow(pace_of(node), has_queue, beam_time);
    standing.slower_for = relative_speed(node) < kSlower ? standing.slower_for + beam_time : 0ns;
    if (!has_queue && standing.phase == Phase::sound) standing.disk_was_slower = {};
    // The waits of a node that rests are old, and its idle disk seems fast. So does a slow disk
    // whose work has just begun, which is why the disk counts more.
    const bool is_tested = standing.phase == Phase::sound || standing.phase == Phase::on_trial;
    if (!has_queue || !is_tested || pace_of(node).bottleneck == Limp::pauses) continue;
    const Duration more = pace_of(node).bottleneck == Limp::disk ? 3 * beam_time : -beam_time;
    standing.disk_was_slower =
        std::clamp(standing.disk_was_slower + more, -kCauseMemory, kCauseMemory);
  }
}

// Of two that are equally slow, it may help only to relieve both. A queue that is new may pass, so
// the gain must then be greater, and more so if it may be a relieved node's backlog.
void StorageHealth::relieve(std::vector<unsigned> late, const Means& lasting, const Helps& helps) {
  std::ranges::sort(late, {}, [this](unsigned node) { return relative_speed(node); });
  const auto so_far =
      static_cast<std::size_t>(std::ranges::count_if(standings_, [](const auto& it) {
        return it.second.phase == Phase::relieved || it.second.phase == Phase::on_trial;
      }));
  const double quick = so_far == 0 ? kWorthAQuickRelief : kWorthAnotherQuickRelief;
  Patients more;
  for (const unsigned node : late) {
    more[node].bytes_per_s = relative_speed(node) > 0 ? speed_of(node).shown() : 0;
    if (2 * (so_far + more.size()) > config_.hall.storage) return;
    const Duration long_wait = usual(lasting, node).value_or(0ns) + config_.recovery.takeover / 2;
    const bool has_lasted = lasting.contains(node) && lasting.at(node) > long_wait;
    if (!helps(more,
               has_lasted || pace_of(node).bottleneck == Limp::pauses ? kWorthARelief : quick))
      continue;
    for (const unsigned slow : more | std::views::keys) strike(slow, true);
    return;
  }
}

SpeedEstimate StorageHealth::speed_of(unsigned node) const {
  return standings_.contains(node) ? standings_.at(node).speed : SpeedEstimate{};
}

double StorageHealth::usual_speed() const {
  std::vector<double> speeds;
  for (const Standing& standing : standings_ | std::views::values) {
    if (standing.phase == Phase::sound) speeds.push_back(standing.speed.shown());
  }
  return speeds.empty() ? SpeedEstimate{}.shown() : median_of(speeds);
}

StorageHealth::Patients StorageHealth::patients() const {
  Patients found;
  for (const auto& [node, standing] : standings_) {
    if (standing.phase == Phase::sound) continue;
    found[node] = {standing.bytes_per_s, standing.phase == Phase::on_trial,
                   standing.strikes > 1 ? std::optional(standing.limp) : std::nullopt};
  }
  return found;
}

StorageHealth::Means StorageHealth::means(WaitHistory::Window window) const {
  Means found;
  for (const auto& [node, standing] : standings_) {
    if (const auto mean = standing.waits.mean(host_.now(), window)) found[node] = *mean;
  }
  return found;
}

std::optional<Duration> StorageHealth::usual(const Means& means, unsigned except) const {
  std::vector<Duration> others;
  for (const auto& [node, mean] : means) {
    if (node != except && standings_.at(node).phase == Phase::sound) others.push_back(mean);
  }
  if (others.empty()) return std::nullopt;
  return median_of(others);
}

// While all nodes have a queue, each in turn waits for builders that serve the others, and seems
// slow. To relieve it would send its queue a second time, through links that have no time to spare.
bool StorageHealth::only_dips(unsigned node, const Means& recent) const {
  const Duration queue = usual(recent, node).value_or(0ns) - config_.recovery.takeover;
  return standings_.at(node).slower_for < std::min(kDipPerQueue * queue, kLasting.time);
}

// Pieces also wait longer for a node that merely has more of them. So it must be slower too: the
// more so the shorter the wait.
bool StorageHealth::is_late(unsigned node, const Means& recent, const Means& lasting) const {
  // Builders take the usual lag off their waits, but not its ups and downs.
  const Duration scatter = host_.usual_lag() / 2;
  const auto exceeds = [&](const Means& means, double factor, Duration margin) {
    const std::optional<Duration> others = usual(means, node);
    return others && means.contains(node) && means.at(node) > factor * *others + margin + scatter;
  };
  const double speed = relative_speed(node);
  const Duration takeover = config_.recovery.takeover;
  const bool pauses = pace_of(node).bottleneck == Limp::pauses;
  if (pauses && exceeds(lasting, 1, takeover / 12) && exceeds(recent, 1, takeover / 12))
    return true;
  if (!pauses && only_dips(node, recent)) return false;
  if ((pauses || speed < kMuchSlower) && exceeds(recent, 1.5, takeover / 6)) return true;
  return speed_of(node).shown() < kSlower * usual_speed() && exceeds(recent, 2, takeover * 2 / 3) &&
         exceeds(lasting, 2, takeover / 3);
}

std::vector<double> StorageHealth::of_sound_nodes(float StoragePace::*figure,
                                                  unsigned except) const {
  std::vector<double> found;
  for (const auto& [node, standing] : standings_) {
    if (node != except && standing.phase == Phase::sound) found.push_back(pace_of(node).*figure);
  }
  return found;
}

// Against the median of the other sound nodes. 0 while it cannot be heard.
double StorageHealth::relative_speed(unsigned node) const {
  const std::vector<double> others = of_sound_nodes(&StoragePace::bytes_per_s, node);
  if (view_.silence(storage_node(node)) > kRecent.time + host_.lag_of(storage_node(node))) return 0;
  return others.empty() ? 1 : pace_of(node).bytes_per_s / std::max(median_of(others), 1.0);
}

// A node with few pieces mostly waits for busy builders, so it seems slower than it is. So it is
// given ever more until it is late: at once if its waits are shorter than the others', and
// otherwise slowly. It passes by keeping up with a whole share.
void StorageHealth::follow_trial(unsigned node, const Means& recent, Duration beam_time) {
  Standing& standing = standings_.at(node);
  const std::optional<Duration> others = usual(recent, node);
  const std::vector<double> intakes = of_sound_nodes(&StoragePace::taken_bytes_per_s, node);
  if (!others || !recent.contains(node)) return;
  const double share = median_of(intakes) * static_cast<double>(intakes.size()) /
                       static_cast<double>(standings_.size());
  const double taken = pace_of(node).taken_bytes_per_s;
  // Spare pieces come at a whole share. The others' intake overstates that, if they need more
  // parity without this node.
  const bool has_queue = recent.at(node) > longest_without_queue(recent);
  const bool keeps_up = given_spare_pieces_.contains(node) && !has_queue;
  if (keeps_up || taken >= kNearlyAll * share) {
    standing.passed += beam_time;
  } else if (recent.at(node) < kNearlyAll * *others) {
    standing.bytes_per_s = std::max(standing.bytes_per_s, pace_of(node).bytes_per_s / 0.9);
  } else {
    // That it took less than a share is no weakness if it was only given less.
    if (pace_of(node).bytes_per_s < kAmple * share) standing.failed += beam_time;
    standing.bytes_per_s *=
        1 + (has_queue ? kProbingPerS : kIdleProbingPerS) * to_seconds(beam_time);
  }
  if (standing.failed > kLongestWeakness) standing.strikes = std::max(standing.strikes, 2U);
}

void StorageHealth::review(unsigned node, bool is_late, const Means& recent, Duration beam_time) {
  Standing& standing = standings_.at(node);
  const Instant now = host_.now();
  const HallView::Peer& peer = view_.peer(storage_node(node));
  if (!view_.is_up(storage_node(node)) || peer.report.stalled) {
    if (standing.phase != Phase::away && beam_time > 0ns) enter(standing, Phase::away);
    if (view_.is_up(storage_node(node))) standing.away_for = Limp::disk;
    return;
  }
  const Duration waited = now - standing.since;
  switch (standing.phase) {
    case Phase::sound:
      return;
    case Phase::away:
      // Neither a lack of room nor an outage that it shared says anything of its speed.
      if ((peer.report.storage.full || now < shared_outage_until_) && standing.strikes == 0) {
        return enter(standing, Phase::sound);
      }
      // A node that has been restarted was not slow, and is taken at its word the first time.
      if (peer.report.uptime > waited) return strike(node, false);
      standing.strikes = 0;
      standing.away_for = Limp::pauses;
      if (now - std::exchange(standing.cleared, now) < kRemembered) return strike(node, false);
      return enter(standing, Phase::sound);
    case Phase::relieved:
      // Its queue from before makes it late for a while, which is no reason to give it less.
      if (is_late && pace_of(node).bytes_per_s < kSlower * standing.bytes_per_s) {
        return strike(node, true);
      }
      if (waited >
          std::min(kLongestRest, kFirstRest * (1U << std::min(standing.strikes - 1, 8U)))) {
        enter(standing, Phase::on_trial);
      }
      break;
    case Phase::on_trial:
      if (is_late) return strike(node, true);
      follow_trial(node, recent, beam_time);
      if (standing.passed > kTrial * (1 + standing.relapses)) {
        standing.cleared = now;
        return enter(standing, Phase::sound);
      }
      break;
  }
  // No trial is possible without beam. One lapse is not held against a node for long.
  if (standing.strikes == 1 && now - noted_ > kTrial) enter(standing, Phase::sound);
}

void StorageHealth::strike(unsigned node, bool was_measured) {
  if (was_measured) {
    spdlog::info(
        "{} cannot take its share: pieces wait {:.2f} s for it and {:.2f} s for the others, and it "
        "has {:.0f}% of their speed",
        node_name(storage_node(node)),
        to_seconds(standings_.at(node).waits.mean(host_.now(), kRecent).value_or(0ns)),
        to_seconds(usual(means(kRecent), node).value_or(0ns)),
        std::min(100 * relative_speed(node), 999.0));
  } else {
    spdlog::info("{} was away or stalled, and rests before it gets its share again",
                 node_name(storage_node(node)));
  }
  Standing& standing = standings_.at(node);
  const StoragePace& pace = pace_of(node);
  if (standing.strikes++ == 0) {
    const bool is_relapse = host_.now() - standing.cleared < kRemembered;
    standing.relapses = is_relapse ? std::min(standing.relapses + 1, kMostRelapses) : 0;
  }
  // A node that is absent half of the time is of no use, however fast it is in between.
  standing.bytes_per_s = was_measured && relative_speed(node) > 0 ? pace.bytes_per_s : 0;
  // A silent node's last report is from before its trouble, so it keeps the cause that it had.
  // But one that pauses is silent whenever it is late, and has told of its pauses in between.
  if (standing.strikes == 1 || relative_speed(node) > 0 || pace.bottleneck == Limp::pauses)
    standing.limp = measured_cause(node);
  if (!was_measured) standing.limp = standing.away_for.value_or(standing.limp);
  enter(standing, Phase::relieved);
}

Limp StorageHealth::measured_cause(unsigned node) const {
  const Limp reported = pace_of(node).bottleneck;
  const Duration disk_was_slower = standings_.at(node).disk_was_slower;
  if (waits_for_cpu(node, view_)) return Limp::cpu;
  if (reported == Limp::pauses || disk_was_slower == 0ns) return reported;
  return disk_was_slower > 0ns ? Limp::disk : Limp::link;
}

void StorageHealth::enter(Standing& standing, Phase phase) {
  if (phase == Phase::sound) standing.strikes = 0;
  if (phase == Phase::away) standing.bytes_per_s = 0;
  standing.away_for.reset();
  standing.phase = phase;
  standing.since = host_.now();
  standing.passed = standing.failed = {};
  standing.waits.clear();
  changed_ = true;
}

}  // namespace trainline
