// How a pass gets the pieces that its node lacks.

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "catalog/damage.h"
#include "catalog/ledger_row.h"
#include "catalog/saved_trains.h"
#include "storage/calibration.h"
#include "storage/range_repair.h"

namespace trainline {
namespace {

constexpr Duration kSurveyAgainAfter = 5s;
constexpr std::uint64_t kPassesInMemory = 4;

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

std::string RangeRepair::why_out_of_reach(const PieceKey& key) {
  if (key.part.kind == Part::Kind::ledger) return "no node in reach has its ledger";
  if (!is_of_train(key.part)) return "what its constants are made from is out of reach";
  return fmt::format("too few pieces of train {} are in reach", raw(key.train));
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

}  // namespace trainline
