// The checks that are made as things happen. Those on where pieces lie are in checker_disks.cpp.

#include "sim/checker.h"

#include <algorithm>

#include "base/fields.h"
#include "base/overloaded.h"
#include "catalog/ledger_row.h"
#include "processing/calibration/constants.h"
#include "processing/parity/parity.h"
#include "sim/programs.h"
#include "sim/show.h"
#include "sim/true_rows.h"

namespace trainline::sim {

void count_in(Tally& tally, const Verdict& verdict) {
  for (const LedgerRow& row : true_rows(verdict, 1)) {
    ++(row.outcome == Outcome::complete   ? tally.complete
       : row.saved()                      ? tally.partial
       : row.reason == Reason::no_trigger ? tally.unused
                                          : tally.lost);
  }
}

bool is_same(const Verdict& one, const Verdict& other) {
  return one == other || to_fields(one) == to_fields(other);
}

void Checker::on_commit(std::string_view entry) {
  if (unconfirmed_) return on_unconfirmed_commit(entry);
  catalog_.apply(entry, [this](const Command& command) { on_command(command); });
  for (const auto& [id, run] : catalog_.runs()) {
    if (!run.deleted && run.finished() && finished_.insert(id).second) on_finished(run);
  }
}

void Checker::on_command(const Command& command) {
  if (world_.traces(Trace::events) && !std::holds_alternative<Barrier>(command)) {
    world_.note("LOG {}", show(command));
  }
  std::visit(
      Overloaded{
          [&](const StartRun&) { on_start(*catalog_.find(catalog_.newest_run())); },
          [&](const Decide& decide) { on_verdict(*catalog_.find(decide.run), decide.verdict); },
          [&](const Hold& hold) { check_range(hold.range); },
          [&](const NoteLoss& note) { on_loss(note); },
          [&](const RecordConstants& record) { on_constants(record); },
          [&](const DeleteRun& deletion) {
            for (const auto& [id, uid] : catalog_.deleted_runs()) {
              if (main_of(id) != deletion.run) continue;
              deleted_.insert(id);
              saved.on_deleted(uid);
            }
          },
          [&](const FreeRange& order) { saved.on_freed(order.range); },
          [&](const Retune& retune) { tunings_.push_back(retune.tuning); },
          [&](const Place& place) {
            ++placings_[place.range];
            remember_ledger(place.range);
          },
          [&](const GiveUp&) { on_given_up(); },
          [&](const BeginEpoch& begin) {
            last_confirmation_ = world_.now();
            on_epoch();
            if (begin.copy) follow_restored_catalog();
          },
          [](const auto&) {},
      },
      command);
}

void Checker::on_start(const Run& run) {
  if (run.id <= newest_run_) world_.fail("run number {} is used again", raw(run.id));
  if (!requests_.try_emplace(run.request, run.id).second) {
    world_.fail("run {} comes of a request that was refused or already met", raw(run.id));
  }
  newest_run_ = run.id;
  std::erase_if(deleted_, [&](RunId id) { return main_of(id) == run.id; });
  starts_[run.id] = last_start_ = world_.now();
  for (const auto& [id, other] : catalog_.runs()) {
    if (main_of(id) != run.id && !other.deleted && other.contains(run.first)) {
      world_.fail("runs {} and {} share a train", raw(id), raw(run.id));
    }
  }
}

TrainKey Checker::key_of(RunId run, const Verdict& verdict) const {
  const auto known = steps_.find(run);
  const std::uint64_t step = known == steps_.end() ? config_.detector.beat.step : known->second;
  return {run, true_rows(verdict, step).at(0).train};
}

// No cell has more verdicts than trains.
const Checker::Train* Checker::find_near(TrainKey key,
                                         const std::function<bool(const Train&)>& is_it) const {
  const unsigned most = std::max(config_.hall.block_trains, longest_cell_);
  auto entry = trains_.lower_bound(key);
  for (unsigned back = 1; back < most && entry != trains_.begin(); ++back) --entry;
  for (unsigned left = 2 * most - 1; left > 0 && entry != trains_.end(); --left, ++entry) {
    if (entry->first.run == key.run && is_it(entry->second)) return &entry->second;
  }
  return nullptr;
}

const Checker::Train* Checker::deciding(TrainKey key) const {
  return find_near(key, [key](const Train& it) { return it.row(key.train) != nullptr; });
}

const Checker::Train* Checker::saved_with(const PieceKey& piece) const {
  return find_near({piece.range.run, piece.train}, [&](const Train& it) {
    return it.verdict.saved() && it.verdict.key(piece.range, piece.part) == piece;
  });
}

const LedgerRow* Checker::Train::row(TrainId train) const {
  const auto found = std::ranges::find(rows, train, &LedgerRow::train);
  return found == rows.end() ? nullptr : &*found;
}

// Each ID of the block has exactly one row from now on: this verdict's, or an earlier one's.
void Checker::check_rows(const Run& run, const Train& train) {
  if (const char* what = misreading(train.verdict, run.step())) {
    return world_.fail("{} is read with {}", show(train.verdict.train_key(run.id)), what);
  }
  if (train.verdict.block.count == 0 && train.rows.at(0).outcome != train.verdict.outcome) {
    return world_.fail("{} misnames its outcome", show(train.verdict.train_key(run.id)));
  }
  for (std::uint32_t offset = 0; offset < train.verdict.trains(); ++offset) {
    const TrainKey key{run.id, train.verdict.train + offset * run.step()};
    const LedgerRow* row = train.row(key.train);
    const bool is_open = deciding(key) == nullptr;
    if (row == nullptr) {
      if (is_open && run.contains(key.train)) world_.fail("{} is trimmed, but open", show(key));
      continue;
    }
    if (!is_open) return world_.fail("{} has a second verdict", show(key));
    if (!run.contains(key.train)) return world_.fail("{} is not of its run", show(key));
    if (run.cell_of(key.train) != run.cell_of(train.verdict.train)) {
      return world_.fail("the block of {} crosses the edge of a cell", show(key));
    }
    if (row->saved() && row->pieces.size() != run.settings.shape.modules) {
      world_.fail("{} misnames its outcome", show(key));
    }
    if ((row->reason == Reason::none) != (row->outcome == Outcome::complete)) {
      world_.fail("{} is {}, with the wrong kind of reason", show(key), outcome_name(row->outcome));
    }
  }
}

void Checker::on_verdict(const Run& run, const Verdict& verdict) {
  Train train{
      .verdict = verdict, .committed = world_.wall(), .rows = true_rows(verdict, run.step())};
  steps_[run.id] = run.step();
  longest_cell_ = std::max(longest_cell_, run.settings.cell_trains());
  check_rows(run, train);
  if (world_.failed()) return;
  const auto entry = trains_.emplace(key_of(run.id, verdict), std::move(train)).first;
  if (on_decided) on_decided(run, verdict);
  if (!verdict.saved()) return;

  saved.on_saved(run, verdict);
  const std::string why = exposure(run, entry->second, StorageSet::first(disks_.size()),
                                   Count::also_destroyed, due_at_verdict(run, verdict));
  if (!why.empty()) return world_.fail("called saved, but not durable: {}", why);
  read_pieces(run, entry->second);
  if (!world_.failed()) check_parity(run, entry->second);
}

void Checker::read_pieces(const Run& run, Train& train) {
  const Verdict& verdict = train.verdict;
  train.pieces.resize(verdict.pieces.size());
  for (const unsigned module : verdict.present().members()) {
    const PieceKey key = verdict.key(run.range_of(verdict.train), module_part(module));
    const Piece* piece = any_copy(key, verdict.pieces[module]);
    if (piece == nullptr) return world_.fail("{} was never stored as its verdict says", show(key));
    train.pieces[module] = piece->bytes;
    if (const char* what = flaw_in_index(verdict, module, piece->bytes)) {
      return world_.fail("{} has {}", show(key), what);
    }
  }
  if (const auto& source = run.settings.source) {
    for (const LedgerRow& row : train.rows) {
      saved_of_sources_.emplace(source->name, row.train);
      if (arrays_in(train.pieces.front(), row.offset) !=
          arrays_in(true_piece(*source, row.train), 0)) {
        world_.fail("{} has another train's arrays", show(TrainKey{run.id, row.train}));
      }
    }
    return;
  }
  if (!run.settings.has_own_ids()) check_frames(run, train);  // See triggers.cpp.
}

// Counting rows is enough only if they are the right rows, so this rebuilds a module from each.
void Checker::check_parity(const Run& run, const Train& train) {
  const Verdict& verdict = train.verdict;
  const std::vector<unsigned> present = verdict.present().members();
  std::vector<std::uint32_t> sizes;
  for (const Digest& digest : verdict.pieces) sizes.push_back(digest.size);

  const RangeKey range = run.range_of(verdict.train);
  for (const Disk& disk : disks_) {
    for (unsigned row = 0; row < run.settings.shape.modules; ++row) {
      const Piece* parity = disk.intact(verdict.key(range, parity_part(row)));
      if (parity == nullptr) continue;
      const unsigned module = present[(raw(verdict.train) + row) % present.size()];
      std::vector<Bytes> pieces = train.pieces;
      pieces[module] = {};
      if (!rebuild_pieces(pieces, sizes, {{row, parity->bytes}}, verdict.parity_is_copy) ||
          parity->info.parity_is_copy != verdict.parity_is_copy ||
          pieces[module].text() != train.pieces[module].text()) {
        return world_.fail("{} does not rebuild its train", show(parity->info.key));
      }
    }
  }
}

// Whichever node computes them, and however often, constants follow from the dark run's verdicts.
void Checker::on_constants(const RecordConstants& record) {
  std::map<TrainId, Bytes> by_train;
  for (const auto& [key, train] : trains_) {
    for (const LedgerRow& row : train.rows) {
      if (key.run != record.run || !row.present().contains(record.module)) continue;
      const Bytes& block = train.pieces.at(record.module);
      by_train[row.train] =
          piece_of_train(block, read_piece_index(block.span(), block.size()).value(), row.offset);
    }
  }
  std::vector<Bytes> pieces;
  for (const auto& [train, piece] : by_train) {
    if (pieces.size() < kMostDarkTrains) pieces.push_back(piece);
  }
  const Shape& shape = catalog_.find(record.run)->settings.shape;
  if (digest_of(compute_constants(shape, pieces)) != record.constants.digest) {
    world_.fail("module {} of dark run {} has wrong constants", record.module, raw(record.run));
  }
}

void Checker::on_finished(const Run& run) {
  Tally tally;
  for (auto entry = trains_.lower_bound({run.id, {}});
       entry != trains_.end() && entry->first.run == run.id; ++entry) {
    const Train& train = entry->second;
    if (!run.contains(train.rows.back().train)) {
      world_.fail("{} was cut from its run after its verdict", show(entry->first));
    }
    count_in(tally, train.verdict);
    if (train.verdict.saved() && !world_.failed()) check_parity(run, train);
  }
  // Files that have never moved must be there when `run wait` returns, unless the run was
  // deleted and the catalog has forgotten that. Those of scattered modules must be there at rest.
  const bool undamaged = !deleted_.contains(run.id) &&
                         std::ranges::all_of(disks_, [](const Disk& it) { return !it.harmed; });
  for (const auto& [range, placement] : run.placements) {
    if (!undamaged || placement.version != 1 || placings_[{run.id, range}] != 1 ||
        range == RangeKey::kConstants || !placement.loss().is_nothing())
      continue;
    // A file is opened again to take in a train that was given up.
    const auto is_given_up = [](const Train* it) { return it->verdict.reason == Reason::given_up; };
    if (std::ranges::any_of(trains_of({run.id, range}), is_given_up)) continue;
    if (saved.was_freed({run.id, range})) continue;  // Even if this catalog has forgotten that.
    const std::string why = misfiled(run, range, placement.nodes, placement.scattered);
    if (!why.empty()) world_.fail("run {} has finished, but {}", raw(run.id), why);
  }
  if (tally.total() != run.trains_before(*run.last + 1)) {
    world_.fail("run {} has finished, but not every ID has a verdict", raw(run.id));
  }
  if (tally.complete != run.tally.complete || tally.partial != run.tally.partial ||
      tally.lost != run.tally.lost) {
    world_.fail("run {}'s tally is not that of its verdicts", raw(run.id));
  }
}

void Checker::on_started(std::uint64_t request, RunId run) {
  if (requests_[request] != run) world_.fail("a client was told of a run that it did not start");
}

void Checker::on_refused(std::uint64_t request) {
  if (requests_[request] != RunId{}) world_.fail("a start was refused, and yet took effect");
}

void Checker::on_fetched(TrainKey key, unsigned module, const Bytes& piece) {
  const auto has_it = [&](const Train& it) {
    return it.verdict.train == key.train && module < it.pieces.size() &&
           it.pieces[module].text() == piece.text();
  };
  if (find_near(key, has_it) == nullptr) {
    world_.fail("a client fetched wrong bytes for module {} of {}", module, show(key));
  }
}

void Checker::on_shown(RunId run, const Verdict& verdict) {
  const auto found = trains_.find(key_of(run, verdict));
  const auto [begin, end] = forgotten_.equal_range(key_of(run, verdict));
  if ((found == trains_.end() || !is_same(found->second.verdict, verdict)) &&
      std::none_of(begin, end,
                   [&](const auto& it) { return is_same(it.second.verdict, verdict); })) {
    world_.fail("a client saw another verdict on {}", show(TrainKey{run, verdict.train}));
  }
}

std::vector<const Checker::Train*> Checker::trains_of(RangeKey range) const {
  std::vector<const Train*> found;
  const Run* run = catalog_.find(range.run);
  if (run == nullptr || range.is_constants()) return found;
  const std::uint64_t ids = run->settings.trains_per_file * run->step();
  const TrainId first = run->first + range.index * ids;
  const auto end = trains_.lower_bound({range.run, first + ids});
  for (auto entry = trains_.lower_bound({range.run, first}); entry != end; ++entry) {
    found.push_back(&entry->second);
  }
  return found;
}

}  // namespace trainline::sim
