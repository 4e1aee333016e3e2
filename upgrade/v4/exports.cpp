#include "v4/exports.h"

#include <algorithm>
#include <ranges>

#include "v4/catalog.h"
#include "v4/reopening.h"

namespace trainline::v4 {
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

bool has_same_ledger(const Run& run, std::uint32_t range, const Placement& other) {
  return run.is_placed(range) && run.placement(range)->ledger == other.ledger;
}

bool has_unsaved_train(const Run& run, std::uint32_t range) {
  return !std::ranges::all_of(run.ledger_block(range), &Verdict::saved);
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

bool is_overdue(const Run& run, std::uint32_t range) {
  return std::ranges::any_of(run.exports,
                             [range](const Export& it) { return it.range(range).is_overdue; });
}

std::uint64_t trains_in_range(const Run& run, std::uint32_t range) {
  return run.trains_before(run.range_last(range) + 1) - run.trains_before(run.range_first(range));
}

bool has_nothing_to_write(const Run& run, const Export& copy) {
  return run.all_decided() && std::ranges::all_of(run.placements, [&](const auto& entry) {
           return entry.first == RangeKey::kConstants || copy.range(entry.first).listed ||
                  (entry.second.is_freed() && copy.archive != ArchiveId{});
         });
}

bool may_be_freed(const Run& run, std::uint32_t range, const Export& copy) {
  if (copy.archive == ArchiveId{} || range == RangeKey::kConstants) return false;
  const Export::Range done = copy.range(range);
  if (!done.listed || !run.is_placed(range) || run.placement(range)->is_freed()) return false;
  if (awaits_ledger(run, range)) return false;
  // One that is overdue cannot be sealed until it is freed.
  const bool is_final = run.archived(range) || (is_overdue(run, range) && !run.may_change(range));
  return is_final && (!run.settings.dark || run.has_constants());
}

void export_anew(Run& run, std::uint32_t range) {
  for (Export& copy : run.exports) {
    if (copy.ranges.contains(range))
      copy.ranges[range] = {.is_overdue = copy.range(range).is_overdue};
    copy.state = Export::State::writing;
  }
}

std::size_t freed_unknown_to(const Run& run, const Run& other) {
  return std::ranges::count_if(run.placements, [&](const auto& entry) {
    const auto& [range, own] = entry;
    const Placement* theirs = other.placement(range);
    return own.is_freed() &&
           (theirs == nullptr || (theirs->ledger != own.ledger && has_unsaved_train(other, range)));
  });
}

// What the other side had only written is found in the folder again.
void merge_exports(Run& run, const Run& other) {
  for (const Export& theirs : other.exports) {
    if (find_export(run, theirs.id) != nullptr) continue;
    const bool is_superseded = theirs.archive == ArchiveId{}
                                   ? export_in(run, theirs.folder) != nullptr
                                   : export_to(run, theirs.archive) != nullptr;
    if (!is_superseded) run.exports.push_back({theirs.id, theirs.folder, theirs.archive});
  }
  for (const auto& [range, theirs] : other.placements) {
    const Export* there = freed_to(other, range);
    if (there == nullptr || freed_to(run, range) != nullptr) continue;
    Export& here = *export_of(&run, export_to(run, there->archive)->id);
    if (has_same_ledger(run, range, theirs)) {
      here.ranges[range] = there->range(range);
      run.placements.at(range).freed_for = here.id;
    } else {
      here.ranges[range].is_overdue = true;
    }
  }
  for (const Export& theirs : other.exports) {
    const Export* here = export_to(run, theirs.archive);
    for (const auto& [range, done] : theirs.ranges) {
      if (done.is_overdue && here != nullptr)
        export_of(&run, here->id)->ranges[range].is_overdue = true;
    }
  }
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
    const std::string before = std::exchange(export_of(run, moved->id)->folder, command.folder);
    if (before == command.folder) return false;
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
    case NoteExport::Finding::written:
      range.written = range.written | (command.modules & all);
      break;
    case NoteExport::Finding::listed:
      range.listed = range.written == all;
      break;
    case NoteExport::Finding::missing:
      range = {range.written - command.modules, false, range.is_overdue};
      if (before.listed) copy->state = Export::State::writing;
      break;
  }
  return range.written != before.written || range.listed != before.listed;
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
  Run* run = live_run(command.run);
  return run != nullptr && std::erase_if(run->exports, [&](const Export& it) {
                             return it.id == command.id && it.archive == ArchiveId{} &&
                                    it.state == Export::State::writing;
                           }) != 0;
}

bool Catalog::execute(const FreeRange& command) {
  Run* run = live_run(command.range.run);
  const Export* copy = export_of(run, command.id);
  if (copy == nullptr || !may_be_freed(*run, command.range.index, *copy)) return false;
  Placement& placement = run->placements.at(command.range.index);
  if (placement.ledger != command.ledger) return false;
  placement.freed_for = copy->id;
  return true;
}

}  // namespace trainline::v4
