#include "files/store/folder_flags.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <string>
#include <string_view>

#include "files/disk_file.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = ".handover-";

std::string name_of(std::uint64_t flag) { return fmt::format("{}{:016x}", kPrefix, flag); }

}  // namespace

// A full disk must still be able to give files up, so a flag that cannot be made is no error.
std::uint64_t FolderFlags::raise(RangeKey range, const Folders& folders) {
  std::unique_lock lock(mutex_);
  const auto [entry, is_new] = raised_.try_emplace(range);
  if (is_new) {
    std::random_device entropy;
    entry->second.number = std::uniform_int_distribution<std::uint64_t>()(entropy);
  }
  entry->second.folders.insert(folders.begin(), folders.end());
  const std::uint64_t flag = entry->second.number;
  lock.unlock();
  for (const fs::path& folder : folders) const std::ofstream file(folder / name_of(flag));
  return flag;
}

void FolderFlags::lower(RangeKey range) {
  std::unique_lock lock(mutex_);
  const auto entry = raised_.extract(range);
  lock.unlock();
  if (!entry) return;
  for (const fs::path& folder : entry.mapped().folders) {
    std::error_code ignored;  // It then goes with its run.
    fs::remove(folder / name_of(entry.mapped().number), ignored);
  }
}

bool FolderFlags::is_in(const Folders& folders, std::uint64_t flag) {
  return std::ranges::any_of(folders,
                             [flag](const fs::path& it) { return is_taken(it / name_of(flag)); });
}

bool FolderFlags::is_a_flag(const fs::path& file) {
  const std::string name = file.filename();
  return name.starts_with(kPrefix) && name.size() == name_of(0).size();
}

}  // namespace trainline
