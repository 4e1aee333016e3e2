#include "console/losses.h"

#include <functional>
#include <ranges>
#include <set>

#include "catalog/damage.h"
#include "catalog/tracks.h"
#include "client/runs/phase_report.h"
#include "client/runs/run_json.h"

namespace trainline::console {
namespace {

constexpr Duration kNoteLife = 1h;
constexpr std::size_t kMostNotes = 20;

std::vector<const Run*> recent_runs(const Catalog& catalog, WallTime now) {
  std::vector<const Run*> runs;
  for (const Run& run : catalog.runs() | std::views::values | std::views::reverse) {
    if (is_track(run.id)) continue;
    const bool old = run.last && run.settings.beat.trigger_of(*run.last) < now - kNoteLife;
    if (old && run.id != catalog.newest_run()) break;
    if (!run.deleted) runs.push_back(&run);
  }
  return runs;
}

}  // namespace

void Losses::add(RunId run, const LedgerRow& row) {
  if (row.outcome == Outcome::complete) return;
  auto& [first, last] = seen_.try_emplace(run, row.train, row.train).first->second;
  first = std::min(first, row.train);
  last = std::max(last, row.train);
}

Json Losses::notes(const Catalog& catalog, WallTime now) const {
  Json notes = Json::array();
  for (const Run* run : recent_runs(catalog, now)) {
    for (const RunId id : with_tracks(*run)) {
      const Run& part = *catalog.find(id);
      if (part.tally.complete == part.tally.total() || notes.size() == kMostNotes) continue;
      notes.push_back(note(*run, part));
    }
  }
  return notes;
}

Json Losses::delays(const Catalog& catalog, WallTime now) {
  Json notes = Json::array();
  for (const Run* run : recent_runs(catalog, now)) {
    for (Json note : Json(delays_json(*run))) {
      note["run"] = raw(run->id);
      if (notes.size() < kMostNotes) notes.push_back(std::move(note));
    }
  }
  return notes;
}

Json Losses::damaged_runs(const Catalog& catalog) {
  std::set<std::uint32_t, std::greater<>> numbers;
  for (const Run& run : catalog.runs() | std::views::values) {
    if (!run.deleted && damage_of(run).exists()) numbers.insert(raw(main_of(run.id)));
  }
  return numbers;
}

// `part` is the run, or one of its tracks.
Json Losses::note(const Run& run, const Run& part) const {
  Json note{{"run", raw(run.id)},
            {"started_at", unix_seconds(run.settings.beat.trigger_of(run.first))},
            {"partial", part.tally.partial},
            {"lost", part.tally.lost},
            {"nodes", Json::array()},
            {"reasons", Json::array()}};
  if (is_track(part.id)) note["source"] = source_name_of(part.settings);
  for (unsigned module = 0; module < part.missing_by_module.size(); ++module) {
    if (part.missing_by_module[module] != 0 && !is_track(part.id))
      note["nodes"].push_back(node_name(frontend_node(module)));
  }
  for (const Reason reason : part.by_reason | std::views::keys) {
    note["reasons"].push_back(reason_text(reason));
  }
  if (const auto seen = seen_.find(part.id); seen != seen_.end()) {
    for (const TrainId train : {seen->second.first, seen->second.second}) {
      note["seen"].push_back({{"train_id", raw(train)},
                              {"triggered_at", unix_seconds(run.settings.beat.trigger_of(train))}});
    }
  }
  return note;
}

}  // namespace trainline::console
