#include "catalog/catalog.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <type_traits>
#include <utility>

#include "base/fields.h"
#include "catalog/exports.h"
#include "catalog/format.h"
#include "catalog/homes.h"
#include "catalog/old_formats.h"
#include "catalog/tracks.h"
#include "catalog/trigger_time.h"

namespace trainline {
namespace {

constexpr std::uint64_t kHistoryMultiplier = 0x9e3779b97f4a7c15;

// RunId{} if it names none.
template <class AnyCommand>
RunId run_of(const AnyCommand& command) {
  if constexpr (requires { RunId{command.run}; }) {
    return command.run;
  } else if constexpr (requires { command.range.run; }) {
    return command.range.run;
  } else {
    return {};
  }
}

bool is_in_its_group(const Catalog& catalog, const Run& run) {
  const bool is_further = run.settings.shape.detector != DetectorId{} && !run.settings.imported;
  if (is_track(run.id) != (run.settings.source || is_further)) return false;
  if (is_track(run.id)) {
    const Run* whole = catalog.find(main_of(run.id));
    return whole != nullptr && run.settings.tracks == 0 && whole->deleted == run.deleted &&
           track_index(run.id) < whole->settings.tracks;
  }
  return std::ranges::all_of(track_ids(run), [&](RunId id) {
    return main_of(id) == run.id && catalog.find(id) != nullptr;
  });
}

}  // namespace

std::string encode_entry(const LogEntry& entry) { return with_format_mark(to_fields(entry)); }

std::string entry_without_values(std::string_view entry) {
  LogEntry decoded = from_fields<LogEntry>(without_format_mark(entry).value()).value();
  for (Command& command : decoded.commands) {
    if (auto* record = std::get_if<RecordReadings>(&command)) record->readings.series.clear();
  }
  return encode_entry(decoded);
}

void Catalog::apply(std::string_view entry, const Observer& observer) {
  const std::optional<std::string_view> body = without_format_mark(entry);
  if (!body) return apply_old(std::array{std::string(entry)});
  old_.reset();
  std::optional<LogEntry> decoded = from_fields<LogEntry>(*body);
  if (!decoded) {
    invariant_broken("the catalog has no entry of a later release, and no damaged one",
                     std::source_location::current());
  }
  if (state_.index++ == 0) state_.identity = decoded->nonce | 1U;
  state_.history = state_.history * kHistoryMultiplier + decoded->nonce;
  if (!continues(decoded->basis) ||
      (decoded->basis != Stamp{} && decoded->identity != state_.identity)) {
    return;
  }
  state_.writer = decoded->writer;
  std::uint64_t& last_index = state_.last_index_by_writer[state_.writer];
  last_index = std::max(last_index, state_.index);
  for (Command& command : decoded->commands) {
    const RunId id = std::visit([](const auto& it) { return run_of(it); }, command);
    const auto has_finished = [&] {
      const Run* run = live_run(id);
      return run != nullptr && (run->finished_at != 0 || run->finished());
    };
    const bool had_finished = has_finished();
    if (!std::visit([&](auto& it) { return execute(it); }, command)) continue;
    note_change(command);
    if (!had_finished && has_finished()) state_.runs.at(id).finished_at = state_.changes;
    if (observer) observer(command);
  }
}

void Catalog::apply_old(std::span<const std::string> entries) {
  // An earlier release that is started on an upgraded log writes to it before it reads as far as
  // today's entries, and exits. It has served nobody, so its entries count for nothing.
  if (!old_ && state_.index != 0) {
    for (std::size_t left = entries.size(); left != 0; --left) {
      ++state_.index;
      state_.history *= kHistoryMultiplier;
    }
    return;
  }
  old_ = old_formats::after_entries(old_, entries);
  state_ = old_formats::state_of(*old_);
  index_all_runs();
}

void Catalog::index_runs_of(const Command& command) {
  const auto index_with_tracks = [this](RunId run) {
    for (const RunId id : with_tracks(state_.runs.at(run))) index_.update(state_.runs.at(id));
  };
  std::visit(
      [&]<class Kind>(const Kind& it) {
        if constexpr (std::is_same_v<Kind, DeleteRun>) {
          index_all_runs();  // Dark runs may have gone with it.
        } else if constexpr (std::is_same_v<Kind, StartRun> || std::is_same_v<Kind, BeginImport>) {
          index_with_tracks(state_.newest_run);
        } else if constexpr (std::is_same_v<Kind, StopRun> ||
                             std::is_same_v<Kind, WithdrawExport>) {
          index_with_tracks(main_of(it.run));
        } else if constexpr (requires { it.run; }) {
          index_.update(state_.runs.at(it.run));
        } else if constexpr (requires { it.range; }) {
          index_.update(state_.runs.at(it.range.run));
        }
      },
      command);
}

void Catalog::note_change(const Command& command) {
  if (std::holds_alternative<Barrier>(command) || std::holds_alternative<CallEpoch>(command) ||
      std::holds_alternative<RestorePart>(command)) {
    return;
  }
  state_.last_change = log_end();
  ++state_.changes;
  index_runs_of(command);
}

Stamp Catalog::log_end() const {
  const auto found = state_.last_index_by_writer.find(state_.writer);
  return {state_.writer, found == state_.last_index_by_writer.end() ? 0 : found->second};
}

std::string Catalog::snapshot() const {
  return old_ ? old_formats::snapshot_of(*old_) : with_format_mark(to_fields(state_));
}

std::string Catalog::snapshot_with_promise(Epoch epoch) const {
  State state = state_;
  state.promised = epoch;
  return with_format_mark(to_fields(state));
}

std::string Catalog::snapshot_with_values_of(RunId run) const {
  if (old_) return snapshot();
  State state = state_;
  for (auto& [id, other] : state.runs) {
    if (id == run) continue;
    for (Readings& readings : other.readings | std::views::values) readings.series.clear();
  }
  return with_format_mark(to_fields(state));
}

void Catalog::take_ledger(RangeKey range, Digest ledger) {
  if (Placement* placement = find_placement(range)) placement->ledger = ledger;
}

std::optional<Catalog> Catalog::from_snapshot(std::string_view snapshot) {
  const std::optional<std::string_view> body = without_format_mark(snapshot);
  Catalog catalog;
  if (!body) catalog.old_ = old_formats::read_snapshot(snapshot);
  std::optional<State> state;
  if (body) state = from_fields<State>(*body);
  if (catalog.old_) state = old_formats::state_of(*catalog.old_);
  if (!state) return std::nullopt;
  catalog.state_ = std::move(*state);
  for (const auto& [id, run] : catalog.state_.runs) {
    const unsigned modules = run.settings.shape.modules;
    if (!is_usable(run.settings) || run.id != id || !is_in_its_group(catalog, run) ||
        run.missing_by_module.size() != modules ||
        run.constants.size() != (run.settings.dark ? modules : 0)) {
      return std::nullopt;
    }
    for (const Placement& placement : run.placements | std::views::values) {
      if ((placement.version != 0 && placement.nodes.empty()) ||
          !are_sound(placement.homes, modules, placement.nodes)) {
        return std::nullopt;
      }
    }
    const auto fits = [modules](const StorageTable& table) { return table.fits(modules); };
    if (!std::ranges::all_of(run.tables, fits)) return std::nullopt;
    const auto is_astray = [&](const auto& entry) {
      const Export* copy = freed_to(run, entry.first);
      return entry.second.is_freed() && (copy == nullptr || copy->archive == ArchiveId{});
    };
    if (std::ranges::any_of(run.placements, is_astray)) return std::nullopt;
    for (const Verdict& verdict : run.verdicts | std::views::values) {
      if (verdict.pieces.size() > modules || verdict.trains() > run.settings.cell_trains()) {
        return std::nullopt;
      }
    }
  }
  catalog.index_all_runs();
  return catalog;
}

bool Catalog::continues(std::uint64_t writer, std::uint64_t index) const {
  const auto found = state_.last_index_by_writer.find(writer);
  return index == 0 || (found != state_.last_index_by_writer.end() && found->second >= index);
}

const Run* Catalog::find(RunId run) const {
  const auto found = state_.runs.find(run);
  return found == state_.runs.end() ? nullptr : &found->second;
}

std::vector<std::reference_wrapper<const Run>> Catalog::runs(RunIndex::Group group) const {
  std::vector<std::reference_wrapper<const Run>> found;
  found.reserve(index_.in(group).size());
  for (const RunId id : index_.in(group)) found.emplace_back(state_.runs.at(id));
  return found;
}

const Run* Catalog::started_by(std::uint64_t request) const {
  const std::optional<RunId> run = index_.started_by(request);
  return run ? find(*run) : nullptr;
}

bool Catalog::is_withdrawn(std::uint64_t request) const {
  return std::ranges::count(state_.withdrawn_requests, request) != 0;
}

bool Catalog::is_spent(std::uint64_t request) const {
  return started_by(request) != nullptr || is_withdrawn(request) ||
         std::ranges::count(state_.deleted_requests, request) != 0;
}

const Run* Catalog::triggering_at(WallTime time) const {
  const std::optional<RunId> run = index_.triggering_at(time);
  return run ? find(*run) : nullptr;
}

const Placement* Catalog::placement(RangeKey range) const {
  const Run* run = find(range.run);
  return run == nullptr ? nullptr : run->placement(range.index);
}

bool Catalog::is_closed(TrainKey key) const {
  const Run* run = find(key.run);
  if (run == nullptr) return key.run <= state_.newest_run;
  return !run->contains(key.train) || !run->first_open(key.train, run->last_of(key));
}

Run* Catalog::live_run(RunId run) {
  const auto found = state_.runs.find(run);
  return found == state_.runs.end() || found->second.deleted ? nullptr : &found->second;
}

Placement* Catalog::find_placement(RangeKey range) {
  return const_cast<Placement*>(placement(range));
}

bool Catalog::execute(const Barrier& /*command*/) { return true; }

}  // namespace trainline
