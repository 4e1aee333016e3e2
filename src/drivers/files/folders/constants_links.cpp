#include "files/folders/constants_links.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <functional>
#include <future>
#include <thread>

#include "files/folders/archive_label.h"
#include "files/folders/replacement.h"
#include "files/subfolders.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

void make_read_only(const fs::path& file) {
  constexpr auto kWrite = fs::perms::owner_write | fs::perms::group_write | fs::perms::others_write;
  if ((fs::status(file).permissions() & kWrite) == fs::perms::none) return;
  fs::permissions(file, kWrite, fs::perm_options::remove);
}

std::vector<fs::path> folders_in(const fs::path& parent) try {
  return {fs::directory_iterator(parent), fs::directory_iterator()};
} catch (const fs::filesystem_error&) {
  return {};
}

// Those that `from` lists, if they are the wanted ones and can be linked.
std::vector<FileSum> constants_in(const fs::path& from, const fs::path& folder,
                                  const Manifest& wanted) try {
  const std::optional<FileStamp> here = stamp_of(folder / kManifestName);
  const std::optional<FileStamp> there = stamp_of(from / kManifestName);
  if (!here || !there || here->device != there->device) return {};
  const std::optional<Manifest> found = read_manifest(from);
  if (!found || found->hall != wanted.hall || found->dark_uid != wanted.dark_uid) return {};
  if (!(wanted.selection.modules - found->selection.modules).empty()) return {};
  const auto batch = found->batches.find({Manifest::Batch::Kind::constants, 0});
  if (batch == found->batches.end() || !batch->second.files) return {};
  return *batch->second.files;
} catch (const std::runtime_error&) {
  return {};
}

std::vector<FileSum> link_from(const fs::path& from, const fs::path& folder,
                               const Manifest& wanted) try {
  std::vector<FileSum> sums = constants_in(from, folder, wanted);
  for (const FileSum& sum : sums) {
    if (fs::is_symlink(from / sum.name) || find_change(from, sum)) return {};
    const fs::path link = drafts_folder(folder, RunId{}) / sum.name;
    make_subfolders(link.parent_path());
    fs::remove(link);
    fs::create_hard_link(from / sum.name, link);
    make_read_only(link);
  }
  return sums;
} catch (const std::runtime_error&) {
  return {};
}

// Adds `folder` to this user's list for these constants, and returns those before it, newest first.
std::vector<fs::path> remember(const fs::path& folder, const Manifest& wanted) {
  const char* const cache = secure_getenv("XDG_CACHE_HOME");
  const char* const home = secure_getenv("HOME");
  if (cache == nullptr && home == nullptr) return {};
  const fs::path list =
      (cache != nullptr ? fs::path(cache) : fs::path(home) / ".cache") / "trainline" /
      fmt::format("constants-{:016x}-{:016x}", raw(wanted.hall), raw(wanted.dark_uid));
  std::vector<fs::path> known;
  std::ifstream in(list);
  for (fs::path next; in >> next;) known.push_back(next);
  std::ranges::reverse(known);
  std::error_code ignored;
  fs::create_directories(list.parent_path(), ignored);
  if (std::ranges::count(known, folder) == 0) std::ofstream(list, std::ios::app) << folder << '\n';
  return known;
}

std::vector<fs::path> find_fetched(const fs::path& folder, const Manifest& wanted,
                                   const std::set<fs::path>& exports) {
  const auto is_the_halls = [&](const fs::path& it) {
    return exports.contains(it) || is_an_archive(it.parent_path());
  };
  std::error_code unreadable;
  const fs::path real = fs::canonical(folder, unreadable);
  if (is_the_halls(real)) return {};
  std::vector<fs::path> others = remember(real, wanted);
  std::ranges::copy(folders_in(real.parent_path()), std::back_inserter(others));
  std::erase_if(others, [&](const fs::path& it) {
    return is_the_halls(it) || !fs::exists(it / kManifestName, unreadable);
  });
  return others;
}

// Old runs may have gone to tape, all but their manifests.
std::vector<fs::path> find_archived(const fs::path& folder, const Manifest& wanted) {
  if (!is_an_archive(folder.parent_path())) return {};
  std::vector<fs::path> others = folders_in(folder.parent_path());
  std::erase(others, folder);
  std::ranges::sort(others, std::greater());
  for (const fs::path& other : others) {
    const std::vector<FileSum> sums = constants_in(other, folder, wanted);
    const auto answers = [&](const FileSum& sum) {
      return std::ifstream(other / sum.name).peek() != std::ifstream::traits_type::eof();
    };
    if (!sums.empty() && std::ranges::all_of(sums, answers)) return {other};
  }
  return {};
}

// Any folder may hang, and the constants can be fetched instead.
template <class Search, class... Arguments>
std::vector<fs::path> unless_slow(Search search, const Arguments&... arguments) {
  constexpr Duration kLongestSearch = 10s;
  std::packaged_task task(search);
  auto found = task.get_future();
  std::thread(std::move(task), arguments...).detach();
  if (found.wait_for(kLongestSearch) != std::future_status::ready) return {};
  return found.get();
}

}  // namespace

std::vector<fs::path> fetched_folders(const fs::path& folder, const Manifest& wanted,
                                      const std::set<fs::path>& exports) {
  return unless_slow(find_fetched, folder, wanted, exports);
}

std::vector<fs::path> archived_folders(const fs::path& folder, const Manifest& wanted) {
  return unless_slow(find_archived, folder, wanted);
}

void protect_shared_constants(const fs::path& folder, const Manifest& manifest) try {
  for (const Manifest::Batch* batch : manifest.all(Manifest::Batch::Kind::constants)) {
    for (const FileSum& sum : batch->files.value_or(std::vector<FileSum>{})) {
      if (fs::hard_link_count(folder / sum.name) > 1) make_read_only(folder / sum.name);
    }
  }
} catch (const fs::filesystem_error&) {
  return;  // They are another user's, or are about to be fetched again.
}

std::vector<FileSum> link_constants(const fs::path& folder, const Manifest& wanted,
                                    const std::vector<fs::path>& others) {
  for (const fs::path& other : others) {
    if (auto linked = link_from(other, folder, wanted); !linked.empty()) return linked;
  }
  return {};
}

}  // namespace trainline
