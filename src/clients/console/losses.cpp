#include "console/losses.h"

#include <ranges>

#include "client/runs/run_json.h"

namespace trainline::console {
namespace {

constexpr Duration kNoteLife = 1h;
constexpr std::size_t kMostNotes = 20;

}  // namespace

void Losses::add(RunId run, const Verdict& verdict) {
  if (verdict.outcome == Outcome::complete) return;
  auto& [first, last] = seen_.try_emplace(run, verdict.train, verdict.train).first->second;
  first = std::min(first, verdict.train);
  last = std::max(last, verdict.train);
}

Json Losses::notes(const Catalog& catalog, WallTime now) const {
  Json notes = Json::array();
  for (const Run& run : catalog.runs() | std::views::values | std::views::reverse) {
    if (is_track(run.id)) continue;
    const bool old = run.last && run.settings.beat.trigger_of(*run.last) < now - kNoteLife;
    if ((old && run.id != catalog.newest_run()) || notes.size() == kMostNotes) break;
    if (!run.deleted && run.tally.complete != run.tally.total()) notes.push_back(note(run));
  }
  return notes;
}

Json Losses::note(const Run& run) const {
  Json note{{"run", raw(run.id)},
            {"started_at", unix_seconds(run.settings.beat.trigger_of(run.first))},
            {"partial", run.tally.partial},
            {"lost", run.tally.lost},
            {"nodes", Json::array()},
            {"reasons", Json::array()}};
  for (unsigned module = 0; module < run.missing_by_module.size(); ++module) {
    if (run.missing_by_module[module] != 0)
      note["nodes"].push_back(node_name(frontend_node(module)));
  }
  for (const Reason reason : run.by_reason | std::views::keys) {
    note["reasons"].push_back(reason_text(reason));
  }
  if (const auto seen = seen_.find(run.id); seen != seen_.end()) {
    for (const TrainId train : {seen->second.first, seen->second.second}) {
      note["seen"].push_back({{"train_id", raw(train)},
                              {"triggered_at", unix_seconds(run.settings.beat.trigger_of(train))}});
    }
  }
  return note;
}

}  // namespace trainline::console
