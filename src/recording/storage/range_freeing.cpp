// What a pass does with the frames of a range that is in the archive.

#include <algorithm>
#include <ranges>

#include "storage/range_repair.h"

namespace trainline {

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

}  // namespace trainline
