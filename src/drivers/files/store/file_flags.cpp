#include "files/store/file_flags.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <fstream>
#include <random>
#include <string>
#include <string_view>
#include <system_error>

#include "files/disk_file.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = ".handover-";
constexpr std::uint64_t kSecond = 1'000'000'000;
// The times lie ahead, where no other file's does, and where nothing purges files for their age.
constexpr std::uint64_t kSoonest = 3600 * kSecond;
constexpr std::uint64_t kLatest = 1000 * kSoonest;

std::string name_of(std::uint64_t flag) { return fmt::format("{}{:016x}", kPrefix, flag); }

// It asks the file server, and not the cache. A mount may round the time to any power of ten, or to
// two seconds.
bool has_time(const fs::path& file, std::uint64_t time_ns) {
  struct statx status {};
  if (::statx(AT_FDCWD, file.c_str(), AT_STATX_FORCE_SYNC, STATX_MTIME, &status) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot look up " + file.string());
  }
  const std::uint64_t shown = status.stx_mtime.tv_sec * kSecond + status.stx_mtime.tv_nsec;
  std::uint64_t step = 1;
  while (step < kSecond && shown % (10 * step) == 0) step *= 10;
  if (step == kSecond) step *= 2;
  return std::max(shown, time_ns) - std::min(shown, time_ns) < step;
}

bool give_time(const fs::path& file, std::uint64_t time_ns) {
  if (has_time(file, time_ns)) return true;
  const std::array<timespec, 2> times{
      {{0, UTIME_NOW},
       {static_cast<time_t>(time_ns / kSecond), static_cast<long>(time_ns % kSecond)}}};
  return ::utimensat(AT_FDCWD, file.c_str(), times.data(), 0) == 0 && has_time(file, time_ns);
}

}  // namespace

Shelf::Flags FileFlags::raise(RangeKey range, const Paths& files) {
  std::set<fs::path> folders;
  for (const fs::path& file : files) folders.insert(file.parent_path());
  std::unique_lock lock(mutex_);
  const auto [entry, is_new] = raised_.try_emplace(range);
  if (is_new) {
    using Uniform = std::uniform_int_distribution<std::uint64_t>;
    std::random_device entropy;
    const std::chrono::nanoseconds now = std::chrono::system_clock::now().time_since_epoch();
    entry->second = {Uniform(Shelf::kUnflagged + 1)(entropy),
                     now.count() + Uniform(kSoonest, kLatest)(entropy)};
  }
  entry->second.folders.insert(folders.begin(), folders.end());
  const Flag flag = entry->second;
  lock.unlock();

  // A full disk must still be able to give files up, so the times have to do there.
  for (const fs::path& folder : folders) const std::ofstream file(folder / name_of(flag.name));
  const bool have_times =
      std::ranges::all_of(files, [&](const fs::path& it) { return give_time(it, flag.time_ns); });
  return {flag.name, have_times ? flag.time_ns : Shelf::kUnflagged};
}

void FileFlags::lower(RangeKey range) {
  std::unique_lock lock(mutex_);
  const auto entry = raised_.extract(range);
  lock.unlock();
  if (!entry) return;
  for (const fs::path& folder : entry.mapped().folders) {
    std::error_code ignored;  // It then goes with its run.
    fs::remove(folder / name_of(entry.mapped().name), ignored);
  }
}

bool FileFlags::shows_any(const Paths& files, const Shelf::Flags& flags) {
  return std::ranges::any_of(files, [&](const fs::path& file) {
    return std::ranges::any_of(flags, [&](std::uint64_t flag) {
      return has_time(file, flag) || is_taken(file.parent_path() / name_of(flag));
    });
  });
}

bool FileFlags::is_a_flag(const fs::path& file) {
  const std::string name = file.filename();
  return name.starts_with(kPrefix) && name.size() == name_of(0).size();
}

}  // namespace trainline
