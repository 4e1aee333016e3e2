#include "files/store/piece_file.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "files/file_system.h"
#include "files/names.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

constexpr int kMostTries = 8;  // To get through a file that changes while it is being read.
constexpr std::size_t kMostProblems = 8;

std::runtime_error keeps_changing(const fs::path& path) {
  return std::runtime_error(path.string() + " keeps changing while it is being read");
}

Unrecognised of_another_run(const fs::path& path) {
  return Unrecognised{path.string() + " is a file of another run or hall. Move it away"};
}

Unrecognised is_being_read(const fs::path& path) {
  return Unrecognised{
      path.string() +
      " must change, but a program may have it open and it cannot be copied. Close it, "
      "or make room for twice its size"};
}

std::size_t block_trains_in(const Seal& seal) {
  std::size_t trains = 0;
  for (const Seal::Entry& entry : seal.entries) trains += entry.info.block.count;
  return trains;
}

std::string copy_name(FileKey key) { return open_name(key) + ".part"; }

}  // namespace

PieceFile::PieceFile(RunFolders& folders, FileKey key)
    : folders_(folders), key_(key), folder_(folders.path(key.range.run)) {}

void PieceFile::store(std::span<const Piece> pieces) {
  const Lock lock(mutex_);
  append(open_or_create(), pieces);
}

std::optional<Piece> PieceFile::read(const PieceKey& key) {
  Lock lock(mutex_);
  for (int tries = 0; tries < kMostTries; ++tries) {
    const auto file = open_for(Need::records, lock);
    const auto found = log_.records.find(key);
    if (!file || found == log_.records.end()) return std::nullopt;
    const RecordEntry record = found->second.entry();
    const std::uint64_t generation = generation_;

    lock.unlock();
    if (auto piece = read_record(*file, record.piece_offset(), record.info)) return piece;
    lock.lock();

    const auto current = log_.records.find(key);
    if (generation == generation_ && current != log_.records.end() &&
        current->second.offset == record.offset) {
      report(fmt::format("the piece at byte {} fails its checksum", record.offset));
      reopen();
      log_.drop(key);
      has_unread_ = has_unread_ || file->has_bad_sector();
      ++generation_;
      sync_name();
      return std::nullopt;
    }
  }
  throw keeps_changing(path());
}

std::vector<Piece> PieceFile::read_at_once(std::span<const PieceKey> keys) {
  constexpr std::uint64_t kMostBytes = 8 << 20;
  Lock lock(mutex_);
  const auto file = open_for(Need::records, lock);
  std::vector<RecordEntry> records;
  for (const PieceKey& key : keys) {
    const auto found = log_.records.find(key);
    if (!file || found == log_.records.end()) return {};
    records.push_back(found->second.entry());
  }
  lock.unlock();
  const auto [first, last] = std::ranges::minmax(records, {}, &RecordEntry::offset);
  if (last.end() - first.offset > kMostBytes) return {};
  const Bytes stretch = file->read(first.offset, last.end() - first.offset);
  std::vector<Piece> pieces;
  for (const RecordEntry& record : records) {
    if (record.end() > last.end()) return {};
    const Bytes bytes =
        stretch.slice(record.piece_offset() - first.offset, record.info.digest.size);
    if (digest_of(bytes) != record.info.digest) return {};
    pieces.push_back({record.info, bytes});
  }
  return pieces;
}

void PieceFile::list(bool audit, ShelfListing& listing, bool may_have_twins) {
  Lock lock(mutex_);
  seek_twins_ = seek_twins_ || may_have_twins || !broken_.empty();
  if (open_for(audit || has_unread_ ? Need::audit : Need::records, lock)) {
    listing.files[key_] = state();
    for (const std::uint64_t identity : identities_in_the_hall(path(), key_)) {
      listing.identities.emplace(key_, identity);
    }
    for (const auto& [key, record] : log_.records) listing.pieces.push_back(record.info);
  }
  listing.problems.insert(listing.problems.end(), problems_.begin(), problems_.end());
  if (!open_) problems_.clear();  // Otherwise they stand until the file is sealed again.
  for (const std::string& name : broken_) {
    listing.files.try_emplace(key_, State::open);
    listing.problems.push_back((folder_ / name).string() + ": it cannot be opened");
    listing.has_broken_file = true;
  }
  if (state() == State::visible) return;
  for (const auto& [name, seen] : strangers_) {
    if (seen.second == FileOwner::another_run && stamp_of(folder_ / name) == seen.first) {
      listing.problems.emplace_back(of_another_run(folder_ / name).what());
    }
  }
}

bool PieceFile::is_intact_around_pieces() {
  Lock lock(mutex_);
  const auto file = open();
  if (!file || !seal_) return false;
  const Seal seal = *seal_;
  lock.unlock();
  const Log log = seal.log();
  return has_only_records(*file, log, seal.log_end) && !find_damage(*file, seal, log);
}

void PieceFile::seal(std::span<const PieceKey> keep, const std::optional<FileContents>& contents) {
  const std::set<PieceKey> kept(keep.begin(), keep.end());
  const auto holds = [this](const PieceKey& key) { return log_.records.contains(key); };
  Lock lock(mutex_);
  if (open() && seal_ && seal_->contents == encode_contents(contents) &&
      log_.records.size() == kept.size() && std::ranges::all_of(kept, holds)) {
    sync_name();
    return set_broken_aside();
  }

  open_for(Need::checked_records, lock);
  if (const auto lacking = std::ranges::find_if_not(kept, holds); lacking != kept.end()) {
    throw std::runtime_error(fmt::format("cannot seal {}: it lacks a piece of train {}",
                                         (folder_ / open_name(key_)).string(),
                                         raw(lacking->train)));
  }
  const std::uint64_t generation = generation_;
  const bool existed = !name_.empty();
  DiskFile opened = open_or_create();
  if (existed && generation != generation_) throw keeps_changing(path());
  const bool visible = state() == State::visible;
  DiskFile file = reopen_to_write(std::move(opened));
  sync_name();  // No name may say that the file is sealed while it changes.

  ++generation_;
  for (auto next = log_.records.begin(); next != log_.records.end();) {
    const PieceKey key = (next++)->first;
    if (!kept.contains(key)) log_.drop(key);
  }
  std::optional<Seal> seal;
  try {
    seal = write_seal(file, key_, log_, contents, folders_.label(key_.range.run));
    commit(file, file.stamp().size);
  } catch (const std::runtime_error&) {
    roll_back(file, end_of(log_));
    throw;
  }
  log_.junk = {seal->log_end};
  has_unread_ = false;
  rename(visible && contents ? seal->visible_name() : sealed_name(key_));
  block_trains_ = block_trains_in(*seal);
  seal_ = std::move(seal);
  problems_.clear();
  sync_name();
  set_broken_aside();
}

void PieceFile::set_visible(bool visible) {
  const Lock lock(mutex_);
  if (open() && seal_ && seal_->processing) {
    rename(visible ? seal_->visible_name() : sealed_name(key_));
  } else if (visible) {
    throw std::runtime_error((folder_ / sealed_name(key_)).string() + " is not sealed as HDF5");
  }
  sync_name();
}

void PieceFile::remove() {
  const Lock lock(mutex_);
  const std::vector<std::string> names = find_names();
  forget();
  problems_.clear();
  for (const std::string& name : names) fs::remove(folder_ / name);
  if (stamp_of(folder_ / copy_name(key_))) fs::remove(folder_ / copy_name(key_));
  set_broken_aside();
  folders_.sync_removal(key_.range.run);
}

bool PieceFile::exists() {
  const Lock lock(mutex_);
  return !find_names().empty();
}

std::optional<std::uint64_t> PieceFile::identity() {
  const Lock lock(mutex_);
  const std::vector<std::string> names = find_names();
  return names.empty() ? std::nullopt : identity_of(folder_ / names.front());
}

std::optional<fs::path> PieceFile::real_path() {
  const Lock lock(mutex_);
  const std::vector<std::string> names = find_names();
  if (names.empty()) return std::nullopt;
  std::error_code error;
  fs::path real = fs::canonical(folder_ / names.front(), error);
  return error ? std::nullopt : std::optional(std::move(real));
}

PieceFile::State PieceFile::state() const {
  if (!seal_) return State::open;
  return name_ == sealed_name(key_) ? State::sealed : State::visible;
}

// Those under which this run's file is there. The first is the one to keep, so it is no link to
// another of them.
std::vector<std::string> PieceFile::find_names() {
  std::vector<std::string> names = possible_names(key_);
  broken_.clear();
  std::erase_if(names, [this](const std::string& name) {
    try {
      const std::optional<FileStamp> stamp = stamp_of(folder_ / name);
      return !stamp || owner_under(name, *stamp) != FileOwner::this_run;
    } catch (const std::system_error&) {
      if (!is_broken(folder_ / name)) throw;
      broken_.insert(name);
      return true;
    }
  });
  const auto stands_alone = [this, all = names](const std::string& name) {
    return !fs::is_symlink(folder_ / name) || std::ranges::none_of(all, [&](const auto& other) {
      return other != name && fs::equivalent(folder_ / name, folder_ / other);
    });
  };
  if (names.size() > 1) std::ranges::stable_partition(names, stands_alone);
  return names;
}

FileOwner PieceFile::owner_under(const std::string& name, const FileStamp& stamp) {
  if (name == name_ && stamp == stamp_) return FileOwner::this_run;
  if (const auto seen = strangers_.find(name);
      seen != strangers_.end() && seen->second.first == stamp) {
    return seen->second.second;
  }
  const FileOwner owner = owner_of(folder_ / name, key_, folders_.label(key_.range.run));
  // It has been damaged beyond recognition.
  if (name == name_ && owner != FileOwner::another_run) return FileOwner::this_run;
  if (owner == FileOwner::another_run || owner == FileOwner::nobody) {
    strangers_[name] = {stamp, owner};
  }
  return owner;
}

// Call before the file takes this name. What has it now may be the file's own wreck.
void PieceFile::make_way(const std::string& name) {
  const fs::path taken = folder_ / name;
  if (broken_.contains(name)) {
    if (name != open_name(key_)) return set_broken_aside();
    // Nothing has replaced its pieces yet.
    if (is_taken(folder_ / sealed_name(key_))) {
      throw std::system_error(EIO, std::generic_category(), "cannot open " + taken.string());
    }
    fs::rename(taken, folder_ / sealed_name(key_));
    broken_.erase(name);
    broken_.insert(sealed_name(key_));
    return;
  }
  const std::optional<FileStamp> stamp = stamp_of(taken);
  const FileOwner owner = stamp ? owner_under(name, *stamp) : FileOwner::this_run;
  if (owner == FileOwner::this_run) return;
  if (owner == FileOwner::another_run) throw of_another_run(taken);
  set_aside(name);
}

void PieceFile::set_aside(const std::string& name) {
  const fs::path taken = folder_ / name;
  const std::optional<FileStamp> stamp = stamp_of(taken);
  if (!stamp) return;
  const std::string aside = fmt::format("{}.aside-{}", taken.string(), stamp->inode);
  fs::rename(taken, aside);
  spdlog::warn("{} cannot be read as this run's file, and is kept as {}", taken.string(), aside);
}

// A failure is the file's, and must not count against its disk.
void PieceFile::set_broken_aside() {
  for (; !broken_.empty(); broken_.erase(broken_.begin())) {
    try {
      set_aside(*broken_.begin());
    } catch (const std::system_error& error) {
      throw Unrecognised(
          fmt::format("{} can be neither opened nor moved away: {}. Check its file system",
                      (folder_ / *broken_.begin()).string(), error.code().message()));
    }
  }
}

// Brings what is remembered into line with the disk. Nothing if there is no file.
std::optional<DiskFile> PieceFile::open(DiskFile::Mode mode) {
  try {
    return open_by_name(mode);
  } catch (const std::system_error&) {
    if (name_.empty() || !is_broken(path())) throw;
  }
  forget();
  return open_by_name(mode);
}

std::optional<DiskFile> PieceFile::open_by_name(DiskFile::Mode mode) {
  // The file has many possible names. While it is as it was, only a listing tries the others.
  const bool is_known =
      !std::exchange(seek_twins_, false) && !name_.empty() && stamp_of(path()) == stamp_;
  const std::vector<std::string> names = is_known ? std::vector{name_} : find_names();
  if (names.empty()) {
    if (!name_.empty()) report("it was removed");
    forget();
    return std::nullopt;
  }
  DiskFile file(folder_ / names.front(), mode);
  if (name_ != names.front() || stamp_ != file.stamp()) load(file, names.front());
  require_own(log_, path());
  for (const std::string& twin : std::span(names).subspan(1)) absorb(twin);
  if (names.size() > 1) return DiskFile(path(), mode);
  return file;
}

DiskFile PieceFile::open_or_create() {
  if (auto file = open(DiskFile::Mode::existing)) return *std::move(file);
  make_way(open_name(key_));
  DiskFile file = folders_.create(key_.range.run, open_name(key_));
  folders_.index(key_.range.run).note(key_);
  load(file, open_name(key_));
  checked_ = stamp_.size == 0;
  return file;
}

std::optional<DiskFile> PieceFile::open_for(Need need, Lock& lock) {
  for (int tries = 0; tries < kMostTries;) {
    auto file = open();
    if (!file || (need != Need::audit && checked_) || (need == Need::records && seal_)) return file;
    if (scanning_) {
      scan_ended_.wait(lock);
    } else {
      if (scan(*file, lock)) return file;
      ++tries;
    }
  }
  throw keeps_changing(path());
}

void PieceFile::require_own(const Log& log, const fs::path& file) {
  if (log.records.empty()) return;
  if (has_trains_of_another(log, folders_.label(key_.range.run))) throw of_another_run(file);
}

void PieceFile::load(const DiskFile& file, const std::string& name) {
  const FileStamp stamp = file.stamp();
  const bool says_sealed = name != open_name(key_);
  const auto seal = says_sealed ? read_seal(file, key_) : std::nullopt;
  const bool replaced = seal_ && seal && seal_ != seal;
  ++generation_;
  name_ = name;
  name_synced_ = false;
  checked_ = false;
  seal_ = seal;
  open_ = !seal;
  stamp_ = {};  // So that the next call loads it again if this one throws.
  for (const auto& [key, record] : std::exchange(log_, {}).records) expected_.insert(key);
  if (seal) {
    if (replaced) report("it was replaced");
    expected_.clear();
    block_trains_ = block_trains_in(*seal);
    log_ = seal->log();
    log_.junk = {seal->log_end};
    // The other prefix would misstate the data.
    if (name != sealed_name(key_)) {
      rename(seal->processing ? seal->visible_name() : sealed_name(key_));
    }
  } else if (says_sealed) {
    report("it was cut short or replaced, or its index or footer has changed");
    rename(open_name(key_));
  }
  stamp_ = stamp;
}

// Restoring a backup can leave one file under two names. Neither's pieces may be lost.
void PieceFile::absorb(const std::string& twin) {
  if (twin == name_) return;
  const DiskFile other(folder_ / twin, DiskFile::Mode::read_only);
  const Log others = scan_log(other, key_, other.stamp().size);
  require_own(others, other.path());
  DiskFile own(path(), DiskFile::Mode::read_only);
  own.sync();
  if (!checked_ && !seal_) {
    take_scan(own, scan_log(own, key_, stamp_.size), stamp_.size);
    require_own(log_, path());
  }
  const auto differs = [this](const auto& entry) {
    const auto held = log_.records.find(entry.first);
    return held != log_.records.end() && held->second.info.digest != entry.second.info.digest;
  };
  // Such as a fetched file whose frames were converted.
  if (is_exdf_name(twin) && std::ranges::any_of(others.records, differs)) {
    strangers_[twin] = {other.stamp(), FileOwner::nobody};
    return;
  }
  spdlog::warn("{} is a second copy of {}; merging them", other.path().string(), path().string());
  const auto read_from = [](const DiskFile& file, const Record& record) {
    return read_record(file, record.piece_offset(), record.info);
  };
  for (const auto& [key, record] : others.records) {
    const auto held = log_.records.find(key);
    if (held != log_.records.end() && read_from(own, held->second)) continue;
    const std::optional<Piece> piece = read_from(other, record);
    if (!piece) throw keeps_changing(other.path());
    append(DiskFile(path(), DiskFile::Mode::existing), {&*piece, 1});
  }
  sync_name();
  fs::remove(other.path());
}

// False if the file changed meanwhile. Appends go on beyond the part that is being scanned.
bool PieceFile::scan(DiskFile& file, Lock& lock) {
  const std::uint64_t generation = generation_;
  const std::optional<Seal> seal = seal_;
  const std::uint64_t end = seal ? seal->log_end : stamp_.size;
  Log scanned;
  std::optional<std::string> damage;
  std::exception_ptr failure;
  scanning_ = true;
  lock.unlock();
  try {
    file.sync();  // First, so that the bytes that pass the check are bytes that will last.
    scanned = scan_log(file, key_, end);
    if (seal) damage = find_damage(file, *seal, scanned);
  } catch (...) {
    failure = std::current_exception();
  }
  lock.lock();
  scanning_ = false;
  scan_ended_.notify_all();
  if (failure) std::rethrow_exception(failure);
  open();
  if (generation != generation_) return false;

  if (damage) {
    report(*damage);
    reopen();
  }
  take_scan(file, std::move(scanned), end);
  require_own(log_, path());
  if (!seal_) sync_name();
  return true;
}

void PieceFile::take_scan(const DiskFile& file, Log scanned, std::uint64_t end) {
  has_unread_ = file.has_bad_sector();
  for (auto& [key, record] : log_.records) {
    if (record.offset >= end) {
      scanned.add(std::move(record));
    } else {
      expected_.insert(key);
    }
  }
  scanned.junk.insert(log_.junk.lower_bound(end), log_.junk.end());
  log_ = std::move(scanned);
  const auto lost = std::ranges::count_if(
      std::exchange(expected_, {}), [this](auto& key) { return !log_.records.contains(key); });
  if (lost > 0 && problems_.empty()) report(fmt::format("{} of its pieces are damaged", lost));
  checked_ = true;
}

void PieceFile::forget() {
  ++generation_;
  name_.clear();
  seal_.reset();
  log_ = {};
  expected_.clear();
  checked_ = false;
  has_unread_ = false;
  open_ = false;
}

void PieceFile::append(DiskFile opened, std::span<const Piece> pieces) {
  DiskFile file = reopen_to_write(std::move(opened));
  const std::uint64_t size = stamp_.size;
  const std::optional<RunLabel> owner = size == 0 ? folders_.label(key_.range.run) : std::nullopt;
  try {
    if (owner) {
      const Bytes first_page = zeroed_pages(kPage);
      mark_first_page(first_page, *owner);
      file.write(0, {&first_page, 1});
    }
    std::vector<Record> records = append_records(file, append_offset(size), pieces);
    commit(file, page_ceil(records.back().end()));
    for (Record& record : records) log_.add(std::move(record));
  } catch (const std::runtime_error&) {
    roll_back(file, size);
    throw;
  }
}

// Makes what was just written durable, and makes sure that it went to the file of that name.
void PieceFile::commit(DiskFile& file, std::uint64_t size) {
  file.sync();
  sync_name();
  const FileStamp stamp = file.stamp();
  if (stamp.size != size || stamp_of(path()) != stamp) {
    stamp_ = {};
    throw std::runtime_error(path().string() + " was removed or changed while being written");
  }
  stamp_ = stamp;
}

// Spares a rescan after a failed write. If this fails too, the stamp is stale, which forces one.
void PieceFile::roll_back(DiskFile& file, std::uint64_t size) {
  if (stamp_ == FileStamp{}) return;
  stamp_ = {};
  try {
    file.truncate(size);
    stamp_ = file.stamp();
  } catch (const std::runtime_error& error) {
    spdlog::warn("{}", error.what());
  }
}

void PieceFile::reopen() {
  if (!seal_) return;
  rename(open_name(key_));
  was_hdf5_ = seal_->processing.has_value();
  seal_.reset();
  ++generation_;
}

// Whoever opened the file while it was HDF5 keeps it as it is, and a copy takes its place. If
// no copy can be made, the write waits until it is known that no reader is there.
DiskFile PieceFile::reopen_to_write(DiskFile file) {
  const auto has_room = [this] { return fs::space(folder_).available >= 2 * stamp_.size; };
  if (state() == State::visible && !has_room() && file.is_open_elsewhere() != false) {
    throw is_being_read(path());  // Under the name that it has for its readers.
  }
  reopen();
  if (!was_hdf5_) return file;
  was_hdf5_ = file.is_open_elsewhere() != false;
  if (!was_hdf5_) return file;
  const fs::path copy = folder_ / copy_name(key_);
  try {
    if (!has_room()) throw std::runtime_error("it has no room");
    fs::copy_file(path(), copy, fs::copy_options::overwrite_existing);
    DiskFile(copy, DiskFile::Mode::existing).sync();
  } catch (const std::runtime_error&) {
    fs::remove(copy);
    throw is_being_read(path());
  }
  fs::rename(copy, path());
  was_hdf5_ = false;
  name_synced_ = false;
  ++generation_;
  DiskFile fresh(path(), DiskFile::Mode::existing);
  stamp_ = fresh.stamp();
  return fresh;
}

void PieceFile::rename(const std::string& name) {
  if (name == name_) return;
  make_way(name);
  fs::rename(path(), folder_ / name);
  folders_.index(key_.range.run).note(key_);
  name_ = name;
  name_synced_ = false;
  open_ = name == open_name(key_);
}

void PieceFile::sync_name() {
  if (name_synced_ || name_.empty()) return;
  folders_.sync(key_.range.run);
  name_synced_ = true;
}

void PieceFile::report(const std::string& what) {
  const std::string problem = fmt::format("{}: {}", path().string(), what);
  if (problems_.size() == kMostProblems) return;
  spdlog::warn("{}", problem);
  problems_.push_back(problem);
}

}  // namespace trainline
