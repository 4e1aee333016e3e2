#include "v4/catalog.h"

#include <cereal/types/set.hpp>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/archive.h"
#include "v4/dark_runs.h"
#include "v4/exports.h"
#include "v4/format.h"
#include "v4/homes.h"
#include "v4/layout.h"
#include "v4/old_formats.h"
#include "v4/reopening.h"
#include "v4/run_sums.h"

namespace trainline::v4 {
namespace {

constexpr std::size_t kMostRemembered = 1024;  // Deleted requests, and withdrawn ones.
constexpr std::size_t kMostTunings = 64;
constexpr std::size_t kMostTables = 32;
constexpr std::uint64_t kHistoryMultiplier = 0x9e3779b97f4a7c15;

bool is_usable(const RunSettings& settings) {
  return settings.trains_per_file > 0 && settings.trains_per_file <= kMostTrainsPerFile &&
         settings.beat.period > 0ns && settings.beat.step > 0 && settings.builders > 0 &&
         settings.shape.modules > 0 && settings.shape.modules <= ModuleSet::kCapacity &&
         settings.storage > 0 && settings.storage <= StorageSet::kCapacity &&
         settings.processing <= Processing::photons &&
         settings.ledger_format >= kOldestCatalogFormat &&
         settings.ledger_format <= kCatalogFormat && settings.keep <= Keep::hits &&
         settings.conversion.adu_per_photon >= 1 &&
         settings.shape.gain_stages <= GainStages::agipd &&
         settings.dark_stage < settings.shape.stages() &&
         settings.frames() <= settings.shape.frames &&
         std::ranges::all_of(settings.pulses,
                             [&](const Pulse& it) { return it.row < settings.shape.frames; }) &&
         (!settings.geometry || settings.geometry->modules.size() == settings.shape.modules);
}

bool is_well_formed(const Verdict& verdict, unsigned modules) {
  if (!verdict.saved()) return verdict.pieces.empty();
  const unsigned present = verdict.present().size();
  return verdict.pieces.size() == modules && present > 0 &&
         verdict.layout.parity.size() <= modules &&
         verdict.outcome == (present == modules ? Outcome::complete : Outcome::partial);
}

void remember(std::vector<std::uint64_t>& requests, std::uint64_t request) {
  if (requests.size() >= kMostRemembered) requests.erase(requests.begin());
  requests.push_back(request);
}

}  // namespace

std::string encode_entry(const LogEntry& entry) { return with_format_mark(to_archive(entry)); }

void Catalog::apply(std::string_view entry, const Observer& observer) {
  const std::optional<std::string_view> body = without_format_mark(entry);
  const std::optional<LogEntry> decoded =
      body ? from_archive<LogEntry>(*body) : old_formats::read_entry(entry);
  if (!decoded) invariant_broken("the log holds only entries", std::source_location::current());
  if (state_.index++ == 0) state_.identity = decoded->nonce | 1U;
  state_.history = state_.history * kHistoryMultiplier + decoded->nonce;
  if (!continues(decoded->basis) ||
      (decoded->basis != Stamp{} && decoded->last_restore != state_.last_restore)) {
    return;
  }
  state_.writer = decoded->writer;
  std::uint64_t& last_index = state_.last_index_by_writer[state_.writer];
  last_index = std::max(last_index, state_.index);
  // Of TLCAT002, every entry counts as a change, since its snapshots do not say which did.
  const bool oldest = format_of(entry) == kOldestCatalogFormat;
  if (oldest) {
    state_.hall = HallId{state_.identity};
    note_change();
  }
  for (const Command& command : decoded->commands) {
    const bool took_effect = std::visit([&](const auto& it) { return execute(it); }, command);
    if (took_effect && !oldest) note_change(command);
    if (took_effect && observer) observer(command);
  }
  // A snapshot of TLCAT002 lists no deletions, and its log must give the same catalog.
  if (oldest) state_.deleted_runs.clear();
}

void Catalog::note_change() {
  state_.last_change = log_end();
  ++state_.changes;
}

void Catalog::note_change(const Command& command) {
  std::visit(
      [this]<class Kind>(const Kind& it) {
        if (std::is_same_v<Kind, Barrier> || std::is_same_v<Kind, Restore> ||
            std::is_same_v<Kind, Confirm>) {
          return;
        }
        note_change();
        const bool adds_run = std::is_same_v<Kind, StartRun> || std::is_same_v<Kind, BeginImport>;
        RunId run = adds_run ? state_.newest_run : RunId{};
        if constexpr (requires { it.run; }) run = it.run;
        if constexpr (requires { it.range; }) run = it.range.run;
        const auto found = state_.runs.find(run);
        if (found != state_.runs.end()) found->second.last_change = state_.last_change;
      },
      command);
}

Stamp Catalog::log_end() const {
  const auto found = state_.last_index_by_writer.find(state_.writer);
  return {state_.writer, found == state_.last_index_by_writer.end() ? 0 : found->second};
}

std::string Catalog::snapshot() const { return with_format_mark(to_archive(state_)); }

std::optional<Catalog> Catalog::from_snapshot(std::string_view snapshot) {
  const std::optional<std::string_view> body = without_format_mark(snapshot);
  std::optional<State> state =
      body ? from_archive<State>(*body) : old_formats::read_snapshot(snapshot);
  if (!state) return std::nullopt;
  Catalog catalog;
  catalog.state_ = std::move(*state);
  for (const auto& [id, run] : catalog.state_.runs) {
    const unsigned modules = run.settings.shape.modules;
    if (!is_usable(run.settings) || run.id != id || run.missing_by_module.size() != modules ||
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
      if (verdict.pieces.size() > modules) return std::nullopt;
    }
    if (!run.deleted && !run.all_decided()) catalog.open_runs_.insert(id);
  }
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

const Run* Catalog::started_by(std::uint64_t request) const {
  for (const Run& run : state_.runs | std::views::reverse | std::views::values) {
    if (run.request == request) return &run;
  }
  return nullptr;
}

bool Catalog::is_withdrawn(std::uint64_t request) const {
  return std::ranges::count(state_.withdrawn_requests, request) != 0;
}

bool Catalog::is_spent(std::uint64_t request) const {
  return started_by(request) != nullptr || is_withdrawn(request) ||
         std::ranges::count(state_.deleted_requests, request) != 0;
}

const Run* Catalog::triggering_at(WallTime time) const {
  for (const Run& run : state_.runs | std::views::reverse | std::views::values) {
    if (!run.last) return &run;
    if (*run.last >= run.first && run.settings.beat.trigger_of(*run.last) >= time) return &run;
  }
  return nullptr;
}

const Placement* Catalog::placement(RangeKey range) const {
  const Run* run = find(range.run);
  return run == nullptr ? nullptr : run->placement(range.index);
}

bool Catalog::is_closed(TrainKey key) const {
  const Run* run = find(key.run);
  if (run == nullptr) return key.run <= state_.newest_run;
  return !run->contains(key.train) || run->has_verdict(key.train);
}

bool Catalog::may_be_saved(TrainKey key) const {
  return !is_closed(key) || (find(key.run) != nullptr && find(key.run)->is_given_up(key.train));
}

Run* Catalog::live_run(RunId run) {
  const auto found = state_.runs.find(run);
  return found == state_.runs.end() || found->second.deleted ? nullptr : &found->second;
}

Placement* Catalog::find_placement(RangeKey range) {
  return const_cast<Placement*>(placement(range));
}

bool Catalog::execute(const Barrier& /*command*/) { return true; }

bool Catalog::execute(const StartRun& command) {
  const RunSettings& settings = command.settings;
  if (!is_usable(settings) || command.first == TrainId{} || next_run() <= newest_run() ||
      (command.last && *command.last < command.first)) {
    return false;
  }
  // The timing may have changed since the start was proposed.
  if (!settings.beat.anchors.empty() && !follows_timing({.settings = settings})) return false;
  if (is_spent(command.request) ||
      triggering_at(settings.beat.trigger_of(command.first)) != nullptr) {
    return false;
  }
  if (settings.needs_constants() || (settings.dark && settings.dark_run != RunId{})) {
    const Run* dark = live_run(settings.dark_run);
    if (dark == nullptr || !dark->has_constants() || dark->settings.shape != settings.shape) {
      return false;
    }
  }
  if (settings.dark && command.checks_renewal &&
      (settings.dark_run != dark_to_renew(*this, settings.shape) ||
       dark_to_await(*this, settings.shape, true, settings.processing, settings.keep) != nullptr)) {
    return false;
  }
  forget_tunings_beyond(command.horizon);
  open_runs_.insert(add_run(command.request, settings, command.first, command.last).id);
  return true;
}

RunId Catalog::next_run() const {
  return RunId{raw(state_.newest_run) + 1 + state_.run_number_gap};
}

Run& Catalog::add_run(std::uint64_t request, const RunSettings& settings, TrainId first,
                      std::optional<TrainId> last) {
  state_.newest_run = next_run();
  state_.run_number_gap = 0;
  Run& run = state_.runs[state_.newest_run];
  run = {.id = state_.newest_run,
         .request = request,
         .settings = settings,
         .first = first,
         .last = last,
         .undecided = first,
         .newest_decided = first - 1};
  run.unread = first;
  run.uid = run_uid(run.id, run.request, run.first);
  run.tunings = {tuning_at(run.first)};
  std::ranges::copy_if(state_.tunings, std::back_inserter(run.tunings), [&](const Tuning& it) {
    return it.from > run.first && run.contains(run.train_from(it.from));
  });
  run.missing_by_module.resize(settings.shape.modules);
  if (settings.dark) run.constants.resize(settings.shape.modules);
  return run;
}

bool Catalog::execute(const BeginImport& command) {
  const RunSettings& settings = command.settings;
  if (!is_usable(settings) || !settings.dark || !settings.imported || raw(command.now) < 2 ||
      next_run() <= newest_run() || command.constants.size() != settings.shape.modules ||
      is_spent(command.request) || std::ranges::count(command.constants, 0U, &Digest::size) != 0 ||
      (!command.records.empty() && command.records.size() != settings.shape.modules)) {
    return false;
  }
  Run& run = add_run(command.request, settings, command.now, command.now - 1);
  run.constants = command.records;
  // Without records, they count as those of a dark run that is long enough.
  run.constants.resize(settings.shape.modules, {.dark_trains = kLeastDarkTrains});
  for (unsigned module = 0; module < settings.shape.modules; ++module) {
    run.constants[module].digest = command.constants[module];
  }
  return true;
}

bool Catalog::execute(const FinishImport& command) {
  Run* run = live_run(command.run);
  return run != nullptr && run->settings.imported &&
         (!command.renewed || can_be_renewed(*this, run->settings.shape, *command.renewed)) &&
         run->placements.try_emplace(RangeKey::kConstants).second;
}

bool Catalog::execute(const WithdrawStart& command) {
  if (is_spent(command.request)) return false;
  remember(state_.withdrawn_requests, command.request);
  return true;
}

bool Catalog::execute(const StopRun& command) {
  Run* run = live_run(command.run);
  if (run == nullptr) return false;
  TrainId last = std::max({command.last, run->newest_decided, run->newest_saved});
  if (last > run->first) last = last - (last - run->first) % run->step();
  if (run->last && *run->last <= last) return false;
  run->last = last;
  run->end_cause = command.cause;
  close_what_is_decided(*run, last);
  return true;
}

bool Catalog::execute(const DeleteRun& command) {
  Run* run = live_run(command.run);
  if (run == nullptr || !run->all_decided() || command.uid.value_or(run->uid) != run->uid) {
    return false;
  }
  const Run* in_use = dark_in_use(*this, run->settings.shape);
  remember(state_.deleted_requests, run->request);
  state_.deleted_runs[run->id] = run->uid;
  run->deleted = true;
  run->verdicts.clear();
  run->readings.clear();
  run->exports.clear();
  run->placements.erase(run->placements.begin(), run->placements.find(RangeKey::kConstants));
  if (command.uid && run->has_constants()) {
    for (Run& other : state_.runs | std::views::values) {
      if (may_have_parts_of(other, run->id)) other.deleted_sources.push_back(run->id);
    }
  }

  // The constants in use may have taken over by way of this run's. Older logs have no `uid`.
  if (command.uid && in_use != nullptr && in_use != run &&
      dark_in_use(*this, run->settings.shape) != in_use) {
    DarkChoice choice{next_choice(*this)};
    for (const Run& other : state_.runs | std::views::values) {
      if (other.has_constants()) choice.over = other.id;
    }
    state_.runs.at(in_use->id).choice = choice;
  }

  std::set<RunId> needed;
  for (const Run& other : state_.runs | std::views::values) {
    if (!other.deleted) needed.insert({other.id, other.settings.dark_run});
    if (state_.may_lack_runs && other.has_constants()) needed.insert(other.id);
    // Constants that are not made yet never will be, once their frames are gone.
    const Run* measuring = other.all_decided() ? nullptr : find(other.settings.measured_with);
    if (measuring != nullptr && measuring->has_constants()) needed.insert(measuring->id);
  }
  std::erase_if(state_.runs, [&](const auto& entry) { return !needed.contains(entry.first); });
  return true;
}

bool Catalog::execute(const Decide& command) {
  const Verdict& verdict = command.verdict;
  Run* run = live_run(command.run);
  if (run == nullptr || !run->contains(verdict.train) ||
      !is_well_formed(verdict, run->settings.shape.modules)) {
    return false;
  }
  if (run->has_verdict(verdict.train) || !run->is_in_tune(verdict)) return false;
  run->verdicts[verdict.train] = verdict;
  count(*run, verdict);
  run->newest_decided = std::max(run->newest_decided, verdict.train);
  note_reached(verdict.train);
  while (run->has_verdict(run->undecided)) run->undecided = run->undecided + run->step();
  close_what_is_decided(*run, verdict.train);
  return true;
}

bool Catalog::execute(const ReviseVerdict& command) {
  const Verdict& verdict = command.verdict;
  Run* run = live_run(command.run);
  if (run == nullptr || !run->is_given_up(verdict.train) ||
      (command.is_final ? run->verdicts.at(verdict.train).has_more_than(verdict)
                        : !verdict.has_more_than(run->verdicts.at(verdict.train))) ||
      !is_well_formed(verdict, run->settings.shape.modules) || !run->is_in_tune(verdict)) {
    return false;
  }
  overrule(*run, verdict);
  return true;
}

// The train's range must not have been archived. It is sealed anew.
void Catalog::overrule(Run& run, const Verdict& verdict) {
  count(run, std::exchange(run.verdicts.at(verdict.train), verdict), -1);
  count(run, verdict);
  const RangeKey range = run.range_of(verdict.train);
  export_anew(run, range.index);
  if (Placement* placement = find_placement(range)) {
    placement->ledger = digest_of(run.ledger_bytes(range.index));
    if (placement->version != 0) ++placement->version;
    placement->holding = {};
    placement->sealed = false;
  }
  close_what_is_decided(run, verdict.train);
}

// Hands the range of `train`, and then a dark run's constants, over to placement.
void Catalog::close_what_is_decided(Run& run, TrainId train) {
  if (run.contains(train)) {
    const std::uint32_t range = run.range_of(train).index;
    const auto first = run.verdicts.find(run.range_first(range));
    const auto last = run.verdicts.find(run.range_last(range));
    if (!run.placements.contains(range) && first != run.verdicts.end() &&
        last != run.verdicts.end() &&
        static_cast<std::uint64_t>(std::distance(first, last)) ==
            (last->first - first->first) / run.step()) {
      run.placements[range].ledger = digest_of(run.ledger_bytes(range));
    }
  }
  if (run.all_decided()) {
    open_runs_.erase(run.id);
    if (run.tables.size() > 1) run.tables.erase(run.tables.begin(), run.tables.end() - 1);
    // Constants must never change, as they would if a train that was given up or cut off came back.
    if (run.settings.dark && run.tally.lost < run.tally.total() && !run.may_be_longer() &&
        !run.by_reason.contains(Reason::given_up)) {
      run.placements.try_emplace(RangeKey::kConstants);
    }
  }
}

bool Catalog::execute(const Place& command) {
  Placement* placement = find_placement(command.range);
  if (placement == nullptr || command.version != placement->version + 1) return false;
  const unsigned modules = find(command.range.run)->settings.shape.modules;
  if (command.nodes.empty() || !are_sound(command.homes, modules, command.nodes)) return false;
  placement->version = command.version;
  placement->nodes = command.nodes;
  placement->holding = {};
  placement->homes = command.homes;
  placement->takers = command.takers;
  placement->machines = command.machines;
  return true;
}

bool Catalog::execute(const SetTable& command) {
  Run* run = live_run(command.run);
  if (run == nullptr || run->all_decided() || !command.table.fits(run->settings.shape.modules)) {
    return false;
  }
  std::vector<StorageTable>& tables = run->tables;
  if (command.table.revision != (tables.empty() ? 0 : tables.back().revision) + 1) return false;
  std::erase_if(tables, [&](const StorageTable& it) { return it.from >= command.table.from; });
  tables.push_back(command.table);
  const TrainId oldest = run->range_first(run->range_of(run->undecided).index);
  while (tables.size() > kMostTables || (tables.size() > 1 && tables[1].from <= oldest)) {
    tables.erase(tables.begin());
  }
  return true;
}

bool Catalog::execute(const Hold& command) {
  Placement* placement = find_placement(command.range);
  if (placement == nullptr || command.version != placement->version ||
      !(placement->nodes - placement->holding).contains(command.node) ||
      is_contested(*find(command.range.run), command.range.index)) {
    return false;
  }
  placement->holding.insert(command.node);
  if (!placement->settled()) return true;

  // On too few nodes, files are sealed, but the verdicts stay here and no run may use constants.
  Run& run = state_.runs.at(command.range.run);
  const bool redundant = placement->nodes.size() >= fewest_nodes(run.settings);
  if (redundant || !command.range.is_constants()) placement->sealed = true;
  // So do those of a range that may yet change, because trains were given up.
  if (redundant && !command.range.is_constants() && !run.may_change(command.range.index)) {
    const TrainId last = run.range_last(command.range.index);
    auto next = run.verdicts.lower_bound(run.range_first(command.range.index));
    while (next != run.verdicts.end() && next->first <= last) next = run.verdicts.erase(next);
    std::erase_if(run.readings,
                  [&](const auto& entry) { return run.range_of(entry.first) == command.range; });
  }
  return true;
}

bool Catalog::execute(const RecordReadings& command) {
  const Readings& readings = command.readings;
  Run* run = live_run(command.run);
  if (run == nullptr || readings.first < run->unread || readings.last < readings.first ||
      !run->contains(readings.first) || !run->contains(readings.last)) {
    return false;
  }
  const RangeKey range = run->range_of(readings.first);
  if (range != run->range_of(readings.last) || run->is_placed(range.index)) return false;
  run->unread = readings.last + run->step();
  run->readings.emplace(readings.first, readings);
  for (const auto& [device, trains] : readings.silences) run->silent_devices[device] += trains;
  if (Placement* placement = find_placement(range)) {
    placement->ledger = digest_of(run->ledger_bytes(range.index));
  }
  return true;
}

const Tuning& Catalog::tuning_at(TrainId train, TrainId horizon) const {
  const Tuning& newest = newest_tuning();
  return newest.from > horizon ? newest : trainline::v4::tuning_at(state_.tunings, train);
}

// After train IDs have been lowered, only the newest tuning matters, and it holds for every train.
void Catalog::forget_tunings_beyond(TrainId horizon) {
  if (newest_tuning().from <= horizon) return;
  state_.tunings.erase(state_.tunings.begin(), std::prev(state_.tunings.end()));
  state_.tunings.front().from = {};
  state_.named_trains.clear();
}

void Catalog::note_reached(TrainId train) {
  state_.named_trains.erase(state_.named_trains.begin(), state_.named_trains.upper_bound(train));
}

// A change may share its first train with the last one, unless a user chose that train for it.
TrainId Catalog::retunable_from(TrainId horizon) const {
  TrainId first = newest_tuning().from > horizon ? TrainId{} : newest_tuning().from;
  if (first == TrainId{} || state_.named_trains.contains(first)) ++first;
  for (const RunId run : open_runs_) {
    if (find(run)->tally.total() != 0) first = std::max(first, find(run)->newest_decided + 1);
  }
  return first;
}

bool Catalog::execute(const Retune& command) {
  const Tuning& tuning = command.tuning;
  if (tuning.revision != newest_tuning().revision + 1 ||
      tuning.from < retunable_from(command.horizon) || !tuning.flaw().empty() ||
      (!command.now && tuning.from == newest_tuning().from)) {
    return false;
  }
  forget_tunings_beyond(command.horizon);
  // The oldest goes only once the next has taken its place.
  while (state_.tunings.size() >= kMostTunings &&
         state_.tunings[1].from <= command.now.value_or(kNoHorizon)) {
    state_.tunings.erase(state_.tunings.begin());
  }
  if (command.names_train) state_.named_trains.insert(tuning.from);
  state_.tunings.push_back(tuning);
  for (const RunId id : open_runs_) {
    Run& run = state_.runs.at(id);
    if (!run.last || tuning.from <= *run.last) run.tunings.push_back(tuning);
  }
  return true;
}

bool Catalog::execute(const UseConstants& command) {
  Run* run = live_run(command.run);
  if (run == nullptr || command.choice != next_choice(*this) || !why_unusable(*run).empty()) {
    return false;
  }
  run->choice = {command.choice, state_.newest_run};
  return true;
}

bool Catalog::execute(const RecordConstants& command) {
  Run* run = live_run(command.run);
  if (run == nullptr || command.module >= run->constants.size() ||
      run->constants[command.module].digest.size != 0) {
    return false;
  }
  run->constants[command.module] = command.constants;
  return true;
}

}  // namespace trainline::v4
