#include "storage/open_refill.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace trainline {

bool may_be_refilled(const RangeRepair::Context& context, RangeKey range) {
  const Run* run = context.catalog.find(range.run);
  return run != nullptr && !run->deleted && !run->is_placed(range.index) &&
         context.departure == Departure::none;
}

OpenRefill::OpenRefill(const RangeRepair::Context& context, RangeKey range,
                       const std::vector<PieceKey>& lacking)
    : context_(context), range_(range) {
  for (const PieceKey& key : lacking) {
    errands_[{range, key.train, key.attempt, {}}].push_back(key.part);
  }
}

bool OpenRefill::advance() {
  const auto self = shared_from_this();
  if (!may_be_refilled(context_, range_)) return storing_ == 0;
  if (!std::exchange(has_asked_, true)) {
    context_.reader.survey(range_, false,
                           [self](std::shared_ptr<Survey> it) { self->survey_ = std::move(it); });
  }
  if (!survey_) return false;
  for (; !obtained_.empty(); obtained_.pop_front()) {
    ++storing_;
    context_.store.store(obtained_.front(),
                         [self, bytes = obtained_.front().bytes.size()](bool fsynced) {
                           --self->storing_;
                           self->bytes_in_hand_ -= bytes;
                           if (!fsynced) self->errands_.clear();
                         });
  }
  while (!errands_.empty() && under_way_ < context_.trains_at_once(range_) &&
         bytes_in_hand_ <= context_.config.hall.storage_memory_bytes / 4) {
    const auto errand = errands_.extract(errands_.begin());
    gather(errand.key(), errand.mapped());
  }
  return errands_.empty() && obtained_.empty() && under_way_ + storing_ == 0;
}

void OpenRefill::gather(const PieceKey& attempt, const std::vector<Part>& parts) {
  const Run& run = *context_.catalog.find(range_.run);
  const auto end = run.verdicts.upper_bound(run.cell_last(attempt.train));
  const auto found =
      std::find_if(run.verdicts.lower_bound(attempt.train), end,
                   [&](const auto& it) { return it.second.key(range_, {}) == attempt; });
  if (found == end) return;
  const auto verdict = std::make_shared<const Verdict>(found->second);
  if (!verdict->has(parts) || !can_rebuild(verdict->present(), survey_->copies_of(*verdict))) {
    return;
  }
  const std::uint64_t bytes = parts.size() * std::ranges::max(verdict->pieces).size;
  ++under_way_;
  bytes_in_hand_ += bytes;
  const auto self = shared_from_this();
  context_.rebuilder.obtain(
      survey_, *verdict, parts,
      [self, verdict, bytes](const std::optional<RangeReader::Pieces>& got) {
        --self->under_way_;
        self->bytes_in_hand_ -= bytes;
        if (!got) return;
        for (const Piece& piece : *got | std::views::values) {
          self->bytes_in_hand_ += piece.bytes.size();
          self->obtained_.push_back(piece);
        }
      },
      [self] { return may_be_refilled(self->context_, self->range_); });
}

}  // namespace trainline
