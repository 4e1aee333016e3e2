#include "catalog/trigger_time.h"

#include <algorithm>
#include <iterator>
#include <vector>

#include "catalog/ledger_row.h"

namespace trainline {
namespace {

constexpr Duration kUsuallyDecidedWithin = 2s;

// Adds the train, if its verdict has a time of its own for it.
bool add_anchor(const Run& run, TrainId train, std::vector<Anchor>& anchors) {
  const Verdict* verdict = run.verdict_of(train);
  const BlockTrain own =
      verdict == nullptr ? BlockTrain{} : verdict->at(run.offset_in(*verdict, train));
  if (own.time_quality == TimeQuality::scheduled) return false;
  anchors.push_back({train, own.triggered_at});
  return true;
}

// `first` and `last` are the ends of what a verdict has just decided.
void follow_time(Run& run, TrainId first, TrainId last) {
  // A beat counts on from the anchor before. So these are kept: the first train, the newest, and
  // the one before those that are under way.
  Beat& beat = run.settings.beat;
  std::vector<Anchor> anchors = beat.anchors;
  if (!add_anchor(run, first, anchors)) return;
  if (last != first) add_anchor(run, last, anchors);
  add_anchor(run, run.undecided - run.step(), anchors);
  beat.anchors.clear();
  std::ranges::sort(anchors);
  if (first == run.first) {
    std::erase_if(anchors, [&](const Anchor& it) { return it.train < run.first; });
  }
  for (std::size_t at = 0; at < anchors.size(); ++at) {
    if (at == 0 || at + 1 == anchors.size() ||
        (anchors[at].train < run.undecided && anchors[at + 1].train >= run.undecided)) {
      beat.add(anchors[at]);
    }
  }
}

std::optional<Anchor> decided_before(const Run& run, TrainId train) {
  auto it = run.verdicts.lower_bound(train);
  if (it == run.verdicts.begin()) return std::nullopt;
  TrainId newest{};
  for (const TrainId oldest = run.cell_first(std::prev(it)->first);
       it != run.verdicts.begin() && (--it)->first >= oldest;) {
    newest = std::max(newest, std::min(run.last_of(it->second), train - run.step()));
  }
  const std::optional<WallTime> time = decided_time(run, newest);
  return time ? std::optional(Anchor{newest, *time}) : std::nullopt;
}

std::optional<Anchor> decided_after(const Run& run, TrainId train) {
  const auto next = run.verdicts.upper_bound(train);
  if (next == run.verdicts.end()) return std::nullopt;
  const auto& [first, verdict] = *next;
  return Anchor{first, trigger_time(run.settings, verdict, run.offset_in(verdict, first))};
}

WallTime time_between(const Beat& beat, const std::optional<Anchor>& before, TrainId train,
                      const std::optional<Anchor>& after) {
  const auto trains_between = [&](TrainId earlier, TrainId later) {
    return static_cast<Duration::rep>((later - earlier) / beat.step);
  };
  WallTime time = beat.trigger_of(train);
  if (before) {
    Duration pace = beat.period;
    if (after) {
      pace = std::min(pace,
                      (after->time - before->time) / trains_between(before->train, after->train));
    }
    time = before->time + pace * trains_between(before->train, train);
  }
  return after ? std::min(time, after->time) : time;
}

void estimate_times_of_block(const Run& run, Verdict& verdict) {
  std::vector<BlockTrain>& trains = verdict.block.trains;
  trains.resize(verdict.block.count);
  const auto id_of = [&](auto it) { return verdict.train + (it - trains.begin()) * run.step(); };
  const auto has_time = [](const BlockTrain& it) {
    return it.time_quality != TimeQuality::scheduled;
  };
  for (auto it = trains.begin();
       (it = std::find_if_not(it, trains.end(), has_time)) != trains.end();) {
    const auto end = std::find_if(it, trains.end(), has_time);
    const std::optional<Anchor> before = it == trains.begin()
                                             ? decided_before(run, verdict.train)
                                             : Anchor{id_of(it - 1), (it - 1)->triggered_at};
    const std::optional<Anchor> after = end == trains.end()
                                            ? decided_after(run, run.last_of(verdict))
                                            : Anchor{id_of(end), end->triggered_at};
    for (; it != end; ++it) {
      it->triggered_at = time_between(run.settings.beat, before, id_of(it), after);
      it->time_quality = TimeQuality::estimated;
    }
  }
}

}  // namespace

std::optional<WallTime> decided_time(const Run& run, TrainId train) {
  const Verdict* verdict = run.verdict_of(train);
  if (verdict == nullptr) return std::nullopt;
  return trigger_time(run.settings, *verdict, run.offset_in(*verdict, train));
}

void estimate_time(const Run& run, Verdict& verdict) {
  if (!run.settings.has_own_ids()) return;
  if (verdict.block.count != 0) return estimate_times_of_block(run, verdict);
  if (verdict.time_quality != TimeQuality::scheduled) return;
  verdict.time_quality = TimeQuality::estimated;
  verdict.triggered_at = time_between(run.settings.beat, decided_before(run, verdict.train),
                                      verdict.train, decided_after(run, verdict.train));
}

void follow_verdict(Run& run, const Verdict& verdict) {
  if (!run.settings.has_own_ids()) return;
  const std::vector<BlockSpan> spans = verdict.alike();
  const auto id_of = [&](std::uint32_t offset) { return verdict.train + offset * run.step(); };
  const TrainId last = id_of(spans.back().offset + spans.back().count - 1);
  follow_time(run, id_of(spans.front().offset), last);
  if (last != run.newest_decided) return;
  for (const BlockSpan& span : spans) {
    const LedgerRow row = row_of(verdict, span.offset, run.step());
    std::erase_if(run.out_of_step, [&](const auto& it) { return row.good().contains(it.first); });
    for (const auto& [module, header] : row.out_of_step) {
      run.out_of_step.try_emplace(module, row.train);
    }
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
