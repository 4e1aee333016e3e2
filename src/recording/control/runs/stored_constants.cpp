#include "control/runs/stored_constants.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdint>
#include <string>
#include <utility>

#include "catalog/damage.h"
#include "catalog/layout.h"
#include "catalog/margin.h"
#include "catalog/run_queue.h"
#include "catalog/tracks.h"
#include "catalog/trigger_time.h"

namespace trainline {
namespace {

// How long after its start a node's check is waited for. Less than a request waits, so that a long
// check refuses no run.
constexpr Duration kFirstCheck = 2s;
constexpr Duration kLookEvery = 200ms;

enum class Finding : std::uint8_t { not_missed, awaited, missed };

// The catalog takes a few seconds to record a loss. Until then this goes by the nodes' reports: one
// that should have the module's constants lacks them, and no other that is up has them.
Finding reported_of(const Run& dark, const HallView& view, unsigned module) {
  using enum Finding;
  const Placement& placement = dark.placements.at(RangeKey::kConstants);
  if (!placement.settled()) return not_missed;
  const StorageSet holders = constants_holders(rule_of(dark, placement), placement.nodes, module);
  Finding finding = not_missed;
  for (const unsigned holder : holders.members()) {
    const NodeId node = storage_node(holder);
    if (!view.is_up(node)) {
      // It may be back already, and linked only to another control node.
      if (view.silence(node) < kFirstCheck) finding = std::max(finding, awaited);
      continue;
    }
    const StorageReport& report = view.peer(node).report.storage;
    const auto lacking = report.lacking_constants.find(dark.id);
    if (lacking != report.lacking_constants.end() && lacking->second.contains(module)) {
      finding = missed;
    } else if (has_yet_to_check_constants(report)) {
      finding = std::max(finding, awaited);
    } else {
      return not_missed;
    }
  }
  return finding;
}

bool are_out_of_reach(const Catalog& catalog, const Run& dark, const HallView& view) {
  StorageSet absent = StorageSet::first(StorageSet::kCapacity);
  const bool are_moving = !dark.placements.at(RangeKey::kConstants).settled();
  for (const NodeId node : view.up(Role::storage)) {
    // Until they have settled, no report says what a folder lacks that came empty or old.
    const FolderState& folder = view.peer(node).report.storage.folder;
    if (was_there_for(folder, dark.id) || !are_moving) absent.erase(node.index);
  }
  return !margin_of_constants(catalog, dark, absent).meets({});
}

std::string remedy_for(const Catalog& catalog, const RunSettings& settings) {
  if (settings.dark) {
    return "a new dark run would renew those, so delete that one first, and import again any gains "
           "that it had";
  }
  std::string passed_over;
  for (const Run& later : catalog.runs(RunIndex::Group::dark)) {
    if (later.id > settings.dark_run && !later.deleted && later.finished() &&
        later.settings.shape == settings.shape) {
      passed_over =
          fmt::format("dark run {0} has not taken over (`trainline run show {0}` says why), so ",
                      run_number(later.id));
    }
  }
  return passed_over + "take a new dark run, or use --processing raw";
}

}  // namespace

bool has_yet_to_check_constants(const StorageReport& report) {
  return report.is_checking_constants && report.folder.age < kFirstCheck;
}

bool was_there_for(const FolderState& folder, RunId dark) {
  return (folder.joined_after && *folder.joined_after < dark) || folder.knew_run >= dark;
}

std::optional<Objection> loss_of_constants(const Catalog& catalog, const HallView& view,
                                           const RunSettings& settings) {
  const Run* dark = catalog.find(settings.dark_run);
  if (dark == nullptr || !dark->has_constants()) return std::nullopt;
  const ModuleSet destroyed = destroyed_constants(*dark);
  for (unsigned module = 0; module < settings.shape.modules; ++module) {
    Finding finding = destroyed.contains(module) ? Finding::missed : Finding::not_missed;
    if (destroyed.empty()) finding = reported_of(*dark, view, module);
    if (finding == Finding::not_missed) continue;
    if (finding == Finding::awaited) {
      return Objection{Objection::Kind::passing,
                       fmt::format("storage has yet to check dark run {}'s constants; try again",
                                   run_number(dark->id))};
    }
    return Objection{destroyed.empty() ? Objection::Kind::passing : Objection::Kind::for_now,
                     fmt::format("storage no longer has dark run {}'s constants for module {}; {}",
                                 run_number(dark->id), module, remedy_for(catalog, settings))};
  }
  if (settings.dark || !are_out_of_reach(catalog, *dark, view)) return std::nullopt;
  return Objection{
      Objection::Kind::passing,
      fmt::format("some of dark run {}'s constants are only on storage nodes that do "
                  "not answer or came back empty; start those with their own folders, or {}",
                  run_number(dark->id), remedy_for(catalog, settings))};
}

void ConstantsWatch::on_tick(bool coordinates) {
  const Instant now = host_.now();
  if (now - looked_ < kLookEvery) return;
  // A node that was paused has not seen what happened meanwhile.
  if (now - std::exchange(looked_, now) > HallView::kGrace) missed_since_.reset();
  const Catalog& catalog = keeper_.catalog();
  std::vector<const Run*> queue;
  if (!catalog.open_runs().empty()) queue = run_queue(catalog, view_.hall_time());
  // Raw frames are whole without constants. And while no train can be saved, none comes to harm.
  const auto misses_them = [&](RunId id) {
    const Run& part = *catalog.find(id);
    return part.settings.processing != Processing::raw &&
           (!is_track(id) || part.end_cause == EndCause::none) &&
           meets_floor(catalog.rule_for(part.settings), view_.working_storage()) &&
           loss_of_constants(catalog, view_, part.settings);
  };
  const std::vector<RunId> parts =
      queue.empty() ? std::vector<RunId>{} : with_tracks(*queue.front());
  const auto missing = std::ranges::find_if(parts, misses_them);
  if (missing == parts.end()) return missed_since_.reset();
  const Run* run = catalog.find(*missing);
  if (is_track(run->id)) queue = {run};  // The other detectors go on.
  missed_since_ = missed_since_.value_or(now);
  const bool is_lost = !destroyed_constants(*catalog.find(run->settings.dark_run)).empty() ||
                       now - *missed_since_ > config_.recovery.patience;
  if (!is_lost || !coordinates || !view_.knows_the_time()) return;
  keeper_.propose(stops_of(queue, newest_train(*run, view_.hall_time()), EndCause::constants_lost));
}

}  // namespace trainline
