#include "disks/disk_array.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "disks/aliases.h"
#include "disks/disk_call.h"

namespace trainline {
namespace {

using Lock = std::scoped_lock<std::mutex>;
using State = ShelfListing::State;

constexpr std::size_t kMostLocated = 4096;
constexpr int kMostListings = 3;
// One file can hang while its disk passes every probe.
constexpr Duration kLongestWrite = 20s;

Unrecognised disks_have_changed() { return Unrecognised{"one of its disks has just come or gone"}; }

bool is_stray(const DiskSet::View& view, const VolumePtr& volume) {
  return std::ranges::find(view.members, volume, &DiskSet::Member::volume)->duty ==
         DiskSet::Duty::leaving;
}

}  // namespace

DisksReport DiskArray::disks() {
  DisksReport report = disks_.report();
  strays_.add_to(report);
  return report;
}

void DiskArray::back_up_catalog() {
  const std::optional<DiskLabel> owner = home_.mount().label;
  if (!owner) return;
  for (const auto& [volume, its_backup] : disks_.backups()) {
    const auto renew = [backup = its_backup, hall = owner->hall](Shelf& /*shelf*/) {
      backup->renew(hall);
    };
    try {
      DiskCall(disks_, volume, renew).get(kLongestWrite);
    } catch (const DiskOut&) {
      continue;
    } catch (const DiskFull&) {
      continue;
    }
  }
}

// Only the files of the newest range go on growing.
std::uint64_t DiskArray::free_bytes() {
  Volumes growing;
  std::unique_lock lock(mutex_);
  RangeKey newest;
  for (const auto& [file, head] : heads_) {
    if (!is_of_train(file.part)) continue;
    if (std::exchange(newest, file.range) != file.range) growing.clear();
    growing.push_back(head.volume);
  }
  lock.unlock();
  return disks_.room_bytes(growing);
}

// ---- Labels

Mount DiskArray::mount() {
  const Mount mount = home_.mount();
  disks_.set_owner(mount.label);
  return mount;
}

void DiskArray::set_label(const DiskLabel& label) {
  home_.set_label(label);
  disks_.set_owner(label);
  disks_.await_looks();
}

std::optional<RunLabel> DiskArray::run_label(RunId run) {
  const auto folders = call_all(disks_, disks_.view(), [run](LabelledShelf& shelf) {
    const std::optional<RunLabel> label = shelf.run_label(run);
    return std::pair(label, !label && !shelf.ranges_of(run).empty());
  });
  std::optional<RunLabel> agreed;
  bool lacks_one = false;
  for (const auto& [label, has_unlabelled_files] : folders | std::views::values) {
    if (label && agreed && label != agreed) return RunLabel{agreed->hall};
    if (label) agreed = label;
    lacks_one |= has_unlabelled_files;
  }
  if (!agreed || lacks_one) return std::nullopt;
  const Lock lock(mutex_);
  return labels_[run] = *agreed;
}

// It goes to the folders that have files, or else to one disk. Others get it with their first file.
void DiskArray::set_run_label(RunId run, const RunLabel& label) {
  {
    const Lock lock(mutex_);
    labels_[run] = label;
  }
  const View view = disks_.view();
  const auto labelled = call_all(disks_, view, [run, label](LabelledShelf& shelf) {
    if (!shelf.run_label(run) && shelf.ranges_of(run).empty()) return false;
    shelf.set_run_label(run, label);
    return true;
  });
  if (std::ranges::count(labelled | std::views::values, true) != 0) return;
  for (const DiskSet::Member& member : view.members) {
    if (member.duty != DiskSet::Duty::listed) continue;
    try {
      return DiskCall(disks_, member.volume, labeller(run)).get();
    } catch (const DiskOut&) {
      continue;
    } catch (const DiskFull&) {
      continue;
    }
  }
  throw std::runtime_error("none of its disks can be written to");
}

std::function<void(LabelledShelf&)> DiskArray::labeller(RunId run) {
  const Lock lock(mutex_);
  const auto known = labels_.find(run);
  if (known == labels_.end()) return [](LabelledShelf& /*shelf*/) {};
  return [run, label = known->second](LabelledShelf& shelf) {
    if (shelf.run_label(run) == label) return;
    if (!shelf.ranges_of(run).empty() && shelf.run_label(run) != label) throw disks_have_changed();
    shelf.set_run_label(run, label);
  };
}

void DiskArray::remove_run_folder(RunId run) {
  const std::optional<RunLabel> label = run_label(run);
  call_all(disks_, disks_.view(), [run, label](LabelledShelf& shelf) {
    const std::optional<RunLabel> own = shelf.run_label(run);
    if (!own || own == label) shelf.remove_run_folder(run);
    return true;
  });
}

// ---- Listing and reading

template <class Item, class Work>
std::vector<Item> DiskArray::union_of(const Work& work) {
  std::set<Item> all;
  for (const auto& [volume, items] : call_all(disks_, disks_.view(), work)) {
    all.insert(items.begin(), items.end());
  }
  return {all.begin(), all.end()};
}

std::vector<RangeKey> DiskArray::ranges() {
  return union_of<RangeKey>([](Shelf& shelf) { return shelf.ranges(); });
}

std::vector<RunId> DiskArray::run_folders() {
  return union_of<RunId>([](LabelledShelf& shelf) { return shelf.run_folders(); });
}

std::vector<RangeKey> DiskArray::ranges_of(RunId run) {
  return union_of<RangeKey>([run](LabelledShelf& shelf) { return shelf.ranges_of(run); });
}

ShelfListing DiskArray::list(RangeKey range, bool audit) {
  return list_all(range, [range, audit](Shelf& shelf) { return shelf.list(range, audit); });
}

ShelfListing DiskArray::audit_around_pieces(RangeKey range) {
  return list_all(range, [range](Shelf& shelf) { return shelf.audit_around_pieces(range); });
}

ShelfListing DiskArray::list_all(RangeKey range, const std::function<ShelfListing(Shelf&)>& work) {
  const auto joins = [&] {
    const Lock lock(mutex_);
    return joins_[range];
  };
  ShelfListing all{.lacks_a_disk = disks_.report().lacks_a_disk};
  std::map<PieceKey, PieceInfo> pieces;
  for (int tries = 0; tries < kMostListings; ++tries) {
    const std::uint64_t before = joins();
    all.files.clear();
    all.identities.clear();
    pieces.clear();
    const View view = without_aliases(disks_, disks_.view().of(range), range.run);
    for (auto& [volume, listing] : call_all(disks_, view, work)) {
      all.is_astray |= is_stray(view, volume) && !listing.files.empty();
      all.has_broken_file |= listing.has_broken_file;
      all.identities.merge(listing.identities);
      std::set<FileKey> heads;
      for (const auto& [file, state] : listing.files) {
        if (head_of(file) == volume) heads.insert(file);
        const auto [entry, is_first] = all.files.try_emplace(file, state);
        const bool is_visible = state == State::visible || entry->second == State::visible;
        if (!is_first) entry->second = is_visible ? State::visible : State::open;
      }
      for (const PieceInfo& piece : listing.pieces) {
        const auto entry = pieces.try_emplace(piece.key, piece).first;
        if (heads.contains(file_of(piece.key))) entry->second = piece;
      }
      std::ranges::move(listing.problems, std::back_inserter(all.problems));
    }
    if (joins() == before) break;
  }
  std::ranges::copy(pieces | std::views::values, std::back_inserter(all.pieces));
  all.is_astray &= !all.has_broken_file;  // It would move as an empty one.
  return all;
}

VolumePtr DiskArray::head_of(FileKey file) {
  const Lock lock(mutex_);
  const auto head = heads_.find(file);
  return head == heads_.end() || head->second.volume->is_out ? nullptr : head->second.volume;
}

// The members that have the file under any name, even through a link to another's.
DiskArray::View DiskArray::showing(FileKey file, View view) {
  std::set<VolumePtr> found;
  for (const auto& [volume, has] :
       call_all(disks_, view, [file](DiskShelf& shelf) { return shelf.has(file); })) {
    if (has) found.insert(volume);
  }
  std::erase_if(view.members, [&](const auto& it) { return !found.contains(it.volume); });
  return view;
}

// The head is first, since it has the newest version of a piece.
DiskArray::Volumes DiskArray::locate(FileKey file, const View& view) {
  const VolumePtr head = head_of(file);
  Volumes volumes;
  for (const DiskSet::Member& member : without_aliases(disks_, showing(file, view), file).members) {
    volumes.insert(member.volume == head ? volumes.begin() : volumes.end(), member.volume);
  }
  const Lock lock(mutex_);
  if (located_.size() == kMostLocated) located_.clear();
  return located_[file] = volumes;
}

DiskArray::Volumes DiskArray::last_located(FileKey file) {
  const Lock lock(mutex_);
  const auto found = located_.find(file);
  return found == located_.end() ? Volumes{} : found->second;
}

std::optional<Piece> DiskArray::read(const PieceKey& key) {
  for (const bool is_fresh : {false, true}) {
    const FileKey file = file_of(key);
    for (const VolumePtr& volume : is_fresh ? locate(file, disks_.view()) : last_located(file)) {
      try {
        auto piece =
            DiskCall(disks_, volume, [key](Shelf& shelf) { return shelf.read(key); }).get();
        if (piece) return piece;
      } catch (const DiskOut&) {
        continue;
      }
    }
  }
  return std::nullopt;
}

std::vector<Piece> DiskArray::read_together(std::span<const PieceKey> keys) {
  const FileKey file = file_of(keys.front());
  Volumes volumes = last_located(file);
  if (volumes.empty()) volumes = locate(file, disks_.view());
  if (volumes.size() != 1) return Shelf::read_together(keys);
  try {
    std::vector<Piece> pieces = DiskCall(disks_, volumes.front(),
                                         [own = std::vector(keys.begin(), keys.end())](
                                             Shelf& shelf) { return shelf.read_together(own); })
                                    .get();
    return pieces.size() == keys.size() ? pieces : Shelf::read_together(keys);
  } catch (const DiskOut&) {
    return Shelf::read_together(keys);
  }
}

std::vector<PieceInfo> DiskArray::list_stranded(RangeKey range) {
  std::vector<PieceInfo> pieces;
  for (const auto& files : disks_.stranded()) {
    std::ranges::copy(files->list(disks_.threads(), range), std::back_inserter(pieces));
  }
  return pieces;
}

std::optional<Piece> DiskArray::read_stranded(const PieceKey& key) {
  for (const auto& files : disks_.stranded()) {
    if (std::optional<Piece> piece = files->read(disks_.threads(), key)) return piece;
  }
  return std::nullopt;
}

// ---- Writing

void DiskArray::store(std::span<const Piece> pieces) {
  if (pieces.empty()) return;
  const FileKey file = file_of(pieces.front().info.key);
  std::uint64_t bytes = 0;
  for (const Piece& piece : pieces) bytes += piece.bytes.size();
  std::set<VolumePtr> refused;
  std::string failure = "none of its disks can be written to";
  std::exception_ptr protection;
  while (true) {
    const VolumePtr volume = choose_head(file, bytes, refused);
    if (!volume && protection) std::rethrow_exception(protection);
    if (!volume) throw std::runtime_error(failure);
    try {
      return write(file, volume, pieces, bytes);
    } catch (const DiskOut& error) {
      failure = error.what();
    } catch (const DiskFull& error) {
      failure = error.what();
    } catch (const std::system_error& error) {
      if (!is_refusal(error.code())) throw;
      protection = std::current_exception();
    }
    refused.insert(volume);
  }
}

void DiskArray::note_keepers(RangeKey range, StorageSet nodes) {
  const Lock lock(mutex_);
  keepers_[range] = nodes;
}

StorageSet DiskArray::keepers_of(RangeKey range) {
  const Lock lock(mutex_);
  return keepers_[range];
}

VolumePtr DiskArray::choose_head(FileKey file, std::uint64_t bytes,
                                 const std::set<VolumePtr>& refused) {
  const View all = disks_.view().of(file.range);
  View view = all;
  const auto leave_out_refused = [&] {
    std::erase_if(view.members, [&](const auto& it) { return refused.contains(it.volume); });
  };
  if (head_of(file)) {
    leave_out_refused();
    const Lock lock(mutex_);
    if (const Choice choice = best_disk(file, bytes, view); !choice.is_new) return choice.volume;
  }

  const Volumes parts = locate(file, all);
  const std::vector<std::size_t> places =
      spread_of(disks_, all, file.range).places_for(all.self, keepers_of(file.range));
  view.members.clear();
  for (std::size_t index = 0; index < all.members.size(); ++index) {
    DiskSet::Member member = all.members[index];
    const bool is_place = std::ranges::count(places, index) != 0;
    if (is_place) member.duty = DiskSet::Duty::listed;
    if (is_place || parts == Volumes{member.volume}) view.members.push_back(member);
  }
  if (view.members.empty() && !disks_.report().has_none) {
    throw Unrecognised("another node's files of the range have yet to move off its disks");
  }
  leave_out_refused();
  std::unique_lock lock(mutex_);
  const Choice choice = best_disk(file, bytes, view);
  if (!choice.volume) return nullptr;
  if (parts.size() > 1 && !is_stray(all, choice.volume)) {
    lock.unlock();
    drop_copied_strays(file, all, choice.volume);
    lock.lock();
  }
  if (choice.is_new) {
    if (is_of_train(file.part)) chosen_at_[choice.volume->disk] = ++choices_;
    located_.erase(file);
  }
  heads_[file] = {choice.volume};
  return choice.volume;
}

// Its copy is about to be opened, and other nodes would then take the stray for one that has none.
void DiskArray::drop_copied_strays(FileKey file, const View& view, const VolumePtr& head) {
  const std::vector<FilePart> parts = parts_on(locate(file, view), file, view);
  for (const FilePart& part : parts) {
    if (!part.is_stray || part.volume == view.lasting) continue;
    DiskCall(disks_, head, labeller(file.range.run)).get();
    gather_parts(disks_, parts, part.keys(), head);
    remove_spare(disks_, file, part.volume, head);
  }
}

std::vector<FilePart> DiskArray::parts_on(const Volumes& volumes, FileKey file, const View& view) {
  std::vector<FilePart> parts;
  for (const VolumePtr& volume : volumes) {
    const auto list = [file](DiskShelf& shelf) { return shelf.list_file(file); };
    parts.push_back({volume, DiskCall(disks_, volume, list).get(), is_stray(view, volume)});
  }
  return parts;
}

// A stray goes on growing where it is, and moves when it is sealed.
DiskArray::Choice DiskArray::best_disk(FileKey file, std::uint64_t bytes, const View& view) {
  const auto head = heads_.find(file);
  const bool has_head = head != heads_.end() && !head->second.volume->is_out;
  const Volumes own = has_head ? Volumes{head->second.volume} : located_[file];
  Volumes volumes;
  std::vector<DiskOffer> offers;
  for (auto [volume, duty, offer, device, owner] : view.members) {
    const bool may_stay = duty == DiskSet::Duty::leaving && own == Volumes{volume};
    if (duty != DiskSet::Duty::listed && !may_stay) continue;
    // Nodes that share their disks begin with different ones.
    offer.chosen_at = chosen_at_[volume->disk] * view.members.size() +
                      (volume->disk + view.self) % view.members.size();
    for (auto other = heads_.lower_bound({file.range, {}});
         other != heads_.end() && other->first.range == file.range; ++other) {
      const bool is_rival = other->first != file && is_of_train(other->first.part);
      offer.files += is_rival && other->second.volume == volume ? 1 : 0;
    }
    volumes.push_back(volume);
    offers.push_back(offer);
  }
  const auto present = std::ranges::find_first_of(volumes, own);
  const std::optional<std::size_t> chosen =
      present == volumes.end() ? choose_disk(offers, bytes)
                               : choose_disk(offers, bytes, present - volumes.begin(),
                                             has_head && head->second.was_late);
  if (!chosen) return {};
  return {volumes[*chosen], present == volumes.end() || *present != volumes[*chosen]};
}

void DiskArray::write(FileKey file, const VolumePtr& volume, std::span<const Piece> pieces,
                      std::uint64_t bytes) {
  disks_.begin_write(*volume);
  DiskCall call(disks_, volume,
                [label = labeller(file.range.run),
                 own = std::vector(pieces.begin(), pieces.end())](LabelledShelf& shelf) {
                  label(shelf);
                  shelf.store(own);
                });
  try {
    call.get(kLongestWrite);
  } catch (const std::runtime_error&) {
    disks_.end_write(*volume, 0, false, false);
    throw;
  }
  disks_.end_write(*volume, bytes, is_of_train(file.part), call.was_late());
  const Lock lock(mutex_);
  heads_[file] = {volume, call.was_late()};
}

// ---- Sealing and removing. Only what the caller's listing covered may be touched.

void DiskArray::begin_changes(RangeKey range) {
  const std::uint64_t changes = disks_.view().changes;
  const Lock lock(mutex_);
  begun_[range] = changes;
}

DiskArray::View DiskArray::view_to_change(RangeKey range) {
  View view = disks_.view().of(range);
  const Lock lock(mutex_);
  const auto begun = begun_.find(range);
  if (begun == begun_.end() || begun->second != view.changes) throw disks_have_changed();
  return view;
}

DiskArray::Volumes DiskArray::locate_to_change(FileKey file, const View& view) {
  Volumes volumes = locate(file, view);
  view_to_change(file.range);  // One may have failed to answer.
  return volumes;
}

void DiskArray::seal(FileKey file, std::span<const PieceKey> keep,
                     const std::optional<FileContents>& contents) {
  const View view = view_to_change(file.range);
  const Volumes volumes = locate_to_change(file, view);
  if (volumes.size() != 1 || is_stray(view, volumes.front())) {
    return join(file, keep, contents, {});
  }
  try {
    DiskCall(disks_, volumes.front(),
             [file, own = std::vector(keep.begin(), keep.end()), contents](Shelf& shelf) {
               shelf.seal(file, own, contents);
             })
        .get();
    forget(file);
  } catch (const DiskFull&) {
    join(file, keep, contents, {volumes.front()});
  }
}

// The other parts are removed only once the whole file is durable. A crash before that leaves them
// to be joined again.
void DiskArray::join(FileKey file, std::span<const PieceKey> keep,
                     const std::optional<FileContents>& contents, std::set<VolumePtr> refused) {
  const View view = view_to_change(file.range);
  const std::vector<FilePart> parts = parts_on(locate_to_change(file, view), file, view);
  const auto is_any = [&](State state) {
    return std::ranges::any_of(parts, [&](const FilePart& it) {
      return it.listing.files.contains(file) && it.listing.files.at(file) == state;
    });
  };
  const bool is_visible = is_any(State::visible);
  const std::vector<std::size_t> clear = spread_of(disks_, view, file.range).clear_disks(view.self);
  std::set<VolumePtr> unwanted = refused;
  for (std::size_t index = 0; index < view.members.size(); ++index) {
    if (view.members[index].duty == DiskSet::Duty::listed &&
        std::ranges::count(clear, index) == 0) {
      unwanted.insert(view.members[index].volume);
    }
  }
  VolumePtr target = place_to_join(view, parts, keep, unwanted);
  const bool strays_stay = !target;
  if (!target && (parts.size() != 1 || is_any(State::open) || strays_.may_double(file.range))) {
    target = place_to_join(view, parts, keep, refused);
  }
  if (!target && parts.size() == 1 && refused.empty()) target = parts.front().volume;
  if (!target) throw std::runtime_error("none of its disks has room to seal a file");
  try {
    DiskCall(disks_, target, labeller(file.range.run)).get();
    gather_parts(disks_, parts, keep, target);
    DiskCall(
        disks_, target,
        [file, own = std::vector(keep.begin(), keep.end()), contents, is_visible](Shelf& shelf) {
          shelf.seal(file, own, contents);
          if (is_visible && contents) shelf.set_visible(file, true);
        })
        .get();
  } catch (const DiskFull&) {
    refused.insert(target);
    return join(file, keep, contents, std::move(refused));
  }
  {
    const Lock lock(mutex_);
    ++joins_[file.range];
  }
  for (const FilePart& part : parts) {
    if (part.volume == target) continue;
    view_to_change(file.range);
    if (part.is_stray && (strays_stay || part.volume == view.lasting)) {
      keep_stray(part, file, keep, contents);
    } else {
      remove_spare(disks_, file, part.volume, target);
    }
  }
  forget(file);
}

// Sealing it tells the other nodes that its copy is whole. Readers are to find only the copy.
void DiskArray::keep_stray(const FilePart& stray, FileKey file, std::span<const PieceKey> keep,
                           const std::optional<FileContents>& contents) {
  const std::set<PieceKey> kept(keep.begin(), keep.end());
  std::vector<PieceKey> keys = stray.keys();
  std::erase_if(keys, [&](const PieceKey& key) { return !kept.contains(key); });
  DiskCall(
      disks_, stray.volume,
      [file, keys, whole = keys.size() == kept.size() ? contents : std::nullopt](Shelf& shelf) {
        shelf.seal(file, keys, whole);
        shelf.set_visible(file, false);
      })
      .get();
}

void DiskArray::set_visible(FileKey file, bool visible) {
  const View view = view_to_change(file.range);
  Volumes volumes = locate_to_change(file, view);
  if (visible && volumes.size() > 1) {
    std::erase_if(volumes, [&](const VolumePtr& volume) { return is_stray(view, volume); });
  }
  if (visible && volumes.size() != 1) throw Unrecognised("a file has changed since it was sealed");
  for (const VolumePtr& volume : volumes) {
    DiskCall(disks_, volume, [file, visible](Shelf& shelf) {
      shelf.set_visible(file, visible);
    }).get();
  }
}

void DiskArray::remove(FileKey file) {
  const View view = showing(file, view_to_change(file.range));
  view_to_change(file.range);  // One may have failed to answer.
  for (const DiskSet::Member& member : view.members) {
    DiskCall(disks_, member.volume, [file](Shelf& shelf) { shelf.remove(file); }).get();
  }
  forget(file);
}

Shelf::Flags DiskArray::raise_flags(const std::vector<FileKey>& files) {
  const std::vector<std::uint64_t> flags =
      union_of<std::uint64_t>([files](Shelf& shelf) { return shelf.raise_flags(files); });
  return {flags.begin(), flags.end()};
}

void DiskArray::lower_flags(RangeKey range) {
  call_all(disks_, disks_.view(), [range](Shelf& shelf) {
    shelf.lower_flags(range);
    return true;
  });
}

bool DiskArray::shows_any(const Flags& flags, const std::vector<FileKey>& beside) {
  const auto shown = call_all(disks_, disks_.view(), [flags, beside](Shelf& shelf) {
    return shelf.shows_any(flags, beside);
  });
  return std::ranges::count(shown | std::views::values, true) != 0;
}

void DiskArray::forget(FileKey file) {
  const Lock lock(mutex_);
  heads_.erase(file);
  located_.erase(file);
}

}  // namespace trainline
