#include "catalog/run_queue.h"

#include <algorithm>
#include <ranges>

#include "catalog/trigger_time.h"

namespace trainline {

std::vector<const Run*> run_queue(const Catalog& catalog, WallTime time) {
  const Run* newest = catalog.triggering_at(time);
  if (newest == nullptr) return {};
  std::vector<const Run*> queue{newest};
  for (const RunId id : catalog.open_runs() | std::views::reverse) {
    if (!queue.back()->was_queued) break;
    const Run* run = catalog.find(id);
    if (id < newest->id && has_triggers_left(*run, time)) queue.push_back(run);
  }
  std::ranges::reverse(queue);
  return queue;
}

std::vector<Command> stops_of(const std::vector<const Run*>& queue, TrainId last, EndCause cause) {
  std::vector<Command> stops;
  // The newest first, so that none is ever left behind a run that has been stopped.
  for (const Run* run : queue | std::views::reverse)
    stops.emplace_back(StopRun{run->id, last, cause});
  return stops;
}

const Run& head_of_stopped_queue(const Catalog& catalog, const Run& newest) {
  const Run* head = &newest;
  while (head->was_queued && head->last < head->first) {
    const Run* before = catalog.find(RunId{raw(head->id) - 1});
    if (before == nullptr || before->deleted || before->end_cause != EndCause::stopped) break;
    head = before;
  }
  return *head;
}

}  // namespace trainline
