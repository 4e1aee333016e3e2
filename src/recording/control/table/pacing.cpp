#include "control/table/pacing.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "catalog/layout.h"

namespace trainline {
namespace {

constexpr unsigned kTurns = StorageTable::kTurns;
constexpr double kEasyStrain = StorageSpeeds::kEasyStrain;
constexpr double kWorthTheirHelp = 1.02;  // Times less strain.
constexpr double kWorthASwap = 1.05;
constexpr double kLeastPiecesATrain = 0.4;

double parity_of(const StorageTable& table, unsigned node) {
  return node < table.parity_turns.size() ? 1.0 * table.parity_turns[node] / kTurns : 0;
}

// Slow nodes get this part of their speed.
// If a train does not fit, all are asked for the same small part more, until it does. A sound node
// is limited only in its modules, and by the usual speed, since each move of one begins a file.
Allowances paced(const RunSettings& run, const Allowances& rooms, const StorageSpeeds& speeds,
                 double slow_part) {
  // A hall is built for what a node gets while all work. More it gets only if it has the time.
  const double rows = parity_rows(run, StorageSet::first(run.storage));
  const unsigned losses = tolerance_on(run, StorageSet::first(run.storage)).any;
  const double share = std::max(1.0, (run.shape.modules + rows) / run.storage);
  const double usual_pace =
      std::max(losses != 0 ? rows / losses : std::ceil(share), kEasyStrain * speeds.usual);
  const double sound = std::max(share, std::min(usual_pace, speeds.usual));
  for (unsigned turns = kTurns; turns <= run.shape.modules * kTurns; turns += turns / 16) {
    Allowances nodes = rooms;
    for (auto& [node, allowance] : nodes) {
      allowance.pace = speeds.slow.empty() ? usual_pace * speeds.sizes.parity
                                           : kEasyStrain * speeds.own.at(node);
      double most = std::floor(sound * turns / kTurns) + 1 - 1.0 / kTurns;
      if (speeds.slow.contains(node)) {
        most = speeds.is_no_help(node) ? 0 : slow_part * speeds.own.at(node) * turns / kTurns;
      }
      allowance.most = std::min(allowance.most, most);
    }
    if (can_stand_for(run, takers_in(nodes), takers_in(rooms)) && rows_to_fit(run, nodes, 0)) {
      return nodes;
    }
  }
  return rooms;
}

// Modules differ in size. So a node that cannot keep up may trade a module for a smaller one, or a
// row of parity for a module. Nothing if the busiest node has no need, or no such trade helps.
std::optional<StorageTable> eased(const StorageTable& table, const StorageSpeeds& speeds,
                                  const Incumbents& incumbents) {
  const auto strain = [&](unsigned node) { return speeds.strain(table, node); };
  const unsigned busiest =
      std::ranges::max(std::views::iota(0U, unsigned{StorageSet::kCapacity}), {}, strain);
  if (strain(busiest) <= 1) return std::nullopt;
  const auto may_move = [&](unsigned module, unsigned node) {
    const StorageSet former = incumbents.former[module];
    return incumbents.may_rotate || (!former.contains(node) && 2 * former.size() <= kMostSegments);
  };
  std::optional<StorageTable> best;
  double least = strain(busiest) / kWorthASwap;
  for (unsigned taken = 0; taken < table.modules.size(); ++taken) {
    const unsigned other = table.modules[taken];
    if (other == busiest || !may_move(taken, busiest)) continue;
    const auto consider = [&](const auto& give) {
      StorageTable traded = table;
      traded.modules[taken] = busiest;
      give(traded);
      const double after = std::max(speeds.strain(traded, busiest), speeds.strain(traded, other));
      if (after >= least) return;
      least = after;
      best = std::move(traded);
    };
    for (unsigned given = 0; given < table.modules.size(); ++given) {
      if (table.modules[given] != busiest || !may_move(given, other)) continue;
      consider([&](StorageTable& traded) { traded.modules[given] = other; });
    }
    if (parity_of(table, busiest) < 1) continue;
    consider([&](StorageTable& traded) {
      traded.parity_turns[busiest] -= kTurns;
      traded.parity_turns[other] += kTurns;
    });
  }
  return best;
}

StorageTable table_for(const RunSettings& run, const Allowances& nodes,
                       const Incumbents& incumbents, const StorageSpeeds& speeds) {
  // Within a range, no module moves only to save a row of parity.
  unsigned most_modules = 0;
  for (const StorageSet group : groups_in(run, nodes)) {
    unsigned staying = 0;
    for (const unsigned node : group.members()) {
      const unsigned count = std::ranges::count(incumbents.modules, node);
      if (!incumbents.may_rotate && count <= nodes.at(node).most) staying += count;
    }
    most_modules = std::max(most_modules, staying);
  }
  const unsigned rows = rows_to_fit(run, nodes, most_modules).value();
  StorageTable table = apportion(run, nodes, rows, incumbents, speeds.sizes);
  while (std::optional<StorageTable> better = eased(table, speeds, incumbents)) table = *better;
  return table;
}

}  // namespace

double pieces_of(const StorageTable& table, unsigned node) {
  return static_cast<double>(std::ranges::count(table.modules, node)) + parity_of(table, node);
}

double StorageSpeeds::strain(const StorageTable& table, unsigned node) const {
  double load = parity_of(table, node) * sizes.parity;
  for (unsigned module = 0; module < table.modules.size(); ++module) {
    if (table.modules[module] == node) load += sizes.of(module);
  }
  return load / std::max(own.at(node), 1e-9);
}

double StorageSpeeds::greatest_strain(const StorageTable& table) const {
  double most = 0;
  for (unsigned node = 0; node < own.size(); ++node) most = std::max(most, strain(table, node));
  return most;
}

bool StorageSpeeds::is_no_help(unsigned node) const {
  return slow.contains(node) && kEasyStrain * own.at(node) < kLeastPiecesATrain;
}

std::optional<StorageTable> paced_table(const RunSettings& run, const Allowances& rooms,
                                        const StorageSpeeds& speeds, const Incumbents& incumbents,
                                        bool slow_ones_help) {
  if (!rows_to_fit(run, rooms, 0)) return std::nullopt;
  const auto table_at = [&](double slow_part) {
    return table_for(run, paced(run, rooms, speeds, slow_part), incumbents, speeds);
  };
  StorageTable best = table_at(0);
  if (speeds.slow.empty()) return best;
  // Those that help go on for longer, so that the table does not swing. Nor is a row of parity
  // added in the mere hope that the others can take it.
  const bool adds_parity = best.rows() > rows_to_fit(run, rooms, 0);
  const double bearable = slow_ones_help || adds_parity ? kEasyStrain : 1;
  const double worth = slow_ones_help ? 1 / kWorthTheirHelp : kWorthTheirHelp;
  if (speeds.greatest_strain(best) < bearable) return best;
  StorageTable helping = table_at(kEasyStrain);
  // Their last bit may be a whole module, or save a row of parity.
  if (StorageTable toiling = table_at(1);
      kWorthTheirHelp * speeds.greatest_strain(toiling) < speeds.greatest_strain(helping)) {
    helping = std::move(toiling);
  }
  return worth * speeds.greatest_strain(helping) < speeds.greatest_strain(best) ? helping : best;
}

}  // namespace trainline
