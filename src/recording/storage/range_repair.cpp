#include "storage/range_repair.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "catalog/damage.h"
#include "catalog/ledger_copies.h"
#include "catalog/ledger_row.h"
#include "catalog/saved_trains.h"
#include "storage/calibration.h"
#include "storage/file_identity.h"

namespace trainline {
namespace {

constexpr Duration kSurveyAgainAfter = 5s;
constexpr std::uint64_t kPassesInMemory = 4;
constexpr std::uint64_t kStepBytes = 8 << 20;

void seal_as_it_is(Shelf& shelf, FileKey file, const ShelfListing& listing) {
  std::vector<PieceKey> keys;
  for (const PieceInfo& piece : listing.pieces) {
    if (file_of(piece.key) == file) keys.push_back(piece.key);
  }
  shelf.seal(file, keys, std::nullopt);
}

std::string why_out_of_reach(const PieceKey& key) {
  if (key.part.kind == Part::Kind::ledger) return "no node in reach has its ledger";
  if (!is_of_train(key.part)) return "what its constants are made from is out of reach";
  return fmt::format("too few pieces of train {} are in reach", raw(key.train));
}

using Rows = std::vector<std::uint32_t>;

// The places in their range of the verdict's trains that have frames in the module's piece.
Rows rows_with(const Run& run, const Verdict& verdict, unsigned module) {
  Rows rows;
  for (const PieceStretch& stretch : stretches_of(verdict, module, run.step())) {
    const std::uint32_t row = row_of(run, stretch.first());
    for (std::uint32_t more = 0; more < stretch.trains.count; ++more) rows.push_back(row + more);
  }
  return rows;
}

}  // namespace

void RangeRepair::start() {
  if (const Placement* placement = context_.catalog.placement(range_)) placement_ = *placement;
  if (occasion_.is_unconfirmed) brief_.askers.clear();  // They wait for the next pass.
  was_deleted_ = is_deleted(context_.catalog, range_);
  context_.shelf.begin_changes(range_);
  context_.shelf.note_keepers(range_, placement_.nodes);
  // A piece that once failed to read is not listed. If it is called lost, it gets a last chance
  // before its file is removed.
  const bool audit = brief_.promised && !placement_.loss().is_nothing();
  on_disk([this, audit](Shelf& shelf) { listing_ = shelf.list(range_, audit); },
          &RangeRepair::on_listed);
}

void RangeRepair::on_listed() {
  result_.damage = listing_.problems;
  for (const PieceInfo& piece : listing_.pieces) held_[piece.key] = piece.digest;
  if (is_deleted(context_.catalog, range_)) {
    if (!was_deleted_) return end();  // The next pass begins once that is confirmed.
    extras_can_go_ = true;
    if (listing_.files.empty()) return end();
    // The deletion goes to disk first, or a catalog restored from here would list lost files.
    return context_.guard.copy().await_present([self = shared_from_this()] { self->withdraw(); });
  }
  if (is_past_the_end(context_.catalog, range_)) {
    sort_pieces();
    if (listing_.is_astray) return withdraw();
  }
  if (placement_.version == 0 || context_.catalog.placement(range_) == nullptr) return end();
  run_ = run()->uid;
  is_settled_ = placement_.settled() && !occasion_.is_unconfirmed && can_do_without_this_node();

  const unsigned self = context_.host.self().index;
  // Even a node without a share needs the ledger, to tell which of its pieces it may give up.
  const bool has_share = placement_.nodes.contains(self);
  if (range_.is_constants()) look_for_confirmed_pieces();
  if (!has_share && listing_.files.empty() && !listing_.lacks_a_disk) note_leftovers(false);
  if (listing_.files.empty() && is_moving_from_here()) has_missed_pieces_ |= !range_.is_constants();
  if (!has_share && (!(is_settled_ || is_moving_from_here()) || listing_.files.empty())) {
    return withdraw();
  }
  if (context_.departure == Departure::closed && listing_.files.empty()) return end();
  if (!range_.is_constants()) return get_ledger();
  sort_pieces();
  if (!has_share) {
    weigh_extras();
    return withdraw();
  }

  share_ = share_of_constants(*run(), placement_, self);
  lacking_constants_ = ModuleSet{};
  supply_ = std::make_shared<ConstantsSupply>(context_.host, context_.config, context_.catalog,
                                              context_.reader, context_.borrower, range_.run);
  for (const FileShare& file : share_ | std::views::values) {
    const PieceInfo& wanted = file.pieces.front();
    if (wanted.digest.size != 0 && holds(wanted)) continue;
    lacking_constants_->insert(wanted.key.part.index);
    get_constants(wanted);
  }
  filling_ = true;
  resume();
}

bool RangeRepair::is_leaving() const {
  return context_.departure != Departure::none &&
         !placement_.nodes.contains(context_.host.self().index);
}

// Not even a drain leaves a range to a single other machine: it was admitted with more at work.
bool RangeRepair::can_do_without_this_node() const {
  // What is left of a train is best protected where it lay, should the rest come back.
  const unsigned self = context_.host.self().index;
  if (!placement_.loss().is_nothing() && !is_leaving()) return false;
  const RunSettings rule = context_.catalog.rule_for(range_);
  StorageSet all = placement_.nodes;
  all.insert(self);
  return can_stand_for(rule, placement_.nodes, all) && is_laid_out_for(rule, *run(), placement_);
}

bool RangeRepair::is_moving_from_here() const {
  return placement_.is_moving() && placement_.former &&
         placement_.former->nodes.contains(context_.host.self().index);
}

void RangeRepair::look_for_confirmed_pieces() {
  const unsigned self = context_.host.self().index;
  Placement confirmed = placement_;
  if (is_moving_from_here()) {
    const Arrangement& former = *placement_.former;
    confirmed.nodes = former.nodes;
    confirmed.homes = former.homes;
    confirmed.takers = former.takers;
    confirmed.protection = former.protection;
    confirmed.scattered = former.scattered;
  } else if (!placement_.holding.contains(self)) {
    return;
  }
  const Share share = range_.is_constants()
                          ? share_of_constants(*run(), confirmed, self)
                          : share_of_trains(context_.catalog, range_, confirmed, ledger_, self);
  for (const FileShare& file : share | std::views::values) {
    for (const PieceInfo& piece : file.pieces) has_missed_pieces_ |= !holds(piece);
  }
}

void RangeRepair::get_ledger() {
  const PieceKey key = ledger_key(range_);
  if (!run()->archived(range_.index)) {
    return plan_trains({{key, placement_.ledger}, run()->ledger_bytes(range_.index)});
  }
  context_.reader.copy(
      key, placement_.ledger, ledger_holders(*run(), placement_),
      [self = shared_from_this(), key](const std::optional<Piece>& ledger) {
        if (ledger) return self->plan_trains(*ledger);
        self->look_for({key, self->placement_.ledger}, [self] { self->confirm(); });
      });
}

// For a ledger or constants that no node has sent, and that cannot be made again.
void RangeRepair::look_for(const PieceInfo& wanted, std::function<void()> then) {
  context_.reader.survey(
      range_, false,
      [self = shared_from_this(), wanted, then = std::move(then)](std::shared_ptr<Survey> survey) {
        const auto found = survey->pieces.find(wanted.key);
        if (found != survey->pieces.end() && found->second.info.digest == wanted.digest) {
          self->result_.obstacle = why_out_of_reach(wanted.key);
        }
        self->take_survey(std::move(survey));
        self->gone_.insert(wanted.key);
        if (self->range_.is_constants()) {
          self->loss_.constants.insert(wanted.key.part.index);
        } else {
          self->loss_.ledger = true;
        }
        then();
      });
}

void RangeRepair::take_survey(std::shared_ptr<Survey> survey) {
  answered_ = survey_ ? answered_ & survey->answered : survey->answered;
  loss_.unheard = loss_.unheard | survey->failed | survey->withholding |
                  (context_.catalog.roster().storage() - survey->answered);
  survey_ = std::move(survey);
}

// Of a train that cannot be rebuilt, the pieces that are left are still copied.
void RangeRepair::drop_hopeless_errands() {
  if (run() == nullptr) return;
  std::map<std::uint32_t, ModuleSet> lost;  // By row. Those of two blocks may interleave.
  for (Errand& errand : errands_) {
    const Verdict& verdict = *errand.verdict;
    const Copies copies = survey_->copies_of(verdict);
    if (can_rebuild(verdict.present(), copies)) continue;
    ModuleSet modules;
    const auto gone =
        std::ranges::partition(errand.parts, [&](Part it) { return copies.contains(it); });
    for (const Part part : gone) {
      gone_.insert(verdict.key(range_, part));
      if (part.kind == Part::Kind::module) modules.insert(part.index);
    }
    for (const unsigned module : (gone.empty() ? ModuleSet{} : verdict.present()).members()) {
      if (copies.contains(module_part(module))) continue;
      for (const std::uint32_t row : rows_with(*run(), verdict, module)) {
        hopeless_rows_.push_back(row);
        if (modules.contains(module)) lost[row].insert(module);
      }
    }
    errand.parts.erase(gone.begin(), gone.end());
  }
  for (const auto& [row, modules] : lost) loss_.append(row, modules);
  std::erase_if(errands_, [](const Errand& errand) { return errand.parts.empty(); });
}

void RangeRepair::sort_pieces() {
  result_.unlisted = find_unlisted(*run(), ledger_, listing_);
  for (const PieceInfo& piece : listing_.pieces) {
    if (fate_of(*run(), ledger_, piece) == Fate::listed) listed_.insert(piece.key);
  }
}

void RangeRepair::plan_trains(const Piece& ledger) {
  if (run() == nullptr || run()->deleted) return end();  // The next pass removes its files.
  if (digest_of(ledger.bytes) != placement_.ledger) {
    result_.obstacle = "the catalog has been restored meanwhile";
    return end();
  }
  std::optional<LedgerBlock> block = decode_ledger(ledger.bytes);
  if (!block) {
    result_.obstacle = "its ledger was written by another version of Trainline";
    return end();
  }
  ledger_ = std::move(*block);
  sort_pieces();
  look_for_confirmed_pieces();
  if (placement_.is_freed()) {
    if (occasion_.is_unconfirmed) {
      keeps_leftovers_ = has_frames();
    } else if (context_.proofs.may_free(range_) && has_frames()) {
      return free_frames();
    } else {
      context_.proofs.forget(range_);  // It is too old, or has nothing to remove.
      note_leftovers(has_frames());
      keeps_leftovers_ = has_frames() && !is_leaving();
    }
  }
  if (!placement_.nodes.contains(context_.host.self().index)) {
    if (!keeps_leftovers_) weigh_extras();
    return withdraw();
  }
  share_ =
      share_of_trains(context_.catalog, range_, placement_, ledger_, context_.host.self().index);
  if (placement_.is_freed()) take_over_leftovers();
  if (keeps_leftovers_) is_settled_ = false;  // No other node has them in its share, to keep.
  if (share_.contains(file_of(ledger.info.key)) && !holds(ledger.info)) keep(ledger);

  std::map<const Verdict*, std::vector<Part>> missing;
  for (const FileShare& file : share_ | std::views::values) {
    for (const PieceInfo& wanted : file.pieces) {
      if (wanted.key != ledger.info.key && !holds(wanted)) {
        missing[run()->verdict_of(wanted.key, ledger_)].push_back(wanted.key.part);
      }
    }
  }
  for (auto& [verdict, parts] : missing) errands_.push_back({verdict, std::move(parts)});
  if (errands_.empty()) {
    filling_ = true;
    return resume();
  }
  absent_ = StorageSet::first(context_.config.hall.storage) - context_.reader.responsive();
  context_.reader.survey(
      range_, false,
      [self = shared_from_this()](std::shared_ptr<Survey> survey) {
        self->take_survey(std::move(survey));
        if (!self->placement_.is_freed()) self->drop_hopeless_errands();
        self->filling_ = true;
        self->resume();
      },
      ledger_);
}

bool RangeRepair::has_frames() const {
  return std::ranges::any_of(listing_.files | std::views::keys, [this](FileKey file) {
    return is_of_train(file.part) && is_extra(file);
  });
}

// The order goes to disk first, or a catalog restored from here would list lost files.
void RangeRepair::free_frames() {
  context_.guard.copy().await_present([self = shared_from_this()] {
    // That may have taken long. And a new order may have come since the pass began.
    self->result_.is_superseded = !self->context_.proofs.may_free(self->range_) ||
                                  self->context_.guard.awaits_confirmation(self->range_);
    if (self->result_.is_superseded) return self->end();
    self->on_disk(
        [self = self.get()](Shelf& shelf) {
          shelf.back_up_catalog();
          for (const FileKey file : self->listing_.files | std::views::keys) {
            if (!is_of_train(file.part) || !self->is_extra(file)) continue;
            remove_all_but(shelf, file, self->result_.unlisted.in(file));
          }
          self->listed_.clear();
          self->held_.clear();
          self->listing_ = shelf.list(self->range_, false);
        },
        &RangeRepair::on_freed);
  });
}

// The pass begins again, for the ledger.
void RangeRepair::on_freed() {
  context_.proofs.forget(range_);
  on_listed();
}

// Those that a leaving node has of a freed range all go to one keeper.
void RangeRepair::take_over_leftovers() {
  const std::vector<unsigned> keepers = placement_.nodes.members();
  if (keepers[range_.index % keepers.size()] != context_.host.self().index) return;
  std::map<PieceKey, Digest> wanted;
  for (const Handover::Asker& asker : brief_.askers) {
    if (asker.request.version != placement_.version || placement_.nodes.contains(asker.node)) {
      continue;
    }
    for (const Verdict& verdict : ledger_) {
      const auto asked = asker.request.trains.find({verdict.train, verdict.attempt});
      if (!verdict.saved() || asked == asker.request.trains.end()) continue;
      // It asked before it knew of the freeing, for a row that it has no use for.
      if (asked->second.rows == IndexSet::first(IndexSet::kCapacity)) continue;
      for (const unsigned module : (asked->second.modules & verdict.present()).members()) {
        wanted[verdict.key(range_, module_part(module))] = verdict.pieces[module];
      }
      for (const unsigned row : asked->second.rows.members()) {
        wanted[verdict.key(range_, parity_part(row))] = {};
      }
    }
  }
  for (const auto& [key, digest] : wanted) share_[file_of(key)].pieces.push_back({key, digest});
  if (wanted.empty()) return;
  keeps_leftovers_ = true;
  note_leftovers(true);
}

void RangeRepair::note_leftovers(bool has_any) {
  const unsigned self = context_.host.self().index;
  std::erase_if(result_.to_propose,
                [](const Command& it) { return std::holds_alternative<NoteLeftovers>(it); });
  if (has_any != placement_.leftovers.contains(self)) {
    result_.to_propose.emplace_back(NoteLeftovers{range_, self, has_any});
  }
}

void RangeRepair::get_constants(const PieceInfo& wanted) {
  ++gathering_;
  const unsigned module = wanted.key.part.index;
  supply_->get(
      module, placement_,
      [weak = weak_from_this(), wanted, module](const std::optional<Piece>& piece,
                                                std::optional<ModuleConstants> record) {
        const auto self = weak.lock();
        if (!self) return;
        const auto go_on = [self] {
          --self->gathering_;
          self->resume();
        };
        if (piece) {
          self->keep(*piece, std::move(record));
        } else if (is_beyond_calibrating(self->context_.catalog, self->range_.run, module)) {
          return self->look_for(wanted, go_on);
        } else {
          self->result_.obstacle = why_out_of_reach(wanted.key);
        }
        go_on();
      });
}

std::optional<std::vector<Command>> RangeRepair::take_early_proposals() {
  if (!std::exchange(has_new_records_, false)) return std::nullopt;
  return result_.to_propose;
}

void RangeRepair::resume() {
  if (supply_) supply_->advance();
  if (verifying_ && context_.spare.may_use_disk()) verify_some();
  if (!filling_) return;
  if (is_fetching() && !range_.is_constants() && is_placed_anew()) {
    // What is under way may take long beside the beam, and may not be needed any more.
    errands_.clear();
    gathering_ = 0;
    result_.obstacle = "it has been placed anew";
    result_.is_superseded = true;
  }
  if (!errands_.empty()) survey_returned_nodes();
  filling_ = false;  // A gathering may fail at once, and call back.
  const std::size_t most = context_.trains_at_once(range_);
  const std::uint64_t room = context_.config.hall.storage_memory_bytes / kPassesInMemory;
  while (!errands_.empty() && gathering_ < most && storing_ < most * 8 && bytes_in_hand_ <= room) {
    const Errand errand = std::move(errands_.front());
    errands_.pop_front();
    gather(errand);
  }
  filling_ = !errands_.empty() || gathering_ + storing_ != 0;
  if (!filling_) finish_files();
}

// Copying a piece from a node that is back costs a fraction of rebuilding it. But a node with a
// slow link sees the others come and go all the time, and their lists would be all that it
// received.
void RangeRepair::survey_returned_nodes() {
  if (context_.host.now() < survey_again_at_) return;
  const StorageSet responsive = context_.reader.responsive();
  const bool any_returned = !(absent_ & responsive).empty();
  absent_ = StorageSet::first(context_.config.hall.storage) - responsive;
  if (!any_returned) return;
  survey_again_at_ = Instant::max();
  context_.reader.survey(
      range_, false,
      [self = shared_from_this()](std::shared_ptr<Survey> survey) {
        self->survey_again_at_ = self->context_.host.now() + kSurveyAgainAfter;
        if ((self->survey_->answered - survey->answered).empty()) self->survey_ = std::move(survey);
      },
      ledger_);
}

void RangeRepair::gather(const Errand& errand) {
  ++gathering_;
  const Verdict& verdict = *errand.verdict;
  std::uint64_t bytes = errand.parts.size() * std::ranges::max(verdict.pieces).size;
  // What waits for a rebuild on another node takes no memory here, and arrives little by little.
  // Should it all come at once, it has the memory that the beam would use.
  const Copies copies = survey_->copies_of(verdict);
  if (!context_.spare.beam_is_on() &&
      std::ranges::none_of(errand.parts, [&](Part it) { return copies.contains(it); })) {
    bytes /= kPassesInMemory;
  }
  bytes_in_hand_ += bytes;
  context_.rebuilder.obtain(
      survey_, verdict, errand.parts,
      [self = shared_from_this(), &verdict, bytes](std::optional<RangeReader::Pieces> got) {
        if (self->result_.is_superseded) return;
        self->bytes_in_hand_ -= bytes;
        if (got) {
          for (const Piece& piece : *got | std::views::values) self->keep(piece);
        } else {
          self->result_.obstacle = why_out_of_reach(verdict.key(self->range_, module_part(0)));
        }
        --self->gathering_;
        self->resume();
      },
      [self = shared_from_this()] { return !self->is_placed_anew(); });
}

bool RangeRepair::is_placed_anew() const {
  const Placement* latest = context_.catalog.placement(range_);
  return latest == nullptr || latest->version != placement_.version ||
         latest->is_freed() != placement_.is_freed();
}

void RangeRepair::keep(const Piece& piece, std::optional<ModuleConstants> record) {
  ++storing_;
  bytes_in_hand_ += piece.info.digest.size;
  context_.store.store(piece, [self = shared_from_this(), info = piece.info,
                               record = std::move(record)](bool fsynced) {
    if (fsynced) {
      if (record) {
        self->result_.to_propose.emplace_back(
            RecordConstants{self->range_.run, info.key.part.index, *record});
        self->has_new_records_ = true;
      }
      self->held_[info.key] = info.digest;
      if (self->lacking_constants_) self->lacking_constants_->erase(info.key.part.index);
      if (info.key.part.kind != Part::Kind::ledger)
        self->result_.repaired_bytes += info.digest.size;
    } else {
      self->result_.obstacle = self->context_.store.last_failure();
      self->errands_.clear();
    }
    --self->storing_;
    self->bytes_in_hand_ -= info.digest.size;
    self->resume();
  });
}

void RangeRepair::finish_files() {
  weigh_extras();
  const bool may_leave_gaps = is_loss_recorded();
  const auto is_held = [this](const PieceInfo& it) { return holds(it); };
  const auto is_amiss = [this](const PieceInfo& it) {
    return !holds(it) && !gone_.contains(it.key);
  };
  std::map<FileKey, std::vector<PieceKey>> ready;
  std::map<FileKey, std::vector<PieceKey>> doubtful;
  for (const auto& [file, share] : share_) {
    if (std::ranges::all_of(share.pieces, is_held)) {
      ready[file] = pieces_to_keep(file, share);
    } else if (std::ranges::any_of(share.pieces, is_amiss)) {
      if (result_.obstacle.empty())
        result_.obstacle = "a piece is not the one that the catalog names";
    } else if (may_leave_gaps && std::ranges::any_of(share.pieces, is_held) &&
               (!occasion_.is_recheck || result_.repaired_bytes != 0)) {
      (is_open(file) ? doubtful : ready)[file] = pieces_to_keep(file, share);
    }
  }
  if (ready.empty() && doubtful.empty()) return confirm();
  on_disk(
      [this, ready = std::move(ready), doubtful = std::move(doubtful)](Shelf& shelf) {
        for (const auto& [file, pieces] : ready) seal(shelf, file, pieces);
        tend_flags(shelf);
        if (doubtful.empty() || !has_nothing_unread(shelf)) return;
        for (const auto& [file, pieces] : doubtful) seal(shelf, file, pieces);
      },
      &RangeRepair::confirm);
}

// A file that moves shows under its .h5 name on its new node once the old one is to let go of it.
void RangeRepair::seal(Shelf& shelf, FileKey file, const std::vector<PieceKey>& pieces) {
  std::optional<FileContents>& contents = share_.at(file).contents;
  if (contents) {
    std::vector<PieceKey> shown;
    for (const PieceInfo& piece : share_.at(file).pieces) shown.push_back(piece.key);
    std::ranges::set_difference(pieces, shown, std::back_inserter(contents->unlisted));
    std::ranges::sort(contents->unlisted);
  } else if (is_visible(file)) {
    shelf.set_visible(file, false);  // It was HDF5 under another placement.
  }
  shelf.seal(file, pieces, contents);
  if (contents && (!placement_.sealed || placement_.settled())) shelf.set_visible(file, true);
}

bool RangeRepair::is_visible(FileKey file) const {
  const auto found = listing_.files.find(file);
  return found != listing_.files.end() && found->second == ShelfListing::State::visible;
}

bool RangeRepair::is_open(FileKey file) const {
  const auto found = listing_.files.find(file);
  return listing_.has_broken_file ||
         (found != listing_.files.end() && found->second == ShelfListing::State::open);
}

// A gap in an open file may be a piece that only failed to read, and sealing would drop its bytes.
// Such a file stays as it is, for as long as it has damage.
bool RangeRepair::has_nothing_unread(Shelf& shelf) {
  const ShelfListing audit = shelf.list(range_, /*audit=*/true);
  if (std::ranges::any_of(audit.pieces,
                          [this](const auto& it) { return gone_.contains(it.key); })) {
    result_.obstacle = "pieces that seemed lost have turned up";
    return false;
  }
  return audit.problems.empty() && !audit.has_broken_file;
}

void RangeRepair::confirm() {
  if (!result_.obstacle.empty()) return end();
  // A new epoch may have begun without this ledger.
  const Placement* latest = context_.catalog.placement(range_);
  if (latest == nullptr || latest->ledger != placement_.ledger) return end();
  const unsigned self = context_.host.self().index;
  result_.has_gaps = !gone_.empty();
  const bool is_cut_off = !(placement_.nodes - answered_).empty();
  if (result_.has_gaps && (is_cut_off || !is_loss_recorded() || !placement_.nodes.contains(self))) {
    result_.obstacle = why_out_of_reach(*gone_.begin());
    if (!is_cut_off && placement_.nodes.contains(self)) result_.suspicion = note_of_loss();
    return end();
  }
  // A node that has once shown all that it has is not hoped for again.
  loss_.unheard = loss_.is_nothing() ? StorageSet{} : loss_.unheard & placement_.loss().unheard;
  if (loss_ != placement_.note_of(self).loss) result_.to_propose.emplace_back(note_of_loss());
  if (!placement_.holding.contains(self)) {
    result_.to_propose.emplace_back(Hold{range_, placement_.version, self, placement_.epoch});
  }
  loss_.ledger ? end() : verify_for_askers();
}

bool RangeRepair::is_loss_recorded() const {
  const Loss recorded = placement_.loss();
  return recorded.includes(loss_) && std::ranges::none_of(hopeless_rows_, [&](std::uint32_t row) {
           return recorded.modules_at(row).empty();
         });
}

NoteLoss RangeRepair::note_of_loss() const {
  const unsigned self = context_.host.self().index;
  return {range_, placement_.version, self, {placement_.note_of(self).revision + 1, loss_}};
}

// A listing trusts a sealed file's index, so the pieces that others would delete are read too.
void RangeRepair::verify_for_askers() {
  std::erase_if(brief_.askers, [this](const Handover::Asker& asker) {
    const auto is_asked_for = [&](const PieceKey& key) { return asker.request.includes(key); };
    return asker.request.run != run_ || asker.request.version != placement_.version ||
           asker.request.epoch != placement_.epoch || std::ranges::any_of(gone_, is_asked_for);
  });
  refuse_askers(std::bind_front(&RangeRepair::shares_a_file_with, this));
  if (brief_.askers.empty()) return withdraw();
  for (const FileShare& file : share_ | std::views::values) {
    for (const PieceInfo& piece : file.pieces) {
      const auto asks = [&](const auto& asker) { return asker.request.includes(piece.key); };
      if (std::ranges::any_of(brief_.askers, asks)) unverified_.push_back(piece.key);
    }
  }
  verifying_ = true;
  resume();
}

bool RangeRepair::shares_a_file_with(const KeepRequest& request) const {
  return std::ranges::any_of(listing_.identities, [&](const auto& file) {
    return share_.contains(file.first) && request.files.contains(counterpart_of(file.second));
  });
}

void RangeRepair::refuse_askers(const std::function<bool(const KeepRequest&)>& is_linked) {
  std::erase_if(brief_.askers, [&](const Handover::Asker& asker) {
    if (asker.node == self_ || !is_linked(asker.request)) return false;
    result_.damage.push_back(
        fmt::format("a link or mount shows its files of run {} in the folder of {} too. Remove it",
                    run_number(range_.run), node_name(storage_node(asker.node))));
    return true;
  });
}

// They stand from before a request leaves until its promises are used. A flag on a file is part of
// its identity, so promises are void if somebody has written to the file since.
void RangeRepair::tend_flags(Shelf& shelf) {
  if (extras_can_go_) shelf.lower_flags(range_);
  if (!result_.to_ask) return;
  KeepRequest& request = *result_.to_ask;
  request.flags = shelf.raise_flags(files_with_extras());
  if (request.flags.contains(Shelf::kUnflagged)) {
    result_.damage.push_back(fmt::format(
        "it keeps its spare files of run {}, since it cannot set their times to prove that other "
        "nodes have copies and not the same files. Make this node's user their owner",
        run_number(range_.run)));
    return result_.to_ask.reset();
  }
  if (request.flags.empty()) return;
  const auto identities = shelf.list(range_, /*audit=*/false).identities;
  request.files.clear();
  for (const std::uint64_t file : identities | std::views::values) request.files.insert(file);
}

std::vector<FileKey> RangeRepair::files_with_extras() const {
  const bool has_extra_rows =
      std::ranges::any_of(result_.to_ask.value().trains | std::views::values,
                          [](const KeepRequest::Parts& it) { return !it.rows.empty(); });
  std::vector<FileKey> files;
  for (const FileKey file : listing_.files | std::views::keys) {
    if (is_extra(file) || (has_extra_rows && file.part.kind == Part::Kind::parity)) {
      files.push_back(file);
    }
  }
  return files;
}

// One step of background work.
void RangeRepair::verify_some() {
  verifying_ = false;
  step_began_ = context_.spare.begin_step();
  on_disk(
      [this](Shelf& shelf) {
        if (!std::exchange(has_looked_for_flags_, true)) {
          const auto kept = share_ | std::views::keys;
          const std::vector<FileKey> files(kept.begin(), kept.end());
          refuse_askers([&](const KeepRequest& it) { return shelf.shows_any(it.flags, files); });
        }
        for (std::uint64_t bytes = 0; bytes < kStepBytes && !unverified_.empty();
             unverified_.pop_front()) {
          const std::optional<Piece> piece = shelf.read(unverified_.front());
          if (!piece) {
            result_.obstacle = "a piece that another node wants to give up is damaged here";
            return;
          }
          bytes += piece->bytes.size();
        }
      },
      &RangeRepair::on_verified, Host::Pool::read);
}

void RangeRepair::on_verified() {
  verifying_ = result_.obstacle.empty() && !unverified_.empty();
  if (verifying_) return resume();
  result_.to_promise = brief_.askers;
  withdraw();
}

void RangeRepair::weigh_extras() {
  const std::optional<KeepRequest> wanted = extras();
  const bool is_promised = !wanted || (brief_.promised && brief_.promised->includes(*wanted));
  extras_can_go_ = is_settled_ && is_promised;
  if (is_settled_ && !extras_can_go_) result_.to_ask = wanted;
}

// What this node has beyond its share, if anything.
std::optional<KeepRequest> RangeRepair::extras() const {
  std::set<PieceKey> own_parity;
  if (const auto file = share_.find({range_, parity_part(0)}); file != share_.end()) {
    for (const PieceInfo& piece : file->second.pieces) own_parity.insert(piece.key);
  }
  bool any = std::ranges::any_of(listing_.files | std::views::keys,
                                 std::bind_front(&RangeRepair::is_extra, this));
  KeepRequest request{
      .range = range_, .run = run_, .version = placement_.version, .epoch = placement_.epoch};
  for (const std::uint64_t file : listing_.identities | std::views::values) {
    request.files.insert(file);
  }
  for (const PieceKey& key : listed_) {
    const bool is_parity = key.part.kind == Part::Kind::parity;
    const bool is_own = is_parity ? own_parity.contains(key) : share_.contains(file_of(key));
    if (key.part.kind == Part::Kind::ledger || is_own) continue;
    any = true;
    KeepRequest::Parts& parts = request.trains[{key.train, key.attempt}];
    (is_parity ? parts.rows : parts.modules).insert(key.part.index);
    // No node keeps a row that the layout has no use for, so the rest of the train must be sound.
    if (is_parity && !placement_.is_freed() && !is_in_layout(key)) {
      parts.modules = parts.rows = IndexSet::first(IndexSet::kCapacity);
    }
  }
  return any ? std::optional(request) : std::nullopt;
}

bool RangeRepair::is_in_layout(const PieceKey& key) const {
  const Verdict* verdict = run() == nullptr ? nullptr : run()->verdict_of(key, ledger_);
  return verdict != nullptr && layout_in(*run(), placement_, *verdict).node_of(key.part);
}

// A file outside the share, unless all that it has must stay.
bool RangeRepair::is_extra(FileKey file) const {
  if (share_.contains(file)) return false;
  const std::size_t staying = result_.unlisted.in(file).size();
  const auto is_in_file = [file](const PieceInfo& piece) { return file_of(piece.key) == file; };
  return staying == 0 || std::cmp_less(staying, std::ranges::count_if(listing_.pieces, is_in_file));
}

// Hides, and then removes, the files that are not in this node's share.
void RangeRepair::withdraw() {
  if (!result_.obstacle.empty() || keeps_leftovers_) return end();
  // On a slow disk, even a job with nothing to do waits its turn, and the Hold waits with it.
  const auto has_work = [this](const auto& file) {
    return is_extra(file.first) ||
           (!share_.contains(file.first) &&
            (listing_.is_astray || file.second == ShelfListing::State::visible));
  };
  if (std::ranges::none_of(listing_.files, has_work)) return end();
  if (extras_can_go_ && is_leaving()) note_leftovers(false);
  on_disk(
      [this](Shelf& shelf) {
        tend_flags(shelf);
        for (const auto& [file, state] : listing_.files) {
          if (share_.contains(file)) continue;
          if (extras_can_go_) {
            remove_all_but(shelf, file, result_.unlisted.in(file));
          } else if (state == ShelfListing::State::visible &&
                     (!placement_.sealed || placement_.settled())) {
            shelf.set_visible(file, false);
          } else if (state != ShelfListing::State::visible && listing_.is_astray) {
            seal_as_it_is(shelf, file, listing_);
          }
        }
        if (extras_can_go_) result_.unlisted.is_all = share_.empty();
      },
      &RangeRepair::end);
}

// The node's thread leaves this object alone while `work` runs.
void RangeRepair::on_disk(std::function<void(Shelf&)> work, void (RangeRepair::*then)(),
                          Host::Pool pool) {
  const auto self = shared_from_this();
  context_.host.offload(
      pool, [self, work = std::move(work), shelf = &context_.shelf] { work(*shelf); },
      [self, then](const std::exception_ptr& error) {
        if (const auto began = std::exchange(self->step_began_, {})) {
          self->context_.spare.end_step(*began);
        }
        if (!error) return (*self.*then)();
        self->context_.store.note_failure(error);
        self->result_.obstacle = self->context_.store.last_failure();
        self->end();
      });
}

bool RangeRepair::holds(const PieceInfo& wanted) const {
  const auto found = held_.find(wanted.key);
  return found != held_.end() && (wanted.digest.size == 0 || found->second == wanted.digest);
}

// Parity rows of other nodes are kept until those have promised to keep them. The few spare pieces
// in a module's file are kept for good, since sealing it again would disturb those who read it.
std::vector<PieceKey> RangeRepair::pieces_to_keep(FileKey file, const FileShare& share) const {
  std::vector<PieceKey> keys = result_.unlisted.in(file);
  for (const PieceInfo& piece : share.pieces) {
    if (holds(piece)) keys.push_back(piece.key);
  }
  if (file.part.kind == Part::Kind::module || !extras_can_go_) {
    std::ranges::copy_if(listed_, std::back_inserter(keys),
                         [file](const PieceKey& key) { return file_of(key) == file; });
  }
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  return keys;
}

}  // namespace trainline
