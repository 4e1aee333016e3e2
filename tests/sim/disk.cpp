#include "sim/disk.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <stdexcept>
#include <utility>

#include "sim/show.h"

namespace trainline::sim {

using State = ShelfListing::State;

namespace {

std::uint64_t bytes_of(const Disk::File& file) {
  std::uint64_t bytes = file.state == State::open ? 0 : Disk::kPageBytes;
  for (const auto& [key, record] : file.records) {
    bytes += Disk::kPageBytes + record.piece.bytes.size();
  }
  return bytes;
}

std::vector<RangeKey> ranges_in(const auto& files) {
  std::vector<RangeKey> found;
  for (const auto& [name, file] : files) {
    if (found.empty() || found.back() != name.range) found.push_back(name.range);
  }
  return found;
}

}  // namespace

void Disk::remount() {
  writes_left_.reset();
  for (auto& [name, file] : image_.files) {
    for (auto& [key, record] : file.records) record.checked = false;
  }
}

void Disk::mourn(const File& file) {
  harmed = true;
  for (const auto& [key, record] : file.records) {
    if (!record.damaged) destroyed[key] = record.piece;
  }
}

void Disk::replace(Image image) {
  for (const auto& [name, file] : image_.files) mourn(file);
  exchange(std::move(image));
}

Disk::Image Disk::exchange(Image image) {
  harmed = true;
  ++place_;
  for (const Image* each : {&image_, &image}) {
    for (const auto& [name, file] : each->files) changed_.insert(name);
  }
  return std::exchange(image_, std::move(image));
}

void Disk::cover_with(Image image) {
  aside = image_;
  replace(std::move(image));
}

// As with a backup that brings a file back under a second name, neither's pieces are lost.
namespace {

// A ledger keeps its key when a verdict is revised, which only ever adds saved modules.
bool is_revision(const Piece& piece, const Piece& of) {
  const auto saved_modules = [](const Piece& ledger) {
    std::size_t count = 0;
    for (const Verdict& verdict : decode_ledger(ledger.bytes).value_or(LedgerBlock{})) {
      count += verdict.present().size();
    }
    return count;
  };
  return piece.info.key.part.kind == Part::Kind::ledger && saved_modules(piece) > saved_modules(of);
}

}  // namespace

void Disk::uncover() {
  const Image cover = exchange(std::exchange(aside, std::nullopt).value());
  if (cover.is_strangers) return;
  image_.run_labels.insert(cover.run_labels.begin(), cover.run_labels.end());
  for (const auto& [name, file] : cover.files) {
    for (const auto& [key, record] : file.records) {
      const Piece* own = intact(key);
      if (record.damaged || (own != nullptr && !is_revision(record.piece, *own))) continue;
      change(name).records[key] = record;
      change(name).state = State::open;
    }
  }
}

void Disk::rot(const PieceKey& key) {
  if (intact(key) == nullptr) return;
  harmed = true;
  destroyed[key] = *intact(key);
  image_.files[file_of(key)].records[key].damaged = true;
}

void Disk::lose(FileKey file) {
  changed_.insert(file);
  mourn(image_.files[file]);
  image_.files.erase(file);
}

void Disk::lose_drive(unsigned drive) {
  world_.note("FAULT {} loses its drive {}", name_, drive);
  for (const auto& [name, file] : std::map(image_.files)) {
    if (file.drive == drive) lose(name);
  }
  lost_drives_.insert(drive);
  lost_a_drive = true;
  report_.has_none = lost_drives_.size() == drives;
  report_.lacks_until = world_.wall();
  ++report_.changes;
}

void Disk::replace_drive(unsigned drive) {
  lost_drives_.erase(drive);
  report_.has_none = false;
  ++report_.changes;
}

const Piece* Disk::Image::intact(const PieceKey& key) const {
  const auto file = files.find(file_of(key));
  if (file == files.end()) return nullptr;
  const auto record = file->second.records.find(key);
  const bool good = record != file->second.records.end() && !record->second.damaged;
  return good ? &record->second.piece : nullptr;
}

const FileContents* Disk::Image::visible(FileKey name) const {
  const auto file = files.find(name);
  const bool shows = file != files.end() && file->second.state == State::visible;
  return shows && file->second.contents ? &*file->second.contents : nullptr;
}

std::uint64_t Disk::used_bytes() const {
  for (const FileKey name : std::exchange(changed_, {})) {
    const auto file = image_.files.find(name);
    const std::uint64_t bytes = file == image_.files.end() ? 0 : bytes_of(file->second);
    used_ += bytes - std::exchange(counted_[name], bytes);
  }
  return used_;
}

Disk::File& Disk::change(FileKey name) {
  changed_.insert(name);
  if (report_.has_none) throw std::runtime_error("none of its disks can be written to");
  const auto [entry, is_new] = image_.files.try_emplace(name);
  if (is_new) {
    const std::vector<unsigned> working = (IndexSet::first(drives) - lost_drives_).members();
    entry->second.drive = working[image_.files.size() % working.size()];
  }
  return entry->second;
}

bool Disk::write_fails(bool needs_room) {
  if (image_.is_strangers) world_.fail("{} writes to another hall's folder", name_);
  if (writes_left_ == 0U) return true;
  if (writes_left_) --*writes_left_;
  const bool lacks_room = needs_room && free_bytes() < kPageBytes;
  ran_out = ran_out || lacks_room;
  return health == Health::failing || lacks_room;
}

// A write that fails may have taken effect all the same.
void Disk::write(bool needs_room, const Action& effect) {
  const bool fails = write_fails(needs_room);
  if (!fails || world_.random.percent(30)) effect();
  if (fails) throw std::runtime_error("input/output error");
}

void Disk::begin_read() {
  between_calls();
  if (health == Health::failing && world_.random.percent(50)) {
    throw std::runtime_error("input/output error");
  }
}

std::vector<RangeKey> Disk::ranges() {
  begin_read();
  return ranges_in(image_.files);
}

void Disk::store(std::span<const Piece> pieces) {
  between_calls();
  if (pieces.empty()) return;
  const FileKey name = file_of(pieces.front().info.key);
  const bool fails = write_fails(true);
  File& file = change(name);
  file.state = State::open;
  file.contents.reset();
  for (const Piece& piece : pieces) {
    const PieceKey& key = piece.info.key;
    if (file_of(key) != name) world_.fail("{} stores to two files in one call", name_);
    if (digest_of(piece.bytes) != piece.info.digest) {
      world_.fail("{} stores {} under the wrong checksum", name_, show(key));
    }
    if (is_of_train(key.part)) on_written(piece.bytes.size());
    // Until the fsync, sectors reach the disk in any order.
    if (fails && (intact(key) != nullptr || world_.random.percent(40))) continue;
    const bool torn = fails && world_.random.percent(50);
    file.records[key] = {{piece.info, Bytes::copy_of(piece.bytes.span())}, torn, !fails};
    if (!torn) destroyed.erase(key);
    if (world_.traces(Trace::events)) {
      world_.note("{} {} {}", name_, torn ? "tears" : "stores", show(key));
    }
  }
  if (fails) throw std::runtime_error("input/output error");
}

std::optional<Piece> Disk::read(const PieceKey& key) {
  begin_read();
  if (const Piece* piece = intact(key)) {
    return Piece{piece->info, Bytes::copy_of(piece->bytes.span())};
  }
  const auto file = image_.files.find(file_of(key));
  if (file != image_.files.end() && file->second.records.erase(key) != 0) {
    change(file->first).state = State::open;
  }
  return std::nullopt;
}

ShelfListing Disk::list(RangeKey range, bool audit) {
  begin_read();
  ShelfListing listing{.lacks_a_disk = !lost_drives_.empty()};
  for (auto entry = image_.files.lower_bound({range, {}});
       entry != image_.files.end() && entry->first.range == range; ++entry) {
    File& file = entry->second;
    const bool open = file.state == State::open;
    const auto dropped = std::erase_if(file.records, [&](const auto& record) {
      return record.second.damaged && (audit || (open && !record.second.checked));
    });
    if (dropped != 0) {
      change(entry->first).state = State::open;
      listing.problems.push_back(show(entry->first) + " is damaged");
    }
    listing.files[entry->first] = file.state;
    for (const auto& [key, record] : file.records) listing.pieces.push_back(record.piece.info);
  }
  return listing;
}

void Disk::seal(FileKey name, std::span<const PieceKey> keep,
                const std::optional<FileContents>& contents) {
  between_calls();
  for (const PieceKey& key : keep) {
    const auto file = image_.files.find(name);
    if (file == image_.files.end() || !file->second.records.contains(key)) {
      throw std::runtime_error("the file lacks a piece that it should keep");
    }
  }
  write(true, [&] {
    File& file = change(name);
    std::vector<PieceInfo> sound;
    const auto dropped = std::erase_if(file.records, [&](const auto& record) {
      if (std::ranges::find(keep, record.first) != keep.end()) return false;
      if (!record.second.damaged) sound.push_back(record.second.piece.info);
      return true;
    });
    file.contents = contents;
    // Like a real one, it loses its .h5 name when it ceases to be HDF5.
    if (file.state == State::open || !contents) file.state = State::sealed;
    if (world_.traces(Trace::events)) {
      world_.note("{} seals {}, keeping {} and dropping {}", name_, show(name), keep.size(),
                  dropped);
    }
    if (dropped != 0) on_dropped(name.range, sound);
    if (file.state == State::visible) on_visible(name, file);
  });
}

void Disk::set_visible(FileKey name, bool visible) {
  between_calls();
  const auto found = image_.files.find(name);
  if (found == image_.files.end() || found->second.state == State::open) {
    if (visible) throw std::runtime_error("the file is not sealed");
    return;
  }
  write(false, [&] {
    found->second.state = visible ? State::visible : State::sealed;
    if (world_.traces(Trace::events)) {
      world_.note("{} {} {}", name_, visible ? "shows" : "hides", show(name));
    }
    if (visible) on_visible(name, found->second);
  });
}

void Disk::remove(FileKey name) {
  between_calls();
  write(false, [&] {
    const auto file = image_.files.extract(name);
    if (!file) return;
    changed_.insert(name);
    std::vector<PieceInfo> sound;
    for (const auto& record : file.mapped().records | std::views::values) {
      if (!record.damaged) sound.push_back(record.piece.info);
    }
    if (world_.traces(Trace::events)) world_.note("{} removes {}", name_, show(name));
    on_dropped(name.range, sound);
  });
}

std::uint64_t Disk::free_bytes() {
  if (health == Health::full) return 0;
  return capacity ? *capacity - std::min(*capacity, used_bytes()) : 1ULL << 40U;
}

CatalogMark Disk::mark() {
  begin_read();
  return image_.mark;
}

std::vector<std::string> Disk::read_catalog() {
  begin_read();
  return image_.catalog;
}

void Disk::replace_catalog(HallId /*hall*/, const std::string& snapshot) {
  catalog_place_.reset();
  write(false, [&] { image_.catalog = {snapshot}; });
  catalog_place_ = place_;
}

void Disk::append_to_catalog(std::span<const std::string> entries) {
  if (std::exchange(catalog_place_, std::nullopt) != place_) {
    throw std::runtime_error("the copy of the catalog has been changed or removed");
  }
  write(false,
        [&] { image_.catalog.insert(image_.catalog.end(), entries.begin(), entries.end()); });
  catalog_place_ = place_;
}

void Disk::set_label(const DiskLabel& label) {
  write(true, [&] { image_.label = image_.label.value_or(label); });
}

std::vector<RunId> Disk::run_folders() {
  std::set<RunId> runs;
  for (const RangeKey range : ranges()) runs.insert(range.run);
  for (const auto& [run, label] : image_.run_labels) runs.insert(run);
  return {runs.begin(), runs.end()};
}

std::vector<RangeKey> Disk::ranges_of(RunId run) {
  begin_read();
  return ranges_in(
      std::ranges::subrange(image_.files.lower_bound({{run, 0}, {}}),
                            image_.files.upper_bound(file_of(constants_key(run, UINT8_MAX)))));
}

std::optional<RunLabel> Disk::run_label(RunId run) {
  const auto found = image_.run_labels.find(run);
  return found == image_.run_labels.end() ? std::nullopt : std::optional(found->second);
}

void Disk::set_run_label(RunId run, const RunLabel& label) {
  between_calls();
  write(true, [&] { image_.run_labels.try_emplace(run, label); });
}

void Disk::remove_run_folder(RunId run) {
  const auto file = image_.files.lower_bound({{run, 0}, {}});
  if (file != image_.files.end() && file->first.range.run == run) return;
  write(false, [&] { image_.run_labels.erase(run); });
}

}  // namespace trainline::sim
