// The checks on a log that has gone back, and on the catalog that is made of it.

#include <algorithm>

#include "sim/checker.h"
#include "sim/show.h"

namespace trainline::sim {

void Checker::on_roll_back(const std::deque<std::string>& entries) {
  unconfirmed_.emplace();
  for (const std::string& entry : entries) unconfirmed_->apply(entry);
}

// Until it is confirmed, nodes are held to the catalog as it was before the log went back.
void Checker::on_unconfirmed_commit(std::string_view entry) {
  bool confirmed = false;
  unconfirmed_->apply(entry, [&](const Command& command) {
    if (std::holds_alternative<Barrier>(command)) return;
    world_.note("LOG (unconfirmed) {}", show(command));
    if (replaces_the_catalog(command)) {
      known_changes = std::max(known_changes, known_to_starting_nodes);
    }
    confirmed |= std::holds_alternative<BeginEpoch>(command);
    if (confirmed || std::holds_alternative<CallEpoch>(command) ||
        std::holds_alternative<RestorePart>(command)) {
      return;
    }
    // A node that has not noticed yet may write to a log that lacks nothing.
    if (!unconfirmed_->covers(catalog_)) {
      return world_.fail("a catalog that had gone back was changed: {}", show(command));
    }
    catalog_ = *unconfirmed_;
    on_command(command);
  });
  if (!confirmed) return;
  if (unconfirmed_->changes() < known_changes) {
    world_.fail("the catalog is served with {} changes, though a node knew of {}",
                unconfirmed_->changes(), known_changes);
  }
  if (catalog_.newest_run() != RunId{} && unconfirmed_->hall() != catalog_.hall()) {
    world_.fail("the hall has lost its identity");
  }
  catalog_ = *std::exchange(unconfirmed_, std::nullopt);
  on_epoch();
  follow_restored_catalog();
}

void Checker::on_epoch() {
  check_nothing_is_forgotten();
  for (unsigned node = 0; node < disks_.size(); ++node) {
    if (catalog_.written_off_in(node) == catalog_.epoch()) on_given_up();
  }
}

void Checker::on_given_up() {
  has_given_up_ = true;
  for (const RunId id : catalog_.open_runs_and_tracks()) {
    if (const Run& run = *catalog_.find(id); run.gives_up) saved.on_given_up(run.uid);
  }
}

void Checker::on_confirmed(Stamp change) {
  confirmed_.on_told(change);
  check_nothing_is_forgotten();
}

void Checker::check_nothing_is_forgotten() {
  if (may_forget) confirmed_ = {};
  const std::string missing = confirmed_.missing_from(catalog_);
  if (!missing.empty()) world_.fail("a catalog is served without what was confirmed: {}", missing);
}

void Checker::remember_ledger(RangeKey range) {
  const Run& run = *catalog_.find(range.run);
  if (range.is_constants() || !run.is_placed(range.index) || run.archived(range.index)) return;
  ledgers_[run.placement(range.index)->ledger] = run.ledger_block(range.index);
}

std::optional<Verdict> Checker::verdict_in_catalog(const Run& run, TrainId train) const {
  if (!run.has_verdict(train)) return std::nullopt;
  const Verdict* verdict = run.verdict_of(train);
  if (verdict == nullptr) {
    verdict = run.verdict_of(train, ledgers_.at(run.placement(run.range_of(train).index)->ledger));
  }
  return key_of(run.id, *verdict).train == train ? std::optional(*verdict) : std::nullopt;
}

// What no node in reach knew is forgotten, and such trains are decided again. From here on
// it is an error to decide any other train again, or to use any other run number again. Forgetting
// excuses no removal: SavedTrains does not follow the catalog.
void Checker::follow_restored_catalog() {
  for (const auto& [id, run] : catalog_.runs()) {
    for (const auto& [range, placement] : run.placements) remember_ledger({id, range});
    if (!run.all_decided()) starts_[id] = world_.now();  // The log may only now tell of it.
  }
  std::set<TrainKey> keys;
  for (const auto& [key, train] : trains_) keys.insert(key);
  for (const auto& [key, train] : forgotten_) keys.insert(key);
  for (const TrainKey key : keys) {
    const Run* run = catalog_.find(key.run);
    if (run != nullptr ? run->deleted : catalog_.deleted_runs().contains(key.run)) continue;
    if (auto old = trains_.extract(key)) forgotten_.emplace(key, std::move(old.mapped()));
    const auto verdict = run == nullptr ? std::nullopt : verdict_in_catalog(*run, key.train);
    if (!verdict) continue;
    const auto [begin, end] = forgotten_.equal_range(key);
    const auto given = std::find_if(
        begin, end, [&](const auto& it) { return is_same(it.second.verdict, *verdict); });
    if (given == end) return world_.fail("{} has a verdict that no log gave it", show(key));
    trains_.emplace(key, std::move(forgotten_.extract(given).mapped()));
  }
  finished_.clear();
  for (const auto& [id, run] : catalog_.runs()) {
    if (run.finished()) finished_.insert(id);
  }
  newest_run_ = catalog_.newest_run();
  std::erase_if(requests_, [this](const auto& entry) {
    return entry.second != RunId{} && catalog_.started_by(entry.first) == nullptr &&
           !catalog_.deleted_runs().contains(entry.second);
  });
}

}  // namespace trainline::sim
