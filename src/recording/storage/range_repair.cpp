#include "storage/range_repair.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "catalog/reopening.h"
#include "protocol/present_rule.h"
#include "storage/calibration.h"

namespace trainline {
namespace {

constexpr Duration kSurveyAgainAfter = 5s;
constexpr std::uint64_t kStepBytes = 8 << 20;

void seal_as_it_is(Shelf& shelf, FileKey file, const ShelfListing& listing) {
  std::vector<PieceKey> keys;
  for (const PieceInfo& piece : listing.pieces) {
    if (file_of(piece.key) == file) keys.push_back(piece.key);
  }
  shelf.seal(file, keys, std::nullopt);
}

std::string too_few_pieces_of(TrainId train) {
  return fmt::format("too few pieces of train {} are in reach", raw(train));
}

}  // namespace

void RangeRepair::start() {
  if (const Placement* placement = context_.catalog.placement(range_)) placement_ = *placement;
  context_.shelf.begin_changes(range_);
  on_disk([this](Shelf& shelf) { listing_ = shelf.list(range_, /*audit=*/false); },
          &RangeRepair::on_listed);
}

void RangeRepair::on_listed() {
  result_.damage = listing_.problems;
  for (const PieceInfo& piece : listing_.pieces) held_[piece.key] = piece.digest;
  if (is_deleted(context_.catalog, range_)) {
    extras_can_go_ = true;
    if (listing_.files.empty()) return end();
    // The deletion goes to disk first, or a catalog restored from here would list lost files.
    return context_.copy.await_present([self = shared_from_this()] { self->withdraw(); });
  }
  if (is_past_the_end(context_.catalog, range_)) {
    sort_pieces();
    if (listing_.is_astray) return withdraw();
  }
  if (placement_.version == 0 || context_.catalog.placement(range_) == nullptr) return end();
  if (awaits_ledger(*run(), range_.index)) return end();
  run_ = run()->uid;
  is_settled_ = placement_.settled() && can_do_without_this_node();

  const unsigned self = context_.host.self().index;
  // Even a node without a share needs the ledger, to tell which of its pieces it may give up.
  const bool has_share = placement_.nodes.contains(self);
  if (!has_share && (!is_settled_ || listing_.files.empty())) return withdraw();
  if (context_.departure == Departure::closed && listing_.files.empty()) return end();
  if (!range_.is_constants()) return get_ledger();
  sort_pieces();
  if (!has_share) {
    weigh_extras();
    return withdraw();
  }

  share_ = share_of_constants(*run(), placement_, self);
  for (const FileShare& file : share_ | std::views::values) {
    const PieceInfo& wanted = file.pieces.front();
    if (wanted.digest.size == 0 || !holds(wanted)) get_constants(wanted);
  }
  filling_ = true;
  resume();
}

// Not even a drain leaves a range to a single other machine: it was admitted with more at work.
bool RangeRepair::can_do_without_this_node() const {
  const RunSettings rule = present_rule(context_.config, context_.catalog, range_);
  StorageSet all = placement_.nodes;
  all.insert(context_.host.self().index);
  return can_stand_for(rule, placement_.nodes, all) && is_laid_out_for(rule, *run(), placement_);
}

void RangeRepair::get_ledger() {
  const PieceKey key = ledger_key(range_);
  if (!run()->archived(range_.index)) {
    return plan_trains({{key, placement_.ledger}, run()->ledger_bytes(range_.index)});
  }
  context_.reader.copy(key, placement_.ledger, placement_.nodes,
                       [self = shared_from_this()](const std::optional<Piece>& ledger) {
                         if (ledger) return self->plan_trains(*ledger);
                         self->result_.obstacle = "no node in reach has its ledger";
                         self->end();
                       });
}

void RangeRepair::sort_pieces() {
  result_.unlisted = find_unlisted(*run(), ledger_, listing_);
  for (const PieceInfo& piece : listing_.pieces) {
    if (fate_of(*run(), ledger_, piece.key) == Fate::listed) listed_.insert(piece.key);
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
  if (placement_.is_freed() && !std::exchange(has_freed_, true) && has_frames())
    return free_frames();
  if (!placement_.nodes.contains(context_.host.self().index)) {
    weigh_extras();
    return withdraw();
  }
  share_ =
      share_of_trains(context_.catalog, range_, placement_, ledger_, context_.host.self().index);
  if (!holds(ledger.info)) keep(ledger);

  std::map<TrainId, std::vector<Part>> missing;
  for (const FileShare& file : share_ | std::views::values) {
    for (const PieceInfo& wanted : file.pieces) {
      if (wanted.key != ledger.info.key && !holds(wanted)) {
        missing[wanted.key.train].push_back(wanted.key.part);
      }
    }
  }
  for (auto& [train, parts] : missing) {
    const std::size_t row =
        std::ranges::lower_bound(ledger_, train, {}, &Verdict::train) - ledger_.begin();
    errands_.push_back({row, std::move(parts)});
  }
  if (errands_.empty()) {
    filling_ = true;
    return resume();
  }
  absent_ = StorageSet::first(context_.config.hall.storage) - context_.reader.responsive();
  context_.reader.survey(
      range_, false,
      [self = shared_from_this()](std::shared_ptr<Survey> survey) {
        self->survey_ = std::move(survey);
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

// The order goes to disk first, or a catalog restored from here would list lost files. The pass
// then begins again, for the ledger.
void RangeRepair::free_frames() {
  context_.copy.await_present([self = shared_from_this()] {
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
        &RangeRepair::on_listed);
  });
}

void RangeRepair::get_constants(const PieceInfo& wanted) {
  ++gathering_;
  const auto self = shared_from_this();
  const auto compute = [self, module = wanted.key.part.index] {
    const Context& context = self->context_;
    calibrate(context.host, context.config, context.catalog, context.reader, self->range_.run,
              module, [self, module](const std::optional<Calibration>& made) {
                if (made) {
                  self->keep(made->piece);
                  self->result_.to_propose.emplace_back(
                      RecordConstants{self->range_.run, module, made->record});
                } else {
                  self->result_.obstacle = "what its constants are made from is out of reach";
                }
                --self->gathering_;
                self->resume();
              });
  };
  if (wanted.digest.size == 0) return compute();
  context_.reader.copy(wanted.key, wanted.digest, placement_.nodes,
                       [self, compute](const std::optional<Piece>& copy) {
                         if (!copy) return compute();
                         self->keep(*copy);
                         --self->gathering_;
                         self->resume();
                       });
}

void RangeRepair::resume() {
  if (verifying_ && context_.spare.may_use_disk()) verify_some();
  if (!filling_) return;
  const Placement* latest = context_.catalog.placement(range_);
  if (is_fetching() && !range_.is_constants() &&
      (latest == nullptr || latest->version != placement_.version || latest->is_freed())) {
    // What is under way may take long beside the beam, and may not be needed any more.
    errands_.clear();
    gathering_ = 0;
    result_.obstacle = "it has been placed anew";
    result_.is_superseded = true;
  }
  if (!errands_.empty()) survey_returned_nodes();
  filling_ = false;  // A gathering may fail at once, and call back.
  const std::size_t most = context_.trains_at_once(range_);
  const std::uint64_t room = context_.config.hall.storage_memory_bytes / 4;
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
  const Verdict& verdict = ledger_[errand.row];
  const std::uint64_t bytes = errand.parts.size() * std::ranges::max(verdict.pieces).size;
  bytes_in_hand_ += bytes;
  context_.rebuilder.obtain(
      survey_, verdict, errand.parts,
      [self = shared_from_this(), &verdict, bytes](std::optional<RangeReader::Pieces> got) {
        if (self->result_.is_superseded) return;
        self->bytes_in_hand_ -= bytes;
        if (got) {
          for (const Piece& piece : *got | std::views::values) self->keep(piece);
        } else if (self->is_gone(verdict)) {
          self->gone_.insert(verdict.train);
        } else {
          self->result_.obstacle = too_few_pieces_of(verdict.train);
        }
        --self->gathering_;
        self->resume();
      });
}

// A merge can reopen a range long after some of its trains were destroyed or freed.
bool RangeRepair::is_gone(const Verdict& verdict) const {
  const StorageSet heard = survey_->answered - survey_->failed - survey_->withholding;
  return !placement_.sealed && run() != nullptr && verdict.train <= run()->in_doubt_through &&
         (StorageSet::first(context_.config.hall.storage) - heard).empty() &&
         !can_rebuild(verdict.present(), survey_->copies_of(verdict));
}

void RangeRepair::keep(const Piece& piece) {
  ++storing_;
  bytes_in_hand_ += piece.info.digest.size;
  context_.store.store(piece, [self = shared_from_this(), info = piece.info](bool fsynced) {
    if (fsynced) {
      self->held_[info.key] = info.digest;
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

// A file that moves shows under its .h5 name on its new node once the old one is to let go of it.
void RangeRepair::finish_files() {
  weigh_extras();
  std::map<FileKey, std::vector<PieceKey>> whole;
  const auto is_amiss = [this](const PieceInfo& it) {
    return !holds(it) && !(is_of_train(it.key.part) && gone_.contains(it.key.train));
  };
  for (const auto& [file, share] : share_) {
    if (std::ranges::all_of(share.pieces, [&](const PieceInfo& it) { return holds(it); })) {
      whole[file] = pieces_to_keep(file, share);
    } else if (result_.obstacle.empty() && std::ranges::any_of(share.pieces, is_amiss)) {
      result_.obstacle = "a piece is not the one that the catalog names";
    }
  }
  if (whole.empty()) return confirm();
  on_disk(
      [this, whole = std::move(whole)](Shelf& shelf) {
        for (const auto& [file, pieces] : whole) {
          std::optional<FileContents>& contents = share_.at(file).contents;
          if (contents) {
            std::vector<PieceKey> shown;
            for (const PieceInfo& piece : share_.at(file).pieces) shown.push_back(piece.key);
            std::ranges::set_difference(pieces, shown, std::back_inserter(contents->unlisted));
          }
          shelf.seal(file, pieces, contents);
          if (contents && (!placement_.sealed || placement_.settled()))
            shelf.set_visible(file, true);
        }
      },
      &RangeRepair::confirm);
}

void RangeRepair::confirm() {
  if (!result_.obstacle.empty()) return end();
  // A range that has been reopened counts its versions anew.
  const Placement* latest = context_.catalog.placement(range_);
  if (latest == nullptr || latest->ledger != placement_.ledger) return end();
  const unsigned self = context_.host.self().index;
  const Hold hold{range_, placement_.version, self};
  if (!gone_.empty()) {
    result_.obstacle = too_few_pieces_of(*gone_.begin());
    result_.hold_of_the_rest = hold;
    return end();
  }
  if (!placement_.holding.contains(self)) result_.to_propose.emplace_back(hold);
  verify_for_askers();
}

// A listing trusts a sealed file's index, so the pieces that others would delete are read too.
void RangeRepair::verify_for_askers() {
  std::erase_if(brief_.askers, [this](const Handover::Asker& asker) {
    return asker.request.run != run_ || asker.request.version != placement_.version;
  });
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

// One step of background work.
void RangeRepair::verify_some() {
  verifying_ = false;
  step_began_ = context_.spare.begin_step();
  on_disk(
      [this](Shelf& shelf) {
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
  KeepRequest request{.range = range_, .run = run_, .version = placement_.version};
  for (const PieceKey& key : listed_) {
    const bool is_parity = key.part.kind == Part::Kind::parity;
    const bool is_own = is_parity ? own_parity.contains(key) : share_.contains(file_of(key));
    if (key.part.kind == Part::Kind::ledger || is_own) continue;
    any = true;
    KeepRequest::Parts& parts = request.trains[key.train];
    (is_parity ? parts.rows : parts.modules).insert(key.part.index);
    // No node keeps a row that the layout has no use for, so the rest of the train must be sound.
    if (is_parity && !is_in_layout(key)) {
      parts.modules = parts.rows = IndexSet::first(IndexSet::kCapacity);
    }
  }
  return any ? std::optional(request) : std::nullopt;
}

bool RangeRepair::is_in_layout(const PieceKey& key) const {
  const auto verdict = std::ranges::lower_bound(ledger_, key.train, {}, &Verdict::train);
  return run() != nullptr && layout_in(*run(), placement_, *verdict).node_of(key.part);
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
  if (!result_.obstacle.empty()) return end();
  // On a slow disk, even a job with nothing to do waits its turn, and the Hold waits with it.
  const auto has_work = [this](const auto& file) {
    return is_extra(file.first) ||
           (!share_.contains(file.first) &&
            (listing_.is_astray || file.second == ShelfListing::State::visible));
  };
  if (std::ranges::none_of(listing_.files, has_work)) return end();
  on_disk(
      [this](Shelf& shelf) {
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
  for (const PieceInfo& piece : share.pieces) keys.push_back(piece.key);
  if (file.part.kind == Part::Kind::module || !extras_can_go_) {
    std::ranges::copy_if(listed_, std::back_inserter(keys),
                         [file](const PieceKey& key) { return file_of(key) == file; });
  }
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  return keys;
}

}  // namespace trainline
