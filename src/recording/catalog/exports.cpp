#include "catalog/exports.h"

#include <algorithm>
#include <ranges>

#include "catalog/catalog.h"
#include "catalog/damage.h"
#include "catalog/homes.h"
#include "catalog/margin.h"
#include "catalog/tracks.h"

namespace trainline {
namespace {

constexpr std::size_t kMostExports = 16;  // Of one run. The oldest that have ended are forgotten.
constexpr std::size_t kLongestFolder = 4096;

template <class Field, class Value>
const Export* newest_with(const Run& run, Field Export::*field, const Value& value) {
  const auto newest_first = run.exports | std::views::reverse;
  const auto found = std::ranges::find(newest_first, value, field);
  return found == newest_first.end() ? nullptr : &*found;
}

Export* export_of(Run* run, ExportId id) {
  return run == nullptr ? nullptr : const_cast<Export*>(find_export(*run, id));
}

}  // namespace

const Export* find_export(const Run& run, ExportId id) { return newest_with(run, &Export::id, id); }

const Export* export_to(const Run& run, ArchiveId archive) {
  return archive == ArchiveId{} ? nullptr : newest_with(run, &Export::archive, archive);
}

const Export* export_in(const Run& run, std::string_view folder) {
  return newest_with(run, &Export::folder, folder);
}

const Export* complete_export(const Run& run) {
  return newest_with(run, &Export::state, Export::State::complete);
}

const Export* freed_to(const Run& run, std::uint32_t range) {
  const Placement* placement = run.placement(range);
  return placement == nullptr || !placement->is_freed() ? nullptr
                                                        : find_export(run, placement->freed_for);
}

std::uint64_t trains_in_range(const Run& run, std::uint32_t range) {
  return run.trains_before(run.range_last(range) + 1) - run.trains_before(run.range_first(range));
}

bool is_whole_on_storage(const Run& run, const Placement& placement) {
  if (placement.leftovers.empty()) return !placement.is_freed();
  // It has no homes if it has moved since it was freed. It may have had more nodes then, so one of
  // two cannot be taken to have it all.
  if (placement.homes.empty() && placement.protection && placement.leftovers.size() == 1) {
    return placement.nodes == placement.leftovers;
  }
  const auto is_left = [&](const Segment& it) { return placement.leftovers.contains(it.node); };
  const Homes homes = homes_of(run.settings, placement);
  if (placement.scattered.empty() && std::ranges::all_of(homes | std::views::join, is_left))
    return true;
  const Protection then = rule_of(run, placement).protection;
  return run.settings.redundancy &&
         Margin::of_layouts(then, then, placement.nodes, placement.nodes - placement.leftovers)
             .meets({});
}

bool has_nothing_to_write(const Run& run, const Export& copy) {
  return run.all_decided() && std::ranges::all_of(run.placements, [&](const auto& entry) {
           const Export::Range done = copy.range(entry.first);
           return entry.first == RangeKey::kConstants || done.listed ||
                  (done.has_gaps && done.written.size() == run.settings.shape.modules) ||
                  (!is_whole_on_storage(run, entry.second) && copy.archive != ArchiveId{});
         });
}

bool may_be_freed(const Run& run, std::uint32_t range, const Export& copy) {
  if (copy.archive == ArchiveId{} || range == RangeKey::kConstants) return false;
  const Export::Range done = copy.range(range);
  if (!done.listed || !run.is_placed(range) || !run.placement(range)->has_frames()) return false;
  return run.archived(range) &&
         (!run.settings.dark || (run.has_constants() && destroyed_constants(run).empty()));
}

bool Catalog::execute(const BeginExport& command) {
  Run* run = live_run(command.run);
  if (run == nullptr || run->settings.imported || command.id == ExportId{} ||
      find_export(*run, command.id) != nullptr || !command.folder.starts_with('/') ||
      command.folder.size() > kLongestFolder) {
    return false;
  }
  const auto is_ordered = [](const Export& it) { return it.archive == ArchiveId{}; };
  const auto forget_orders_for = [&](const std::string& folder) {
    std::erase_if(run->exports,
                  [&](const Export& it) { return is_ordered(it) && it.folder == folder; });
  };
  if (const Export* moved = export_to(*run, command.archive)) {
    Export& copy = *export_of(run, moved->id);
    const std::string before = std::exchange(copy.folder, command.folder);
    if (before == command.folder) return false;
    if (!copy.ranges.empty()) copy.former_folders.insert(before);
    copy.former_folders.erase(command.folder);
    if (command.reads_all) forget_orders_for(before);
    return true;
  }
  const Export* there = export_in(*run, command.folder);
  if (command.archive == ArchiveId{} && there != nullptr) {
    if (there->state == Export::State::writing) return false;
    // As logs of 0.3.1 and earlier have it.
    if (!is_ordered(*there) && !command.reads_all) {
      export_of(run, there->id)->state = Export::State::writing;
      return true;
    }
  }
  forget_orders_for(command.folder);
  if (run->exports.size() >= kMostExports) {
    const auto ended = std::ranges::find_if(run->exports, [&](const Export& it) {
      return is_ordered(it) && it.state != Export::State::writing;
    });
    if (ended != run->exports.end()) run->exports.erase(ended);
  }
  run->exports.push_back({command.id, command.folder, command.archive});
  return true;
}

bool Catalog::execute(const NoteExport& command) {
  Run* run = live_run(command.range.run);
  Export* copy = export_of(run, command.id);
  const std::uint32_t index = command.range.index;
  if (copy == nullptr || command.range.is_constants() || !run->is_placed(index) ||
      run->placement(index)->ledger != command.ledger) {
    return false;
  }
  const ModuleSet all = ModuleSet::first(run->settings.shape.modules);
  Export::Range& range = copy->ranges[index];
  const Export::Range before = range;
  switch (command.finding) {
    case NoteExport::Finding::written_with_gaps:
      range.has_gaps = true;
      [[fallthrough]];
    case NoteExport::Finding::written:
      range.written = range.written | (command.modules & all);
      break;
    case NoteExport::Finding::listed:
      range.listed = range.written == all;
      break;
    case NoteExport::Finding::missing:
      range = {range.written - command.modules, false};
      if (before.listed) copy->state = Export::State::writing;
      break;
  }
  return range.written != before.written || range.listed != before.listed ||
         range.has_gaps != before.has_gaps;
}

bool Catalog::execute(const FinishExport& command) {
  Run* run = live_run(command.run);
  Export* copy = export_of(run, command.id);
  if (copy == nullptr || copy->state != Export::State::writing ||
      !has_nothing_to_write(*run, *copy) || run->tally.lost != command.tally.lost ||
      run->tally.total() != command.tally.total()) {
    return false;
  }
  const bool is_whole = std::ranges::all_of(run->placements | std::views::keys, [&](auto range) {
    return range == RangeKey::kConstants || copy->range(range).listed;
  });
  copy->state = is_whole ? Export::State::complete : Export::State::partial;
  return true;
}

bool Catalog::execute(const WithdrawExport& command) {
  const auto is_on_order = [](const Export& it) {
    return it.archive == ArchiveId{} && it.state == Export::State::writing;
  };
  const Export* named = export_of(live_run(command.run), command.id);
  if (named == nullptr || !is_on_order(*named)) return false;
  const std::string folder = named->folder;
  for (const RunId id : with_tracks(state_.runs.at(main_of(command.run)))) {
    std::erase_if(state_.runs.at(id).exports,
                  [&](const Export& it) { return is_on_order(it) && it.folder == folder; });
  }
  return true;
}

bool Catalog::execute(const FreeRange& command) {
  Run* run = live_run(command.range.run);
  const Export* copy = export_of(run, command.id);
  if (copy == nullptr || !may_be_freed(*run, command.range.index, *copy)) return false;
  Placement& placement = run->placements.at(command.range.index);
  if (placement.ledger != command.ledger) return false;
  placement.freed_for = copy->id;
  placement.leftovers = {};
  return true;
}

bool Catalog::execute(const NoteLeftovers& command) {
  Placement* placement = find_placement(command.range);
  if (placement == nullptr || !placement->is_freed() || command.node >= StorageSet::kCapacity ||
      placement->leftovers.contains(command.node) == command.has_any) {
    return false;
  }
  if (!command.has_any) {
    placement->leftovers.erase(command.node);
    return true;
  }
  placement->leftovers.insert(command.node);
  if (!is_whole_on_storage(*find(command.range.run), *placement)) return true;
  // An archive that was closed without the range can now be given it.
  auto newest_first = state_.runs.at(command.range.run).exports | std::views::reverse;
  const auto copy = std::ranges::find_if(
      newest_first, [](const Export& it) { return it.archive != ArchiveId{}; });
  if (!copy->range(command.range.index).listed) copy->state = Export::State::writing;
  return true;
}

}  // namespace trainline
