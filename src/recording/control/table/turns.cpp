#include "control/table/turns.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <tuple>

#include "catalog/homes.h"
#include "catalog/layout.h"

namespace trainline {
namespace {

constexpr double kBearableStrain = 0.9;
constexpr double kWorthTheFiles = 1.08;  // Times less strain.
// A link's measured speed is that of its bursts. So a node that takes another's module beside its
// own takes turns from far less strain on, if that evens the shares out by much.
constexpr double kStrainOfAGuest = 0.5;
constexpr double kFarMoreEven = 1.4;
constexpr double kEvenEnough = 1.15;       // Times the even strain.
constexpr double kWorthMoreParity = 1.05;  // Likewise.
constexpr unsigned kMostStints = 24;       // In a range. The catalog keeps only so many tables.
constexpr Duration kShortestStint = 200ms;
// A module's other files are kept for faults and for long backlogs.
constexpr unsigned kMostFilesByChoice = kMostSegments - 2;
// A backlog that is not worth a file: this part of the time that a whole train takes on a link.
constexpr double kSlightBacklog = 0.1;
// The speeds are today's, so they say nothing of stints from longer ago than so many such times.
constexpr double kRemembered = 2;
// How much a node's past share counts beside its backlog, in choosing who is next.
constexpr double kWeightOfThePast = 0.25;

std::uint64_t stints_in_range(const RunSettings& run) {
  const std::uint64_t shortest =
      std::max<std::uint64_t>(kWorthAFile, kShortestStint / run.beat.period / run.cell_trains());
  return std::clamp<std::uint64_t>(run.cells_per_file() / shortest, 1, kMostStints);
}

// The least strain with which the nodes take a train between them, each by its speed.
double even_strain(const RunSettings& rule, const Allowances& nodes, const StorageSpeeds& speeds,
                   unsigned rows) {
  const double pieces = rule.shape.modules + rows;
  const double size = (rule.shape.modules + rows * speeds.sizes.parity) / pieces;
  const double places = places_with(rule, nodes, rows);
  const std::vector<StorageSet> groups = groups_in(rule, nodes);
  const auto fits = [&](double strain) {
    double taken = 0;
    for (const StorageSet group : groups) {
      double its = 0;
      for (const unsigned node : group.members()) {
        its += std::min(nodes.at(node).most, strain * speeds.own.at(node) / size);
      }
      taken += std::min(its, places);
    }
    return taken >= pieces;
  };
  double too_little = 0;
  double enough = 64;
  while (enough - too_little > 1e-3) {
    const double middle = std::midpoint(too_little, enough);
    (fits(middle) ? enough : too_little) = middle;
  }
  return enough;
}

}  // namespace

// Follows the nodes' backlogs through a run's stints. They are counted in trains' periods.
class Turns::Rota {
 public:
  Rota(const Turns& turns, const Run& run, TrainId first)
      : turns_(turns),
        speeds_(turns.speeds_),
        run_(run),
        places_(places_with(turns.rule_, turns.nodes_, turns.rows_)),
        level_(std::max(turns.strain_, turns.bearable_)),
        slight_(kSlightBacklog * whole_train()),
        first_(first),
        visited_(run.settings.shape.modules) {
    for (const StorageSet group : groups_in(turns.rule_, turns.nodes_)) {
      for (const unsigned node : group.members()) group_[node] = group;
    }
  }

  // The table has held, or will hold, for the trains before `end`.
  void follow(const StorageTable& table, TrainId end) {
    if (end <= table.from) return;
    const double remembered = kRemembered * std::max<double>(whole_train(), kWorthAFile);
    const double trains = std::clamp(count(first_, end) + remembered, 0.0, count(table.from, end));
    for (const unsigned node : turns_.nodes_ | std::views::keys) {
      const double strain = speeds_.strain(table, node);
      backlog_[node] = std::max(0.0, backlog_[node] + trains * (strain - level_));
      lead_[node] += trains * (strain - turns_.strain_);
    }
    enter_range_of(end - run_.step());
    for (unsigned module = 0; module < visited_.size(); ++module) {
      visited_[module].insert(table.modules[module]);
    }
    last_ = table.modules;
  }

  // The modules stay where they are, but for those that must move, and those that `givers` should.
  StorageTable stint(NodeList modules, TrainId first, TrainId end, StorageSet givers) {
    enter_range_of(first);
    trains_ = std::max<double>(count(first, end), kWorthAFile);
    table_ = {.from = first, .modules = std::move(modules)};
    for (const unsigned module : by_files()) {
      if (!has_place(table_.modules[module], 0)) rehouse(module);
    }
    while (!givers.empty()) {
      const unsigned busiest =
          std::ranges::max(givers.members(), {}, [this](unsigned it) { return backlog_after(it); });
      if (backlog_after(busiest) <= slight_) break;
      if (!hand_on(busiest)) givers.erase(busiest);
    }
    add_parity();
    return table_;
  }

 private:
  // The time that a whole train takes on a link.
  [[nodiscard]] double whole_train() const { return run_.settings.shape.modules / speeds_.usual; }

  [[nodiscard]] double count(TrainId first, TrainId end) const {
    return static_cast<double>(run_.trains_before(end)) -
           static_cast<double>(run_.trains_before(first));
  }

  void enter_range_of(TrainId train) {
    const std::uint32_t range = run_.range_of(train).index;
    if (std::exchange(range_, range) != range) std::ranges::fill(visited_, StorageSet{});
  }

  // Those first that have had the fewest.
  [[nodiscard]] std::vector<unsigned> by_files() const {
    std::vector<unsigned> modules(visited_.size());
    std::iota(modules.begin(), modules.end(), 0U);
    std::ranges::stable_sort(modules, {}, [this](unsigned it) { return visited_[it].size(); });
    return modules;
  }

  [[nodiscard]] bool has_place(unsigned node, unsigned more) const {
    const auto found = turns_.nodes_.find(node);
    const auto in_group = [&](unsigned it) { return group_[node].contains(it); };
    return found != turns_.nodes_.end() &&
           static_cast<double>(std::ranges::count(table_.modules, node) + more) <=
               found->second.most &&
           std::ranges::count_if(table_.modules, in_group) + more <= places_;
  }

  // At the end of the stint, if the node also gets a piece of this size in each train.
  [[nodiscard]] double backlog_after(unsigned node, double size = 0) const {
    const double strain = speeds_.strain(table_, node) + size / speeds_.own.at(node);
    return backlog_[node] + trains_ * (strain - level_);
  }

  [[nodiscard]] double rank(unsigned node, unsigned module) const {
    return backlog_after(node, speeds_.sizes.of(module)) + kWeightOfThePast * lead_[node];
  }

  // A node has one file of a module in a range, so the module cannot return to it.
  [[nodiscard]] bool can_be_sealed_on(unsigned node, unsigned module) const {
    const StorageSet visited = visited_[module];
    return visited.contains(node) ? last_[module] == node : visited.size() < kMostSegments;
  }

  [[nodiscard]] std::vector<unsigned> with_a_place_for(unsigned module) {
    const std::uint8_t from = std::exchange(table_.modules[module], StorageSet::kCapacity);
    std::vector<unsigned> nodes = turns_.takers().members();
    std::erase_if(nodes, [&](unsigned node) { return node == from || !has_place(node, 1); });
    table_.modules[module] = from;
    return nodes;
  }

  // If no node has a place as yet, apportion() finds one once the others have moved.
  void rehouse(unsigned module) {
    const std::vector<unsigned> nodes = with_a_place_for(module);
    if (nodes.empty()) return;
    table_.modules[module] = std::ranges::min(nodes, {}, [&](unsigned node) {
      return std::pair(!can_be_sealed_on(node, module), rank(node, module));
    });
  }

  // False if no other node would be better off with one of its modules.
  bool hand_on(unsigned giver) {
    const double backlog = backlog_after(giver);
    const unsigned most_files = backlog > 2 * slight_ ? kMostSegments : kMostFilesByChoice;
    for (const unsigned module : by_files()) {
      if (table_.modules[module] != giver) continue;
      std::vector<unsigned> nodes = with_a_place_for(module);
      std::erase_if(nodes, [&](unsigned node) {
        const bool is_new = !visited_[module].contains(node);
        return !can_be_sealed_on(node, module) ||
               (is_new && visited_[module].size() >= most_files) ||
               backlog_after(node, speeds_.sizes.of(module)) + slight_ / 2 >= backlog;
      });
      if (nodes.empty()) continue;
      table_.modules[module] =
          std::ranges::min(nodes, {}, [&](unsigned node) { return rank(node, module); });
      return true;
    }
    return false;
  }

  // It goes to the nodes that have time left beside their backlog.
  void add_parity() {
    Allowances nodes = turns_.nodes_;
    for (auto& [node, allowance] : nodes) {
      const double time_left = turns_.strain_ - backlog_[node] / trains_;
      allowance.pace = speeds_.own.at(node) * std::max(time_left, 0.01);
    }
    const TrainId first = table_.from;
    table_ = apportion(turns_.rule_, nodes, turns_.rows_, {table_.modules, false, visited_},
                       speeds_.sizes);
    table_.from = first;
  }

  const Turns& turns_;
  const StorageSpeeds& speeds_;
  const Run& run_;
  unsigned places_;
  double level_;   // More strain than this makes a backlog.
  double slight_;  // See kSlightBacklog.
  TrainId first_;  // Of the stints that are being planned.
  std::array<StorageSet, StorageSet::kCapacity> group_{};
  std::array<double, StorageSet::kCapacity> backlog_{};
  std::array<double, StorageSet::kCapacity> lead_{};  // What a node has had beyond its share.
  std::uint32_t range_ = 0;
  std::vector<StorageSet> visited_;  // By module, within that range.
  NodeList last_;                    // Where the modules were in the stint before.
  StorageTable table_;               // Of the stint that is being planned.
  double trains_ = 0;                // Likewise.
};

std::optional<Turns> Turns::among(const RunSettings& rule, const Allowances& nodes,
                                  const StorageSpeeds& speeds) {
  std::optional<Turns> best;
  // More parity allows more pieces on one node, and so lets fast nodes help slow ones.
  for (unsigned places = 0;; ++places) {
    const std::optional<unsigned> rows = rows_to_fit(rule, nodes, places);
    if (!rows) return best;
    const double strain = even_strain(rule, nodes, speeds, *rows);
    if (best && best->strain_ < std::max(kWorthMoreParity * strain, kBearableStrain)) return best;
    best = Turns(rule, speeds);
    best->nodes_ = nodes;
    best->rows_ = *rows;
    best->strain_ = strain;
    places = places_with(rule, nodes, *rows);
  }
}

std::optional<Turns> Turns::instead_of(const StorageTable& whole, const RunSettings& rule,
                                       const Allowances& rooms, const StorageSpeeds& speeds,
                                       bool are_many_slow) {
  const double strain = speeds.greatest_strain(whole);
  // Among many slow nodes, some are sure to be slower than they seem.
  const double bearable = are_many_slow ? kBearableStrain : 1;
  const bool has_guests = !speeds.slow.empty() || rooms.size() < rule.storage;
  if (strain <= (has_guests ? kStrainOfAGuest : bearable) || stints_in_range(rule) < 2)
    return std::nullopt;
  const auto among_all_but = [&](const auto& rests) -> std::optional<Turns> {
    Allowances nodes = rooms;
    std::erase_if(nodes, [&](const auto& it) { return it.second.most <= 0 || rests(it.first); });
    if (!can_stand_for(rule, takers_in(nodes), takers_in(rooms))) return std::nullopt;
    return among(rule, nodes, speeds);
  };
  std::optional<Turns> turns =
      among_all_but([&](unsigned node) { return speeds.slow.contains(node); });
  if (!turns || turns->strain_ > StorageSpeeds::kEasyStrain) {
    std::optional<Turns> helped =
        among_all_but([&](unsigned node) { return speeds.is_no_help(node); });
    if (helped && (!turns || helped->strain_ < turns->strain_)) turns = std::move(helped);
  }
  const double least_gain = strain > bearable ? kWorthTheFiles : kFarMoreEven;
  if (!turns || least_gain * turns->strain_ >= strain) return std::nullopt;
  turns->bearable_ = std::min(kBearableStrain, has_guests ? kEvenEnough * turns->strain_ : 1);
  return turns;
}

TrainId Turns::next_stint(const Run& run, TrainId after) {
  const std::uint64_t stints = stints_in_range(run.settings);
  const std::uint64_t cells = run.settings.cells_per_file();
  const std::uint64_t cell = run.settings.cell_trains();
  const std::uint64_t next = (run.trains_before(after + 1) + cell - 1) / cell;
  const std::uint64_t stint = (next % cells * stints + cells - 1) / cells;
  return run.train_number((next - next % cells + stint * cells / stints) * cell);
}

std::vector<StorageTable> Turns::plan(const Run& run, Trains trains) const {
  Rota rota(*this, run, trains.first);
  const auto end_of_table_at = [&](TrainId train, TrainId latest) {
    const auto next = std::ranges::upper_bound(run.tables, train, {}, &StorageTable::from);
    return next == run.tables.end() ? latest : std::min(latest, run.train_from(next->from));
  };
  for (const StorageTable& table : run.tables) {
    rota.follow(table, end_of_table_at(table.from, trains.first));
  }
  std::vector<StorageTable> tables;
  for (TrainId first = trains.first; first <= trains.last && run.contains(first);) {
    const bool is_sent = first < trains.unsent;
    const TrainId stint_end = next_stint(run, first);
    const TrainId end = is_sent ? end_of_table_at(first, stint_end) : stint_end;
    const StorageTable& before = is_sent || tables.empty() ? *run.table_at(first) : tables.back();
    tables.push_back(
        rota.stint(before.modules, first, end, is_sent ? takers() & speeds_.slow : takers()));
    rota.follow(tables.back(), end);
    first = end;
  }
  return tables;
}

}  // namespace trainline
