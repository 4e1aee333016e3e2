#include "storage/guarded_shelf.h"
#include "catalog/run_folder_name.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

namespace trainline {
namespace {

using Lock = std::scoped_lock<std::mutex>;

std::string folder_of(RunId run) { return "its folder runs/" + run_folder_name(run); }

}  // namespace

// Lasts while a call may make a file in a run's folder, which is by then recognised and labelled.
class GuardedShelf::Writing {
 public:
  Writing(GuardedShelf& shelf, RunId run) : shelf_(shelf), run_(run) {
    const Lock lock(shelf_.mutex_);
    ++shelf_.writing_[run_];
  }
  Writing(const Writing&) = delete;
  Writing& operator=(const Writing&) = delete;
  ~Writing() {
    const Lock lock(shelf_.mutex_);
    if (--shelf_.writing_[run_] == 0) shelf_.writing_.erase(run_);
  }

  void admit() const {
    shelf_.require_own_disk();
    const std::optional<RunLabel> label = shelf_.disk_.run_label(run_);
    if (const std::string why = shelf_.objection(run_, label); !why.empty()) {
      throw Unrecognised(why);
    }
    const std::optional<KnownRun> run = shelf_.known(run_);
    if (!run || run->gone) throw Unrecognised(fmt::format("run {} was deleted", run_number(run_)));
    if (label) return;
    shelf_.disk_.set_run_label(run_, run->label);
    const Lock lock(shelf_.mutex_);
    shelf_.awaiting_label_.erase(run_);
  }

 private:
  GuardedShelf& shelf_;
  RunId run_;
};

void GuardedShelf::know(HallId hall, std::map<RunId, KnownRun> runs) {
  const Lock lock(mutex_);
  if (hall != belief_.hall) {
    belief_ = {.hall = hall};
    awaiting_label_.clear();
  }
  runs_ = std::move(runs);
}

void GuardedShelf::know(RunId run, KnownRun known) {
  const Lock lock(mutex_);
  runs_[run] = std::move(known);
}

void GuardedShelf::know(const PieceKey& key, Digest digest) {
  const Lock lock(mutex_);
  if (const auto run = runs_.find(key.range.run); run != runs_.end()) {
    run->second.digests[key] = digest;
  }
}

GuardedShelf::Belief GuardedShelf::belief() {
  const Lock lock(mutex_);
  return belief_;
}

std::optional<KnownRun> GuardedShelf::known(RunId run, bool with_digests) {
  const Lock lock(mutex_);
  const auto found = runs_.find(run);
  if (found == runs_.end()) return std::nullopt;
  return with_digests ? found->second : KnownRun{found->second.label, found->second.gone};
}

// ---- Recognising

GuardedShelf::Findings GuardedShelf::examine(const std::optional<Mount>& vouched, DiskId fresh,
                                             BlankUntil blank_until) {
  Findings found{.mount = disk_.mount()};
  const Belief before = belief();
  if (found.mount != before.mount) {
    const Lock lock(mutex_);
    awaiting_label_.clear();
  }
  const std::optional<DiskLabel>& disk = found.mount.label;
  const bool may_be_ours = before.hall != HallId{} && (!disk || disk->hall == before.hall);
  for (const RunId run : disk_.run_folders()) {
    found.highest_run = run;
    ++found.run_folders;
    const std::optional<RunLabel> label = disk_.run_label(run);
    if (label) found.labels[run] = *label;
    if (!may_be_ours) continue;
    if (std::string why = objection(run, label); !why.empty()) {
      found.unrecognised[run] = std::move(why);
    }
  }
  found.standing = standing_of(found, vouched == found.mount);
  if (disk_.mount() != found.mount) throw Unrecognised("its folder has just been replaced");
  if (found.standing == Standing::own) write_labels(found, fresh, blank_until);

  const Lock lock(mutex_);
  if (belief_.hall != before.hall) found.standing = Standing::unconfirmed;
  belief_.standing = found.standing;
  belief_.mount = found.mount;
  return found;
}

void GuardedShelf::make_folders(const std::map<RunId, RunLabel>& runs) {
  for (const auto& [run, label] : runs) {
    const bool is_there = std::ranges::count(disk_.run_folders(), run) != 0;
    const std::optional<DiskLabel> disk = disk_.mount().label;
    if (!is_there && disk && disk->hall == label.hall && disk->node == node_) {
      disk_.set_run_label(run, label);
    }
  }
}

Standing GuardedShelf::standing_of(const Findings& found, bool is_vouched_for) {
  const HallId hall = belief().hall;
  const std::optional<DiskLabel>& disk = found.mount.label;
  if (disk && hall != HallId{} && disk->hall != hall) return Standing::foreign;
  if (disk && disk->node != node_) return Standing::misplaced;
  if (hall == HallId{} || !is_vouched_for) return Standing::unconfirmed;
  if (disk || found.unrecognised.empty()) return Standing::own;

  // It has no label, and some runs that the catalog does not know. Something must speak for it.
  if (disk_.mark().index != 0) return Standing::own;
  const auto is_recognised = [&](RangeKey range) {
    return !found.unrecognised.contains(range.run);
  };
  return std::ranges::any_of(disk_.ranges(), is_recognised) ? Standing::own : Standing::foreign;
}

// A full disk takes no label, and must still let its runs be read and deleted.
void GuardedShelf::write_labels(Findings& found, DiskId fresh, BlankUntil blank_until) {
  try {
    for (const RunId run : found.labels | std::views::keys) {
      if (!found.unrecognised.contains(run)) remove_folder_if_gone(run);
    }
    if (!found.mount.label) {
      const DiskLabel label{belief().hall, node_, fresh, blank_until};
      disk_.set_label(label);
      if (const Mount now = disk_.mount(); now.label == label) found.mount = now;
    }
    for (const RunId run : disk_.run_folders()) {
      const Writing writing(*this, run);
      const std::optional<KnownRun> ours = known(run);
      if (!ours || ours->gone || disk_.run_label(run) || !objection(run, {}).empty()) continue;
      if (disk_.mount() != found.mount) return;
      disk_.set_run_label(run, ours->label);
      found.labels[run] = ours->label;
      const Lock lock(mutex_);
      awaiting_label_.erase(run);
    }
  } catch (const std::runtime_error& error) {
    found.failure = error.what();
  }
}

std::string GuardedShelf::objection(RunId run, const std::optional<RunLabel>& label) {
  const std::optional<KnownRun> ours = known(run);
  if (label && label->hall != belief().hall) {
    return fmt::format("{} belongs to another hall, {}", folder_of(run), in_hex(label->hall));
  }
  if (!ours) return folder_of(run) + " holds a run that the catalog does not know";
  if (label ? label->run == ours->label.run : has_contents_of(run)) return {};
  if (!label && ours->gone) {
    return folder_of(run) + " has the number of a deleted run, but no label to prove that it is it";
  }
  return fmt::format("{} holds another run than this hall's run {}", folder_of(run),
                     run_number(run));
}

// For a folder without a label. The first range that says anything decides: a ledger block or
// constants by their checksums, and pieces by their train IDs. An empty folder is anybody's.
bool GuardedShelf::has_contents_of(RunId run) {
  if (const Lock lock(mutex_); awaiting_label_.contains(run)) return true;
  const std::vector<RangeKey> ranges = disk_.ranges_of(run);
  if (ranges.empty()) return true;
  const KnownRun ours = known(run, true).value_or(KnownRun{});
  bool has_pieces = false;
  for (const RangeKey range : ranges) {
    bool agrees = false;
    for (const PieceInfo& piece : disk_.list(range, false).pieces) {
      has_pieces = true;
      const auto digest = ours.digests.find(piece.key);
      const bool is_known = digest != ours.digests.end();
      const bool is_same = is_known && digest->second == piece.digest;
      if (!ours.label.fits(piece.key)) return false;
      if (piece.key.part.kind == Part::Kind::ledger && is_known && !is_same) return false;
      agrees = agrees || is_same || is_of_train(piece.key.part);
    }
    if (!agrees) continue;
    if (!disk_.run_label(run)) {
      const Lock lock(mutex_);
      awaiting_label_.insert(run);
    }
    return true;
  }
  return !has_pieces;
}

void GuardedShelf::require_own_disk() {
  const Belief now = belief();
  if (now.standing != Standing::own || disk_.mount() != now.mount) {
    throw Unrecognised("its folder is not known to be its own");
  }
}

// Readers check every piece against the catalog, so doubt is enough to let them read.
void GuardedShelf::require_readable(RunId run) {
  const Belief now = belief();
  if (now.hall == HallId{}) return;
  const Mount mount = disk_.mount();
  if (mount.label ? mount.label->hall != now.hall
                  : now.standing == Standing::foreign && mount == now.mount) {
    throw Unrecognised("its folder is not this hall's");
  }
  if (!known(run)) return;
  if (const std::string why = objection(run, disk_.run_label(run)); !why.empty()) {
    throw Unrecognised(why);
  }
}

void GuardedShelf::require_own_run(RunId run) {
  require_own_disk();
  if (const std::string why = objection(run, disk_.run_label(run)); !why.empty()) {
    throw Unrecognised(why);
  }
}

// Without a catalog, a node may go on with a run that its labels show it to have been recording.
bool GuardedShelf::fits_a_labelled_run(const PieceKey& key) {
  if (belief().hall != HallId{} || !is_of_train(key.part)) return false;
  const std::optional<DiskLabel> disk = disk_.mount().label;
  const std::optional<RunLabel> run = disk_.run_label(key.range.run);
  return disk && run && disk->node == node_ && run->hall == disk->hall && run->fits(key);
}

// No call begins to write to a run that is gone. One that began earlier is followed by a removal.
void GuardedShelf::remove_folder_if_gone(RunId run) {
  if (!known(run).value_or(KnownRun{}).gone) return;
  if (const Lock lock(mutex_); writing_.contains(run)) return;
  disk_.remove_run_folder(run);
}

// ---- Shelf

std::vector<RangeKey> GuardedShelf::ranges() {
  std::vector<RangeKey> ranges = disk_.ranges();
  std::map<RunId, bool> is_ours;
  std::erase_if(ranges, [&](RangeKey range) {
    const auto [entry, is_new] = is_ours.try_emplace(range.run);
    if (is_new) entry->second = objection(range.run, disk_.run_label(range.run)).empty();
    return !entry->second;
  });
  return ranges;
}

void GuardedShelf::store(std::span<const Piece> pieces) {
  if (pieces.empty()) return;
  const Writing writing(*this, pieces.front().info.key.range.run);
  if (!fits_a_labelled_run(pieces.front().info.key)) writing.admit();
  disk_.store(pieces);
}

std::optional<Piece> GuardedShelf::read(const PieceKey& key) {
  require_readable(key.range.run);
  return disk_.read(key);
}

std::vector<Piece> GuardedShelf::read_together(std::span<const PieceKey> keys) {
  require_readable(keys.front().range.run);
  return disk_.read_together(keys);
}

std::vector<PieceInfo> GuardedShelf::list_stranded(RangeKey range) {
  require_readable(range.run);
  return disk_.list_stranded(range);
}

std::optional<Piece> GuardedShelf::read_stranded(const PieceKey& key) {
  require_readable(key.range.run);
  return disk_.read_stranded(key);
}

ShelfListing GuardedShelf::list(RangeKey range, bool audit) {
  require_readable(range.run);
  return disk_.list(range, audit);
}

ShelfListing GuardedShelf::audit_around_pieces(RangeKey range) {
  require_readable(range.run);
  return disk_.audit_around_pieces(range);
}

void GuardedShelf::seal(FileKey file, std::span<const PieceKey> keep,
                        const std::optional<FileContents>& contents) {
  const Writing writing(*this, file.range.run);
  writing.admit();
  disk_.seal(file, keep, contents);
}

void GuardedShelf::set_visible(FileKey file, bool visible) {
  require_own_run(file.range.run);
  disk_.set_visible(file, visible);
}

void GuardedShelf::remove(FileKey file) {
  require_own_run(file.range.run);
  disk_.remove(file);
  remove_folder_if_gone(file.range.run);
}

Shelf::Flags GuardedShelf::raise_flags(const std::vector<FileKey>& files) {
  if (files.empty()) return {};
  require_own_run(files.front().range.run);
  return disk_.raise_flags(files);
}

// A promise is written before any catalog is served, so the label has to do.
void GuardedShelf::replace_catalog(HallId hall, const std::string& snapshot) {
  const std::optional<DiskLabel> label = disk_.mount().label;
  if (!label || label->hall != hall || label->node != node_) require_own_disk();
  disk_.replace_catalog(hall, snapshot);
}

void GuardedShelf::append_to_catalog(std::span<const std::string> entries) {
  require_own_disk();
  disk_.append_to_catalog(entries);
}

}  // namespace trainline
