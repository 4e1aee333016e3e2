#include "files/store/disk_shelf.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <boost/container_hash/hash.hpp>

#include <algorithm>
#include <chrono>
#include <list>
#include <map>
#include <set>

#include "files/checked_archive.h"
#include "files/file_system.h"
#include "files/names.h"
#include "files/part_file.h"
#include "files/store/piece_file.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

// How many files' indexes stay in memory: about 1 MB each for the hall's detector. Open files have
// their own allowance, so that a sweep over sealed ones cannot make them need a scan.
constexpr std::size_t kMostOpenFiles = 2048;
constexpr std::size_t kMostOtherFiles = 96;
// The index of a file of blocks grows with its trains. Once idle, it counts as one for each so
// many.
constexpr std::size_t kTrainsCountedAsOne = 2048;
constexpr Duration kIdleAfter = 10s;

constexpr const char* kMarkName = "catalog-mark";

std::vector<FileKey> possible_files(RangeKey range) {
  std::vector<FileKey> files{{range, parity_part(0)}, file_of(ledger_key(range))};
  const auto kind = range.is_constants() ? Part::Kind::constants : Part::Kind::module;
  for (std::uint8_t module = 0; module < ModuleSet::kCapacity; ++module) {
    files.push_back({range, {kind, module}});
  }
  return files;
}

bool is_possible(FileKey file) { return std::ranges::count(possible_files(file.range), file) > 0; }

}  // namespace

// At most one PieceFile for each key, of which the least recently used are forgotten.
class DiskShelf::Files {
 public:
  explicit Files(const fs::path& node_dir) : label(node_dir), folders(node_dir) {}

  std::shared_ptr<PieceFile> get(FileKey key) {
    const std::scoped_lock lock(mutex_);
    auto [place, is_new] = places_.try_emplace(key);
    if (is_new) {
      place->second =
          recent_.insert(recent_.begin(), {key, std::make_shared<PieceFile>(folders, key), {}});
    } else {
      recent_.splice(recent_.begin(), recent_, place->second);
    }
    place->second->used_at = Clock::now();
    auto file = place->second->file;
    if (is_new) trim();
    return file;
  }

  bool remembers(FileKey key) {
    const std::scoped_lock lock(mutex_);
    return places_.contains(key);
  }

  LabelFile<DiskLabel> label;
  RunFolders folders;

 private:
  using Clock = std::chrono::steady_clock;
  struct Entry {
    FileKey key;
    std::shared_ptr<PieceFile> file;
    Clock::time_point used_at;
  };
  using Recent = std::list<Entry>;

  void trim() {
    std::size_t open = 0;
    std::size_t others = 0;
    const Clock::time_point idle_before = Clock::now() - kIdleAfter;
    for (auto next = recent_.begin(); next != recent_.end();) {
      const auto& [key, file, used_at] = *next;
      const bool is_open = file->is_open();
      if (is_open) {
        ++open;
      } else {
        others += 1 + (used_at < idle_before ? file->block_trains() / kTrainsCountedAsOne : 0);
      }
      const bool too_many = is_open ? open > kMostOpenFiles : others > kMostOtherFiles;
      if (too_many && file.use_count() == 1) {
        places_.erase(key);
        next = recent_.erase(next);
      } else {
        ++next;
      }
    }
  }

  std::mutex mutex_;
  Recent recent_;  // Newest first.
  std::map<FileKey, Recent::iterator> places_;
};

DiskShelf::DiskShelf(fs::path node_dir, KeepPrivate keep_private)
    : node_dir_(std::move(node_dir)),
      keep_private_(std::move(keep_private)),
      files_(std::make_unique<Files>(node_dir_)) {}

DiskShelf::~DiskShelf() = default;

std::vector<RangeKey> DiskShelf::ranges() { return files_->folders.ranges(); }

void DiskShelf::store(std::span<const Piece> pieces) {
  if (pieces.empty()) return;
  const FileKey file = file_of(pieces.front().info.key);
  for (const Piece& piece : pieces) {
    check(file_of(piece.info.key) == file, "pieces that are stored together share a file");
  }
  if (!is_possible(file)) throw std::runtime_error("a piece's key names no file");
  limit_.watch([&] { files_->get(file)->store(pieces); });
}

std::optional<Piece> DiskShelf::read(const PieceKey& key) {
  if (!is_possible(file_of(key))) return std::nullopt;
  return files_->get(file_of(key))->read(key);
}

std::vector<Piece> DiskShelf::read_together(std::span<const PieceKey> keys) {
  std::vector<Piece> pieces = files_->get(file_of(keys.front()))->read_at_once(keys);
  return pieces.size() == keys.size() ? pieces : Shelf::read_together(keys);
}

ShelfListing DiskShelf::list(RangeKey range, bool audit) {
  files_->folders.sync_once(range.run);
  const std::multiset<FileKey> seen = files_->folders.index(range.run).files_of(range);
  ShelfListing listing;
  for (const FileKey file : possible_files(range)) {
    // A file that is being renamed can slip past the index, but it is then remembered.
    if (seen.contains(file) || files_->remembers(file)) {
      try {
        files_->get(file)->list(audit, listing, /*may_have_twins=*/seen.count(file) != 1);
      } catch (const Unrecognised& stranger) {
        listing.problems.emplace_back(stranger.what());
      }
    }
  }
  std::ranges::sort(listing.pieces);
  return listing;
}

bool DiskShelf::has(FileKey file) {
  const fs::path folder = files_->folders.path(file.range.run);
  const auto exists = [&, names = possible_names(file)] {
    return std::ranges::any_of(names, [&](const auto& name) { return is_taken(folder / name); });
  };
  if (is_taken(folder / open_name(file))) return true;  // This must not wait for a write to it.
  // A rename can slip between the look-ups.
  return (exists() || (files_->remembers(file) && exists())) && files_->get(file)->exists();
}

std::optional<std::uint64_t> DiskShelf::identity(FileKey file) {
  return files_->get(file)->identity();
}

std::optional<std::uint64_t> DiskShelf::identity(RunId run) {
  return identity_of(files_->folders.path(run));
}

ShelfListing DiskShelf::list_file(FileKey file) {
  ShelfListing listing;
  files_->get(file)->list(/*audit=*/false, listing);
  return listing;
}

ShelfListing DiskShelf::audit_around_pieces(RangeKey range) {
  ShelfListing listing = list(range, /*audit=*/false);
  const auto is_sound = [this](const auto& file) {
    return files_->get(file.first)->is_intact_around_pieces();
  };
  if (std::ranges::all_of(listing.files, is_sound)) return listing;
  return list(range, /*audit=*/true);  // It finds the damage, and deals with it.
}

void DiskShelf::seal(FileKey file, std::span<const PieceKey> keep,
                     const std::optional<FileContents>& contents) {
  limit_.watch([&] {
    files_->get(file)->seal(keep, file.part.kind == Part::Kind::module ? contents : std::nullopt);
  });
}

void DiskShelf::set_visible(FileKey file, bool visible) { files_->get(file)->set_visible(visible); }

void DiskShelf::remove(FileKey file) { files_->get(file)->remove(); }

Shelf::Flags DiskShelf::raise_flags(const std::vector<FileKey>& files) {
  const FileFlags::Paths paths = real_paths_of(files);
  return paths.empty() ? Flags{} : flags_.raise(files.front().range, paths);
}

bool DiskShelf::shows_any(const Flags& flags, const std::vector<FileKey>& beside) {
  return FileFlags::shows_any(real_paths_of(beside), flags);
}

FileFlags::Paths DiskShelf::real_paths_of(const std::vector<FileKey>& files) {
  FileFlags::Paths paths;
  for (const FileKey file : files) {
    if (!has(file)) continue;
    if (const auto path = files_->get(file)->real_path()) paths.insert(*path);
  }
  return paths;
}

void DiskShelf::probe() {
  const fs::path label = node_dir_ / kLabelName;
  if (stamp_of(label)) std::ignore = DiskFile(label, DiskFile::Mode::read_only).read(0, 1);
}

std::uint64_t DiskShelf::free_bytes() {
  fs::create_directories(node_dir_);
  return limit_.is_reached() ? 0 : free_bytes_at(node_dir_);
}

std::uint64_t DiskShelf::device() {
  fs::create_directories(node_dir_);
  return file_system_of(node_dir_) + 1;
}

// A label's file tells a copy of the folder from the folder itself. Without one, the folder must.
Mount DiskShelf::mount() {
  auto [label, stamp] = files_->label.get();
  if (!stamp) {
    fs::create_directories(node_dir_);
    struct stat status {};
    if (::stat(node_dir_.c_str(), &status) != 0) {
      throw std::system_error(errno, std::generic_category(),
                              "cannot look up " + node_dir_.string());
    }
    stamp = FileStamp{.device = status.st_dev, .inode = status.st_ino};
  }
  if (keep_private_) keep_private_(node_dir_);
  return {label, boost::hash_value(std::tie(stamp->device, stamp->inode, stamp->modified_ns))};
}

void DiskShelf::set_label(const DiskLabel& label) {
  files_->label.set(label);
  sync_folder(node_dir_ / "..");
}

std::vector<RunId> DiskShelf::run_folders() { return files_->folders.runs(); }

std::vector<RangeKey> DiskShelf::ranges_of(RunId run) { return files_->folders.ranges_of(run); }

std::optional<RunLabel> DiskShelf::run_label(RunId run) { return files_->folders.label(run); }

void DiskShelf::set_run_label(RunId run, const RunLabel& label) {
  limit_.watch([&] { files_->folders.set_label(run, label); });
}

void DiskShelf::remove_run_folder(RunId run) { files_->folders.remove(run); }

CatalogMark DiskShelf::mark() {
  const fs::path path = node_dir_ / kMarkName;
  if (!stamp_of(path)) return {};
  const DiskFile file(path, DiskFile::Mode::read_only);
  const std::size_t size = to_checked_archive(CatalogMark{}).size();
  const auto mark = from_checked_archive<CatalogMark>(file.read(0, size).text());
  if (!mark) spdlog::warn("{} is damaged, and counts as empty", path.string());
  return mark.value_or(CatalogMark{});
}

std::vector<std::string> DiskShelf::read_catalog() { return catalog_file_.read_catalog(); }

void DiskShelf::replace_catalog(HallId hall, const std::string& snapshot) {
  limit_.watch([&] { catalog_file_.replace_catalog(hall, snapshot); });
}

void DiskShelf::append_to_catalog(std::span<const std::string> entries) {
  limit_.watch([&] { catalog_file_.append_to_catalog(entries); });
}

}  // namespace trainline
