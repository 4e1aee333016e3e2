// How a pass seals its files, and tells the catalog.

#include <algorithm>
#include <ranges>
#include <utility>

#include "catalog/gathering.h"
#include "storage/range_repair.h"

namespace trainline {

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
// While `run wait` waits for the range, files show before their nodes hold them.
bool RangeRepair::may_change_names() const {
  return !placement_.sealed || placement_.settled() || !ungathered_modules(placement_).empty();
}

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
  if (contents && may_change_names()) shelf.set_visible(file, true);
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
