#include "files/store/run_folders.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "files/names.h"
#include "files/store/file_flags.h"
#include "files/store/seal.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

// Anybody's file may have a module's name. One that cannot be read counts as the node's.
// `proof` is the last that was the node's, which is not read again.
bool is_a_strangers(const fs::path& path, FileKey key, FileStamp& proof) try {
  if (stamp_of(path) == proof) return false;
  const DiskFile file(path, DiskFile::Mode::read_only);
  const std::optional<RunLabel> run = LabelFile<RunLabel>(path.parent_path()).get().label;
  if (!run) return false;
  if (!names_run(file, *run) && !read_seal(file, key)) return !file.has_bad_sector();
  proof = file.stamp();
  return false;
} catch (const std::runtime_error&) {
  return false;
}

std::vector<RangeKey> ranges_in(const fs::path& folder, RunId run,
                                std::map<RangeKey, FileStamp>& proofs,
                                std::optional<std::uint32_t> only = std::nullopt) {
  std::set<RangeKey> ranges;
  std::vector<std::pair<fs::path, FileKey>> doubtful;
  for (const auto& file : entries_of(folder)) {
    const std::string name = file.path().filename();
    const std::uint32_t index = range_index_in(name);
    if (only.value_or(index) != index || ranges.contains({run, index})) continue;
    const auto key = parse_file_name(run, name);
    if (!key || file.is_directory()) continue;
    if (is_exdf_name(name) && file.is_regular_file()) {
      doubtful.emplace_back(file.path(), *key);
    } else {
      ranges.insert(key->range);
    }
  }
  for (const auto& [path, key] : doubtful) {
    if (ranges.contains(key.range) || is_a_strangers(path, key, proofs[key.range])) continue;
    ranges.insert(key.range);
  }
  return {ranges.begin(), ranges.end()};
}

}  // namespace

fs::path RunFolders::path(RunId run) const { return runs_ / run_folder_name(run); }

std::vector<RangeKey> RunFolders::ranges() {
  const std::scoped_lock lock(listings_mutex_);
  std::map<RunId, Listing> listings;
  for (const auto& folder : entries_of(runs_)) {
    const auto run = parse_run_folder_name(folder.path().filename().native());
    if (!run) continue;
    std::error_code error;
    const auto modified = fs::last_write_time(folder, error);
    if (error == std::errc::no_such_file_or_directory) continue;
    if (error) throw fs::filesystem_error("cannot list", folder, error);
    Listing& listing = listings[*run] = std::exchange(listings_[*run], {});
    if (listing.modified == modified) continue;
    const bool settled = fs::file_time_type::clock::now() - modified > kCoarsestFileTime;
    listing.ranges = ranges_in(folder, *run, listing.proofs);
    listing.modified = settled ? std::optional(modified) : std::nullopt;
  }
  listings_ = std::move(listings);

  std::vector<RangeKey> ranges;
  for (const auto& [run, listing] : listings_) {
    ranges.insert(ranges.end(), listing.ranges.begin(), listing.ranges.end());
  }
  return ranges;
}

std::vector<RangeKey> RunFolders::ranges_of(RunId run) const {
  std::map<RangeKey, FileStamp> proofs;
  return ranges_in(path(run), run, proofs);
}

bool RunFolders::has(RangeKey range) const {
  std::map<RangeKey, FileStamp> proofs;
  return !ranges_in(path(range.run), range.run, proofs, range.index).empty();
}

std::vector<RunId> RunFolders::runs() const {
  std::vector<RunId> runs;
  for (const auto& folder : entries_of(runs_)) {
    const auto run = parse_run_folder_name(folder.path().filename().native());
    if (run) runs.push_back(*run);
  }
  std::ranges::sort(runs);
  return runs;
}

LabelFile<RunLabel>& RunFolders::label_file(RunId run) {
  const std::scoped_lock lock(labels_mutex_);
  return labels_.try_emplace(run, path(run)).first->second;
}

FolderIndex& RunFolders::index(RunId run) {
  const std::scoped_lock lock(indexes_mutex_);
  return indexes_.try_emplace(run, path(run), run).first->second;
}

void RunFolders::set_label(RunId run, const RunLabel& label) {
  {
    const std::scoped_lock lock(mutex_);
    if (fs::create_directories(path(run))) anchored_.erase(run);
  }
  label_file(run).set(label);
}

void RunFolders::remove(RunId run) {
  std::vector<fs::path> flags;  // That an earlier process left.
  for (const auto& file : entries_of(path(run))) {
    if (parse_file_name(run, file.path().filename().native())) return;
    if (FileFlags::is_a_flag(file)) flags.push_back(file);
  }
  for (const fs::path& flag : flags) fs::remove(flag);
  fs::remove(path(run) / kLabelName += ".part");
  fs::remove(path(run) / kLabelName);
  sync_removal(run);
}

DiskFile RunFolders::create(RunId run, const std::string& name) {
  const std::scoped_lock lock(mutex_);
  if (fs::create_directories(path(run))) anchored_.erase(run);
  return {path(run) / name, DiskFile::Mode::create};
}

bool RunFolders::is_anchored(RunId run) {
  const std::scoped_lock lock(mutex_);
  return anchored_.contains(run);
}

void RunFolders::sync(RunId run) {
  sync_folder(path(run));
  if (is_anchored(run)) return;
  sync_folder(runs_);
  sync_folder(runs_ / "..");     // The node's folder.
  sync_folder(runs_ / "../..");  // The hall's.
  const std::scoped_lock lock(mutex_);
  anchored_.insert(run);
}

void RunFolders::sync_once(RunId run) {
  if (!is_anchored(run) && fs::is_directory(path(run))) sync(run);
}

void RunFolders::sync_removal(RunId run) {
  try {
    sync_folder(path(run));
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory) throw;
    if (fs::exists(runs_)) sync_folder(runs_);  // The folder has gone, with another file's removal.
  }
  const std::scoped_lock lock(mutex_);
  if (::rmdir(path(run).c_str()) == 0) anchored_.erase(run);
}

}  // namespace trainline
