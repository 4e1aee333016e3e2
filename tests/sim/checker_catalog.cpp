// The checks on a log that has gone back, and on the catalog that is made of it.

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
    if (std::holds_alternative<Restore>(command)) {
      known_changes = std::max(known_changes, known_to_starting_nodes);
    }
    confirmed |= std::holds_alternative<Confirm>(command);
    if (confirmed || std::holds_alternative<Restore>(command) ||
        std::holds_alternative<SkipRunNumbers>(command)) {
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
  follow_restored_catalog();
}

// What no node in reach knew is forgotten, and comes back if a late node still has it. From here on
// it is an error to decide any other train again, or to use any other run number again.
void Checker::follow_restored_catalog() {
  const auto is_decided = [this](TrainKey key) {
    const Run* run = catalog_.find(key.run);
    return run != nullptr ? run->has_verdict(key.train) : catalog_.deleted_runs().contains(key.run);
  };
  for (auto train = trains_.begin(); train != trains_.end();) {
    const auto here = train++;
    if (is_decided(here->first)) continue;
    forgotten_.insert_or_assign(here->first, std::move(here->second));
    trains_.erase(here);
  }
  for (const auto& [key, train] : forgotten_) {
    if (is_decided(key)) trains_.try_emplace(key, train);
  }
  for (const auto& [key, train] : trains_) {
    const Run* run = catalog_.find(key.run);
    if (run != nullptr && run->verdicts.contains(key.train) &&
        run->verdicts.at(key.train) != train.verdict) {
      world_.fail("{} has another verdict since the catalog was restored", show(key));
    }
  }
  newest_run_ = catalog_.newest_run();
  std::erase_if(requests_, [this](const auto& entry) {
    return entry.second != RunId{} && catalog_.started_by(entry.first) == nullptr &&
           !catalog_.deleted_runs().contains(entry.second);
  });
}

}  // namespace trainline::sim
