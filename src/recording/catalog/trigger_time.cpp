#include "catalog/trigger_time.h"

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

namespace trainline {
namespace {

constexpr Duration kUsuallyDecidedWithin = 2s;

void follow_time(Run& run, const Verdict& verdict) {
  // A beat counts on from the anchor before. So these are kept: the first train, the newest, and
  // the one before those that are under way.
  Beat& beat = run.settings.beat;
  std::vector<Anchor> anchors = std::exchange(beat.anchors, {});
  anchors.push_back({verdict.train, verdict.triggered_at});
  if (const auto last = run.verdicts.find(run.undecided - run.step());
      last != run.verdicts.end() && last->second.time_quality != TimeQuality::scheduled) {
    anchors.push_back({last->first, last->second.triggered_at});
  }
  std::ranges::sort(anchors);
  if (verdict.train == run.first) {
    std::erase_if(anchors, [&](const Anchor& it) { return it.train < run.first; });
  }
  for (std::size_t at = 0; at < anchors.size(); ++at) {
    if (at == 0 || at + 1 == anchors.size() ||
        (anchors[at].train < run.undecided && anchors[at + 1].train >= run.undecided)) {
      beat.add(anchors[at]);
    }
  }
}

}  // namespace

void estimate_time(const Run& run, Verdict& verdict) {
  if (!run.settings.has_own_ids() || verdict.time_quality != TimeQuality::scheduled) return;
  const Beat& beat = run.settings.beat;
  const auto trains_between = [&](TrainId earlier, TrainId later) {
    return static_cast<Duration::rep>((later - earlier) / beat.step);
  };
  verdict.time_quality = TimeQuality::estimated;
  verdict.triggered_at = beat.trigger_of(verdict.train);

  const auto next = run.verdicts.upper_bound(verdict.train);
  const auto own = run.verdicts.lower_bound(verdict.train);
  const bool has_next = next != run.verdicts.end();
  const WallTime latest = has_next ? trigger_time(run.settings, next->second) : WallTime::max();
  if (own != run.verdicts.begin()) {
    const auto& [train, before] = *std::prev(own);
    const WallTime earliest = trigger_time(run.settings, before);
    Duration pace = beat.period;
    if (has_next) pace = std::min(pace, (latest - earliest) / trains_between(train, next->first));
    verdict.triggered_at = earliest + pace * trains_between(train, verdict.train);
  }
  verdict.triggered_at = std::min(verdict.triggered_at, latest);
}

void follow_verdict(Run& run, const Verdict& verdict) {
  if (!run.settings.has_own_ids()) return;
  if (verdict.time_quality != TimeQuality::scheduled) follow_time(run, verdict);
  if (verdict.train != run.newest_decided) return;
  std::erase_if(run.out_of_step, [&](const auto& it) { return verdict.good().contains(it.first); });
  for (const auto& [module, header] : verdict.out_of_step) {
    run.out_of_step.try_emplace(module, verdict.train);
  }
}

TrainId newest_train(const Run& run, WallTime now) {
  const Beat& beat = run.settings.beat;
  if (run.settings.has_own_ids() && !beat.anchors.empty()) {
    now = std::min(now, beat.anchors.back().time + kUsuallyDecidedWithin);
  }
  return beat.train_at(now);
}

bool has_triggers_left(const Run& run, WallTime time) {
  if (!run.last) return true;
  if (run.settings.has_own_ids()) {
    return run.end_cause == EndCause::none && run.newest_decided < *run.last;
  }
  return *run.last >= run.first && run.settings.beat.trigger_of(*run.last) >= time;
}

}  // namespace trainline
