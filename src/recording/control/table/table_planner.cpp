#include "control/table/table_planner.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "catalog/layout.h"
#include "catalog/trigger_time.h"
#include "control/placement/room_forecast.h"
#include "protocol/survey/present_rule.h"

namespace trainline {
namespace {

constexpr unsigned kTurns = StorageTable::kTurns;
constexpr Duration kPlanEvery = 200ms;
constexpr Duration kRotateAhead = 500ms;  // So that every builder knows in time.
constexpr unsigned kTurnsWorthATable = kTurns / 4;
constexpr double kWorthMoreParity = 1.5;  // Times less strain.
constexpr double kWorthPassingOn = 1.5;
constexpr std::size_t kLeftToRelief = 2;  // Nodes.

StorageTable usual_table(const RunSettings& run) {
  return {.modules = lay_out(run, StorageSet::first(run.storage), TrainId{}).modules};
}

std::optional<StorageTable> from(std::optional<StorageTable> table, TrainId train) {
  if (table) table->from = train;
  return table;
}

bool says_the_same_of_nodes(const StorageTable& one, const StorageTable& other) {
  return one.relieved == other.relieved && one.limping == other.limping &&
         one.trial_turns == other.trial_turns;
}

bool is_much_like(const StorageTable& one, StorageTable other) {
  unsigned shifted = 0;
  other.parity_turns.resize(std::max(one.parity_turns.size(), other.parity_turns.size()));
  for (std::size_t node = 0; node < other.parity_turns.size(); ++node) {
    const int turns = node < one.parity_turns.size() ? one.parity_turns[node] : 0;
    shifted += std::abs(turns - other.parity_turns[node]);
  }
  return shifted < 2 * kTurnsWorthATable && one.modules == other.modules &&
         says_the_same_of_nodes(one, other);
}

// By the last trains. Parity is as large as a train's largest piece.
PieceSizes sizes_in(const Run& run) {
  constexpr int kTrains = 64;
  PieceSizes sizes{.modules = std::vector<double>(run.settings.shape.modules, 1)};
  for (const Verdict& verdict :
       run.verdicts | std::views::reverse | std::views::take(kTrains) | std::views::values) {
    if (verdict.outcome != Outcome::complete || verdict.pieces.size() != sizes.modules.size())
      continue;
    sizes.parity += std::ranges::max(verdict.pieces, {}, &Digest::size).size;
    for (unsigned module = 0; module < sizes.modules.size(); ++module) {
      sizes.modules[module] += verdict.pieces[module].size;
    }
  }
  const double mean =
      std::reduce(sizes.modules.begin(), sizes.modules.end()) / run.settings.shape.modules;
  for (double& size : sizes.modules) size /= mean;
  sizes.parity /= mean;
  return sizes;
}

Incumbents incumbents_of(const Run& run, const StorageTable& before, bool may_rotate) {
  Incumbents incumbents{before.modules, may_rotate, std::vector<StorageSet>(before.modules.size())};
  for (const StorageTable& table : run.tables) {
    for (unsigned module = 0; module < table.modules.size(); ++module) {
      incumbents.former[module].insert(table.modules[module]);
    }
  }
  return incumbents;
}

void leave_out_newcomers(const Config& config, const RunSettings& rule, const StorageTable& before,
                         Allowances& rooms) {
  StorageSet all;
  StorageSet in_use = before.relieved;
  for (const unsigned node : rooms | std::views::keys) {
    all.insert(node);
    if (pieces_of(before, node) > 0) in_use.insert(node);
  }
  const StorageSet newcomers = nodes_without_a_disk(config, rule, in_use);
  if (!can_stand_for(rule, all - newcomers, all)) return;
  for (const unsigned node : newcomers.members()) rooms.erase(node);
}

}  // namespace

void TablePlanner::on_command(const Command& command) {
  has_news_ |=
      std::holds_alternative<StartRun>(command) || std::holds_alternative<SetTable>(command);
}

void TablePlanner::on_tick(bool health_has_changed) {
  if (!std::exchange(has_news_, false) && !health_has_changed &&
      host_.now() - planned_ < kPlanEvery) {
    return;
  }
  planned_ = host_.now();
  for (const RunId id : keeper_.catalog().open_runs_of_all_detectors()) {
    const Run& run = *keeper_.catalog().find(id);
    std::uint32_t revision = run.tables.empty() ? 0 : run.tables.back().revision;
    std::vector<Command> commands;
    for (StorageTable& table : next_tables(run)) {
      table.revision = ++revision;
      commands.emplace_back(SetTable{id, std::move(table)});
    }
    if (!commands.empty()) keeper_.propose(std::move(commands));
  }
}

TrainId TablePlanner::present_train(const Run& run) const {
  return std::max(run.undecided, newest_train(run, view_.hall_time()));
}

std::vector<StorageTable> TablePlanner::next_tables(const Run& run) {
  const auto list = [](const std::optional<StorageTable>& table) {
    return table ? std::vector{*table} : std::vector<StorageTable>{};
  };
  if (run.tables.empty()) {
    return list(from(plan(run, usual_table(run.settings), run.tally.total() == 0), run.first));
  }
  const StorageTable& newest = run.tables.back();
  const std::optional<StorageTable> wanted = plan(run, newest, false);
  if (wanted && !run.all_decided()) {
    std::optional<Turns> turns = turns_instead_of(*wanted, run, health_.patients());
    // A stint that is still to come may seem to need no successor. But without turns it would be
    // taken back, and then be planned again, without end.
    const StorageTable& present = *run.table_at(present_train(run));
    if (!turns && &present != &newest) {
      if (const std::optional<StorageTable> instead = plan(run, present, false)) {
        turns = turns_instead_of(*instead, run, health_.patients());
      }
    }
    if (turns) return next_stints(run, *turns, *wanted);
  }
  return list(next_table(run, wanted));
}

// A hall is built for what a node gets while all work. So a node is taken to manage that, until a
// queue shows otherwise. The speeds that nodes measure as a run begins are far too low.
std::optional<Turns> TablePlanner::turns_instead_of(const StorageTable& whole, const Run& run,
                                                    const StorageHealth::Patients& patients) const {
  const RunSettings rule = keeper_.catalog().rule_for(run.settings);
  const double rows = parity_rows(rule, StorageSet::first(rule.storage));
  const double modules = rule.shape.modules;
  const double share = std::max(std::ceil(modules / rule.storage),
                                (modules + rows * sizes_in(run).parity) / rule.storage);
  // A node shows no more speed than it is asked for. So one that has taken a second module seems
  // faster than the others, and would keep it for that reason.
  double managed = share;
  const StorageSpeeds shown = speeds_in(run, patients, &SpeedEstimate::cautious, share);
  const StorageSet sound = view_.working_storage() - shown.slow;
  for (const unsigned node :
       sound.size() < rule.storage ? sound.members() : std::vector<unsigned>{}) {
    managed = std::max(managed, std::min(shown.own.at(node), 2 * share));
  }
  StorageSpeeds speeds = speeds_in(run, patients, &SpeedEstimate::hopeful, managed);
  // One or two that cannot are left to be relieved, which also names them.
  std::vector<unsigned> short_of_it = sound.members();
  std::erase_if(short_of_it, [&](unsigned node) { return speeds.own.at(node) >= share; });
  if (short_of_it.size() <= kLeftToRelief) {
    for (const unsigned node : short_of_it) speeds.own.at(node) = share;
  }
  const bool are_many_slow =
      short_of_it.size() + (speeds.slow & view_.working_storage()).size() > kLeftToRelief;
  return Turns::instead_of(whole, rule, rooms_after(run, run.tables.back(), false), speeds,
                           are_many_slow);
}

std::vector<StorageTable> TablePlanner::next_stints(const Run& run, const Turns& turns,
                                                    StorageTable wanted) const {
  const auto trains_in = [&](Duration time) {
    return (time / run.settings.beat.period + 1) * run.step();
  };
  // A node that rests for one stint needs that time for its backlog.
  std::erase_if(wanted.trial_turns,
                [&](const auto& trial) { return turns.takers().contains(trial.first); });
  const StorageTable& newest = run.tables.back();
  const TrainId unsent = present_train(run) + trains_in(kPlanEvery);
  // Trains that wait for a node which has just been relieved, or has gone, must hear of it too.
  const bool is_news =
      !says_the_same_of_nodes(newest, wanted) || !(nodes_of(newest) - turns.takers()).empty();
  const TrainId first =
      is_news ? run.undecided : Turns::next_stint(run, std::max(unsent - 1, newest.from));

  std::vector<StorageTable> tables;
  for (StorageTable& stint : turns.plan(run, {first, unsent, unsent + trains_in(kRotateAhead)})) {
    wanted.from = stint.from;
    wanted.modules = std::move(stint.modules);
    wanted.parity_turns = std::move(stint.parity_turns);
    if (tables.empty() ? is_news || !is_much_like(newest, wanted)
                       : !is_much_like(tables.back(), wanted)) {
      tables.push_back(wanted);
    }
  }
  return tables;
}

std::optional<StorageTable> TablePlanner::next_table(const Run& run,
                                                     const std::optional<StorageTable>& wanted) {
  const Beat& beat = run.settings.beat;
  const TrainId now = present_train(run);
  const StorageTable& newest = run.tables.back();
  if (wanted && !is_much_like(newest, *wanted)) {
    // Trains that wait for a node which has just been relieved must hear of it too.
    const StorageTable& present = *run.table_at(now);
    const bool relieves = !(wanted->relieved - present.relieved).empty();
    return from(&present == &newest ? wanted : plan(run, present, false),
                relieves ? run.undecided : std::max(run.undecided, present.from));
  }

  const std::uint64_t ahead = (kRotateAhead / beat.period + 1) * run.step();
  const TrainId boundary = run.range_first(run.range_of(now + ahead).index + 1);
  if (newest.from > now || !run.contains(boundary) || boundary > now + 2 * ahead + run.step() ||
      host_.now() - rotated_ < kRotateAhead) {
    return std::nullopt;
  }
  const std::optional<StorageTable> rotated = plan(run, newest, true);
  if (!rotated || is_much_like(newest, *rotated)) return std::nullopt;
  rotated_ = host_.now();
  return from(rotated, boundary);
}

bool TablePlanner::helps_to_relieve(const StorageHealth::Patients& late, double gain) const {
  StorageHealth::Patients patients = health_.patients();
  patients.insert(late.begin(), late.end());
  return std::ranges::any_of(keeper_.catalog().open_runs_of_all_detectors(), [&](RunId id) {
    const Run& run = *keeper_.catalog().find(id);
    if (run.tables.empty()) return false;
    const Allowances rooms = rooms_in(run);
    const Incumbents incumbents = incumbents_of(run, run.tables.back(), false);
    const StorageSpeeds speeds = speeds_in(run, patients, &SpeedEstimate::cautious);
    StorageSpeeds unrelieved = speeds;
    for (const unsigned node : late | std::views::keys) unrelieved.slow.erase(node);
    const RunSettings rule = keeper_.catalog().rule_for(run.settings);
    const auto before = paced_table(rule, rooms, unrelieved, incumbents, false);
    const auto after = paced_table(rule, rooms, speeds, incumbents, false);
    // The table itself is planned with hopeful speeds, and so may get another row of parity. That
    // burdens every node, though this queue may be only an earlier patient's backlog.
    const auto planned = paced_table(rule, rooms, speeds_in(run, patients, &SpeedEstimate::hopeful),
                                     incumbents, false);
    if (!before || !after || !planned) return false;
    const bool follows_another = patients.size() > late.size();
    const bool adds_parity = follows_another && planned->rows() > before->rows();
    const std::optional<Turns> turns = turns_instead_of(*planned, run, patients);
    const double eased = turns ? turns->strain() : speeds.greatest_strain(*after);
    // Below a strain of 1 it works such a backlog off, while a relief would pass it on.
    const double least =
        std::max({gain * eased, follows_another ? std::min(1.0, kWorthPassingOn * eased) : 0,
                  adds_parity ? kWorthMoreParity * speeds.greatest_strain(*planned) : 0});
    return std::ranges::all_of(late | std::views::keys,
                               [&](unsigned node) { return speeds.strain(*before, node) > least; });
  });
}

StorageSet TablePlanner::given_spare_pieces() const {
  StorageSet nodes;
  for (const RunId id : keeper_.catalog().open_runs_of_all_detectors()) {
    const Run& run = *keeper_.catalog().find(id);
    if (run.tables.empty() || run.all_decided()) continue;
    for (const unsigned node : run.tables.back().trial_turns | std::views::keys) nodes.insert(node);
  }
  return nodes;
}

StorageSpeeds TablePlanner::speeds_in(const Run& run, const StorageHealth::Patients& patients,
                                      double (SpeedEstimate::*figure)(double) const,
                                      double least_usual) const {
  const double pieces_per_byte_per_s = to_seconds(run.settings.beat.period) /
                                       expected_piece_size(keeper_.catalog(), run.settings, &run);
  const double usual = std::max(health_.usual_speed(), least_usual / pieces_per_byte_per_s);
  StorageSpeeds speeds{.usual = pieces_per_byte_per_s * usual, .sizes = sizes_in(run)};
  for (unsigned node = 0; node < config_.hall.storage; ++node) {
    speeds.own[node] = pieces_per_byte_per_s * (health_.speed_of(node).*figure)(usual);
  }
  for (const auto& [node, patient] : patients) {
    speeds.slow.insert(node);
    speeds.own[node] = pieces_per_byte_per_s * patient.bytes_per_s;
  }
  return speeds;
}

Allowances TablePlanner::rooms_in(const Run& run) const {
  const double piece_bytes = expected_piece_footprint(keeper_.catalog(), run.settings, &run);
  const double lead = trains_until_heeded(view_, run.settings);
  Allowances rooms;
  for (const auto& [node, bytes] : rooms_of(config_, view_, view_.working_storage())) {
    const double pieces = bytes / piece_bytes;
    if (pieces >= 1) rooms[node] = {.weight = pieces, .most = pieces / lead};
  }
  return rooms;
}

Allowances TablePlanner::rooms_after(const Run& run, const StorageTable& before,
                                     bool may_rotate) const {
  Allowances rooms = rooms_in(run);
  if (!may_rotate && view_.draining_storage().empty()) {
    leave_out_newcomers(config_, keeper_.catalog().rule_for(run.settings), before, rooms);
  }
  return rooms;
}

std::optional<StorageTable> TablePlanner::plan(const Run& run, const StorageTable& before,
                                               bool may_rotate) const {
  const RunSettings settings = keeper_.catalog().rule_for(run.settings);
  const Allowances rooms = rooms_after(run, before, may_rotate);
  const StorageHealth::Patients patients = health_.patients();
  const bool slow_ones_help = std::ranges::any_of(
      before.relieved.members(), [&](unsigned node) { return pieces_of(before, node) > 0; });
  std::optional<StorageTable> table =
      paced_table(settings, rooms, speeds_in(run, patients, &SpeedEstimate::hopeful),
                  incumbents_of(run, before, may_rotate), slow_ones_help);
  if (!table) return std::nullopt;

  const unsigned pieces = settings.shape.modules + rows_to_fit(settings, rooms, 0).value();
  const unsigned share = std::max<unsigned>(kTurns, pieces * kTurns / rooms.size());
  for (const auto& [node, patient] : patients) {
    table->relieved.insert(node);
    if (patient.limp) table->limping[node] = *patient.limp;
    if (patient.on_trial && rooms.contains(node) && pieces_of(*table, node) == 0) {
      table->trial_turns[node] = share;
    }
  }
  return table;
}

}  // namespace trainline
