#include "storage/range_repair.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "catalog/ledger_copies.h"

namespace trainline {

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

}  // namespace trainline
