// The checks on where pieces lie.
//
// A piece that a fault destroyed still counts as held by its node, which cannot know at once. That
// is as strict as can be while all such pieces are on one node: that node is then the one that may
// be lost. Scenarios therefore wait for rest, which counts only intact pieces, between such faults.

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "catalog/damage.h"
#include "catalog/layout.h"
#include "config/survival.h"
#include "sim/checker.h"
#include "sim/domains.h"
#include "sim/show.h"

namespace trainline::sim {

Tolerance Checker::floor_of(const Run& run) const {
  if (!run.settings.redundancy) return {};
  return was_rearranged(run) ? Tolerance{1, Domain::node} : run.settings.protection.floor;
}

Tolerance Checker::due_at_verdict(const Run& run, const Verdict& verdict) const {
  constexpr Tolerance kMachine{1, Domain::machine};
  const Tolerance floor = floor_of(run);
  if (!run.settings.protection.aim.covers(kMachine) || !kMachine.covers(floor) ||
      was_rearranged(run)) {
    return floor;
  }
  // Parity that has found no room for so long is done without, rather than lose the train.
  const bool has_waited =
      world_.wall() - run.settings.beat.trigger_of(verdict.train) > config_.recovery.patience;
  const auto is_small = [](const Disk& disk) { return disk.capacity.has_value(); };
  if (has_waited && std::ranges::any_of(disks_, is_small)) return floor;
  const auto has_it_all = [&](StorageSet machine) {
    return (verdict.layout.nodes() - machine).empty();
  };
  return std::ranges::any_of(domains_in(config_, Domain::machine), has_it_all) ? floor : kMachine;
}

bool Checker::was_rearranged(const Run& run) const {
  const Protection& protection = run.settings.protection;
  const bool has_moved =
      std::ranges::any_of(disks_, &Disk::exchanged) ||
      (protection.floor.of != Domain::node && protection.machines != storage_machines(config_));
  const bool has_shrunk = std::ranges::any_of(
      StorageSet::first(disks_.size()).members(),
      [this](unsigned node) { return catalog_.written_off_in(node) != Epoch{}; });
  return has_moved || has_shrunk;
}

StorageSet Checker::holders(const PieceKey& key, Count count) const {
  StorageSet nodes;
  for (unsigned node = 0; node < disks_.size(); ++node) {
    if ((!disks_[node].image().is_strangers && disks_[node].intact(key) != nullptr) ||
        (count == Count::also_destroyed && disks_[node].destroyed.contains(key))) {
      nodes.insert(node);
    }
  }
  return nodes;
}

const Piece* Checker::any_copy(const PieceKey& key, Digest digest) const {
  for (const Disk& disk : disks_) {
    const Piece* piece = disk.image().is_strangers ? nullptr : disk.intact(key);
    if (const auto lost = disk.destroyed.find(key); !piece && lost != disk.destroyed.end()) {
      piece = &lost->second;
    }
    if (piece != nullptr && piece->info.digest == digest) return piece;
  }
  return nullptr;
}

std::string Checker::exposure(const Run& run, const Train& train, StorageSet up, Count count,
                              Tolerance due) const {
  const Verdict& verdict = train.verdict;
  const RangeKey range = run.range_of(verdict.train);
  const ModuleSet present = verdict.present();
  std::vector<StorageSet> parts;
  for (const unsigned module : present.members()) {
    parts.push_back(holders(verdict.key(range, module_part(module)), count));
  }
  const unsigned most_rows =
      run.settings.shape.modules * catalog_.protection_of(run.settings).aim.any;
  for (unsigned row = 0; row < most_rows; ++row) {
    parts.push_back(holders(verdict.key(range, parity_part(row)), count));
  }
  // Any n different parts of a Reed-Solomon code give its n pieces of data.
  const auto enough = [&](StorageSet nodes) {
    return std::ranges::count_if(parts, [&](StorageSet at) { return !(at & nodes).empty(); }) >=
           present.size();
  };
  const TrainKey key{run.id, verdict.train};
  if (!enough(up)) return fmt::format("{} cannot be rebuilt", show(key));
  const auto loss = fatal_loss(config_, due, [&](StorageSet lost) { return !enough(up - lost); });
  return loss ? fmt::format("{} would not survive storage-{}", show(key),
                            fmt::join(loss->members(), " and "))
              : "";
}

std::string Checker::exposure(RangeKey range, StorageSet up, Count count) const {
  const Run* run = catalog_.find(range.run);
  if (run == nullptr) return {};
  // At rest, all has been brought as near to the aim as the nodes that are up allow.
  const Tolerance due =
      count == Count::intact ? catalog_.protection_of(run->settings).best_on(up) : floor_of(*run);
  const auto too_few = [&](const PieceKey& key) {
    const StorageSet copies = holders(key, count) & up;
    return fatal_loss(config_, due, [copies](StorageSet lost) { return (copies - lost).empty(); })
        .has_value();
  };
  if (range.is_constants()) {
    const bool needed =
        !run->deleted || std::ranges::any_of(catalog_.runs(), [&](const auto& user) {
          return !user.second.deleted && user.second.settings.dark_run == run->id;
        });
    for (unsigned module = 0; module < run->settings.shape.modules; ++module) {
      const PieceKey key = constants_key(run->id, module);
      if (!needed || !run->has_constants()) break;
      if (!destroyed_constants(*run).contains(module)) {
        if (too_few(key)) return show(key) + " has too few copies";
      } else if (run->constants[module].digest.size != 0 &&
                 holders(key, Count::also_destroyed).empty()) {
        // They may have gone out of reach before they had a second copy, but the first must stay.
        return show(key) + " has no copy";
      }
    }
    return {};
  }
  if (run->deleted) return {};
  if (run->archived(range.index) && too_few(ledger_key(range))) {
    return show(ledger_key(range)) + " has too few copies";
  }
  for (const Train* train : trains_of(range)) {
    if (!train->verdict.saved()) continue;
    // The catalog may forget for a while that a range was freed, but not once it is at rest.
    const Placement* placement = run->placement(range.index);
    const bool may_be_freed = count != Count::intact || placement->is_freed();
    if (may_be_freed && saved.is_freed(range, train->verdict)) continue;
    if (std::string why = exposure(*run, *train, up, count, due); !why.empty()) return why;
  }
  return {};
}

void Checker::check_range(RangeKey range) {
  if (expects_losses) return;
  // A node that has carried out the deletion is still down, and nobody else knows of it. Constants
  // must stay all the same, while a run that nobody has deleted needs them.
  const auto needs_them = [&](const auto& entry) {
    return !deleted_.contains(entry.first) && entry.second.settings.dark_run == range.run;
  };
  if (deleted_.contains(range.run) &&
      !(range.is_constants() && std::ranges::any_of(catalog_.runs(), needs_them))) {
    return;
  }
  const std::string why = exposure(range, StorageSet::first(disks_.size()), Count::also_destroyed);
  if (!why.empty()) world_.fail("no longer durable: {}", why);
}

void Checker::on_proposed(const Propose& propose) {
  for (const Command& command : propose.commands) {
    if (std::holds_alternative<NoteLoss>(command) && std::ranges::any_of(disks_, &Disk::harmed)) {
      notes_of_harm_.insert(show(command));
    }
  }
}

// While no disk has been harmed, all that is called lost must lie on a node that the note names.
void Checker::on_loss(const NoteLoss& note) {
  const Loss& loss = note.note.loss;
  const bool is_new = !losses_[note.range].includes(loss);
  losses_[note.range].add(loss);
  if (!is_new || std::ranges::any_of(disks_, &Disk::harmed)) return;
  if (notes_of_harm_.contains(show(Command{note}))) return;
  const Run& run = *catalog_.find(note.range.run);
  for (const Train* train : trains_of(note.range)) {
    ModuleSet lost;
    for (const LedgerRow& row : train->rows) lost = lost | loss.modules_at(row_of(run, row.train));
    for (const unsigned module : lost.members()) {
      const PieceKey key = train->verdict.key(note.range, module_part(module));
      const StorageSet nodes = holders(key, Count::intact) & catalog_.roster().storage();
      if (!nodes.empty() && (nodes & loss.unheard).empty()) {
        return world_.fail("{} is wrongly called lost", show(key));
      }
    }
  }
}

void Checker::on_dropped(unsigned node, RangeKey range, const std::vector<PieceInfo>& sound) {
  const Placement* placement = catalog_.placement(range);
  const auto is_last_copy = [this](const PieceKey& key) {
    return key.part.kind == Part::Kind::module && saved_with(key) != nullptr &&
           holders(key, Count::also_destroyed).empty();
  };
  if (std::ranges::any_of(sound, is_last_copy, &PieceInfo::key)) {
    if (catalog_.deleted_runs().contains(range.run) && !saved.was_freed(range)) {
      confirmed_.on_deleted(range.run);
    }
    if (placement != nullptr && placement->is_freed()) confirmed_.on_freed(range);
  }
  std::vector<PieceKey> keys;
  for (const PieceInfo& piece : sound) {
    const PieceKey& key = keys.emplace_back(piece.key);
    const Train* own = saved_with(key);
    if (key.part.kind != Part::Kind::module || key.attempt == kTrialAttempt ||
        (own != nullptr && own->verdict.has({key.part})) || deleted_.contains(range.run)) {
      continue;
    }
    const Run* run = catalog_.find(range.run);
    for (std::uint32_t at = 0; run != nullptr && at < std::max(piece.block.count, 1U); ++at) {
      const TrainId id = key.train + at * run->step();
      const Train* train = deciding({range.run, id});
      const LedgerRow* row = train == nullptr ? nullptr : train->row(id);
      if (row != nullptr && row->saved() && !row->present().contains(key.part.index)) {
        return world_.fail("storage-{} removes {}, which its partial train {} lacks", node,
                           show(key), raw(id));
      }
    }
  }
  saved.on_removed(node, keys);
  check_range(range);
}

// A module's file is not sealed again to drop a copy of a piece whose place is in another file.
bool Checker::is_sealed_in(unsigned node, const PieceKey& key) const {
  const FileContents* contents = disks_[node].image().visible(file_of(key));
  return contents != nullptr && std::ranges::count(contents->unlisted, key) != 0;
}

// Complete attempts have all of its trains.
bool Checker::has_lost(const Run& run, const PieceInfo& piece) const {
  const TrainId last = run.last_of(TrainKey{run.id, piece.key.train, piece.block.count});
  for (TrainId id = piece.key.train; id <= last; id = id + run.step()) {
    const Train* train = deciding({run.id, id});
    if (train == nullptr || train->verdict.outcome != Outcome::complete) return false;
  }
  return !run.in_doubt_through;
}

std::string Checker::leftover(unsigned node, StorageSet up) const {
  for (const auto& [name, file] : disks_[node].image().files) {
    const auto complain = [&](const std::string& what) {
      return fmt::format("storage-{} has {} in {}", node, what, show(name));
    };
    const Run* run = catalog_.find(name.range.run);
    // No order to delete can name a folder that a release left without a label.
    const Disk::Image& image = disks_[node].image();
    if (run == nullptr && image.was_released && !image.run_labels.contains(name.range.run))
      continue;
    // No copy of the catalog kept this run's start, and it never had a verdict. Its number was
    // skipped, and its folder must stay: the hall cannot know that no witness will bring it back.
    const RunId id = name.range.run;
    if (run == nullptr && id <= catalog_.newest_run() && !catalog_.deleted_runs().contains(id) &&
        !deleted_.contains(id) && std::ranges::none_of(forgotten_, [&](const auto& train) {
          return train.first.run == id;
        })) {
      continue;
    }
    if (run == nullptr || (run->deleted && !name.range.is_constants())) {
      return complain("a deleted run");
    }
    // What the ledger does not call saved stays as it is, until its run is deleted.
    if (run->placement(name.range.index) == nullptr) continue;
    for (const auto& [key, record] : file.records) {
      const Train* train = is_of_train(key.part) ? saved_with(key) : nullptr;
      if (is_of_train(key.part) && train == nullptr && !has_lost(*run, record.piece.info)) continue;
      if (record.damaged) return complain("damage");
      if (!is_of_train(key.part)) continue;
      if (train == nullptr) return complain("the losing attempt " + show(key));
      // on_dropped lets no node remove a sound module that a partial train lacks.
      if (key.part.kind == Part::Kind::module && !train->verdict.has({key.part})) continue;
      if (run->placement(name.range.index)->is_freed()) return complain("the freed " + show(key));
      if (is_sealed_in(node, key)) continue;
      const auto is_in_use = [&, &key = key](unsigned holder) {
        return !is_sealed_in(holder, key);
      };
      if (std::ranges::count_if((holders(key, Count::intact) & up).members(), is_in_use) > 1) {
        return complain("a spare copy of " + show(key));
      }
      // Even as the only copy it is about to go, so its loss on its own node is not yet mended.
      const Placement& placement = *run->placement(name.range.index);
      if (layout_in(*run, placement, train->verdict).node_of(key.part) != node) {
        return complain("another node's " + show(key));
      }
    }
  }
  return {};
}

std::string Checker::unrest(StorageSet up) const {
  for (const auto& [id, run] : catalog_.runs()) {
    if (!run.deleted && !run.finished()) return fmt::format("run {} has not finished", raw(id));
  }
  for (const auto& [id, run] : catalog_.runs()) {
    for (const auto& [range, placement] : run.placements) {
      if (!placement.settled() || !(placement.nodes - up).empty()) {
        return fmt::format("range {} of run {} has not settled", range, raw(id));
      }
      if (!placement.loss().is_nothing()) {
        return fmt::format("range {} of run {} is still called damaged", range, raw(id));
      }
    }
  }
  // Only now, as this looks at every piece.
  for (const auto& [id, run] : catalog_.runs()) {
    for (const std::uint32_t range : run.placements | std::views::keys) {
      std::string why = exposure({id, range}, up, Count::intact);
      if (why.empty() && range != RangeKey::kConstants) why = misfiled(run, range, up);
      if (!why.empty()) return why;
    }
  }
  for (const unsigned node : up.members()) {
    if (std::string why = leftover(node, up); !why.empty()) return why;
  }
  return saved.disowned([this](TrainKey key) {
    const Train* train = deciding(key);
    return train == nullptr ? ModuleSet{} : train->row(key.train)->present();
  });
}

}  // namespace trainline::sim
