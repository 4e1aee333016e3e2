#include "files/run_folders.h"

#include <unistd.h>

#include "files/names.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

// A folder that is absent has no entries.
fs::directory_iterator entries_of(const fs::path& folder) {
  std::error_code error;
  fs::directory_iterator entries(folder, error);
  if (error && error != std::errc::no_such_file_or_directory &&
      error != std::errc::not_a_directory) {
    throw fs::filesystem_error("cannot list", folder, error);
  }
  return entries;
}

}  // namespace

fs::path RunFolders::path(RunId run) const { return runs_ / run_folder_name(run); }

std::vector<RangeKey> RunFolders::ranges() const {
  std::set<RangeKey> ranges;
  for (const auto& folder : entries_of(runs_)) {
    const auto run = parse_run_folder_name(folder.path().filename().native());
    if (!run) continue;
    for (const auto& file : entries_of(folder)) {
      const auto key = parse_file_name(*run, file.path().filename().native());
      if (key && !file.is_directory()) ranges.insert(key->range);
    }
  }
  return {ranges.begin(), ranges.end()};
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
