#include "disks/disk_folder.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <random>

#include "files/file_system.h"
#include "files/store/run_folders.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;
using enum FolderSighting::Kind;

std::uint64_t device_of(const fs::path& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot look up " + path.string());
  }
  return status.st_dev;
}

bool is_mounted(const fs::path& folder, const fs::path& noted) {
  const fs::path point = mount_point_of(folder);
  // Both are the folder or lie above it, so the shorter is further up.
  if (point.native().size() >= fs::weakly_canonical(noted).native().size()) return true;
  // Releases up to 0.3.1 noted a link, which says only that it led to another file system.
  return fs::is_symlink(noted) && point != mount_point_of(noted.parent_path()) &&
         point != point.root_path();
}

// Why a folder without a label is not a new disk, or "" if it is.
std::string absence_of(const fs::path& folder, const Expectation& expected) {
  try {
    if (expected.require_mounted) expected.require_mounted(folder);
  } catch (const std::runtime_error&) {
    return "is in /etc/fstab, but is not mounted";
  }
  if (!expected.mount_point) return {};
  if (!is_mounted(folder, *expected.mount_point)) {
    return fmt::format("is not mounted on {}", expected.mount_point->string());
  }
  return fs::exists(folder.parent_path()) ? "" : "is gone";
}

bool has_runs_of_another(const fs::path& folder, HallId hall) {
  RunFolders runs(folder);
  return std::ranges::any_of(runs.runs(), [&](RunId run) {
    const std::optional<RunLabel> label = runs.label(run);
    return label && label->hall != hall;
  });
}

}  // namespace

DiskId fresh_disk_id() {
  std::random_device random;
  return DiskId{std::uniform_int_distribution<std::uint64_t>()(random)};
}

FolderSighting inspect(const fs::path& folder, LabelFile<DiskLabel>& label,
                       const Expectation& expected) {
  if (!label.get().label) {
    if (std::string why = absence_of(folder, expected); !why.empty()) {
      return {missing, std::move(why)};
    }
    if (!expected.hall || !expected.may_label) return {unclaimed, {}, space_at(folder)};
    if (has_runs_of_another(folder, *expected.hall)) return {foreign, "has another hall's runs"};
    label.set({*expected.hall, expected.node, fresh_disk_id()});
    sync_folder(folder / "..");
  }
  const auto [found, stamp] = label.get();
  if (!found || !stamp) return {missing, "is gone"};
  if (!expected.hall) return {unclaimed, {}, space_at(folder)};
  if (found->hall != *expected.hall) {
    return {foreign, fmt::format("has the folder of another hall, {}", in_hex(found->hall))};
  }
  if (found->node != expected.node) {
    return {foreign, fmt::format("has the folder of {}", node_name(storage_node(found->node)))};
  }
  if (expected.keep_private) expected.keep_private(folder);
  return {own, {}, space_at(folder), found->disk, *stamp, mount_point_of(folder)};
}

fs::path nearest_existing(fs::path path) {
  while (!fs::exists(path) && path != path.parent_path()) path = path.parent_path();
  return path;
}

DiskSpace space_at(const fs::path& path) {
  const fs::path there = nearest_existing(path);
  return {file_system_of(there), free_bytes_at(there), fs::space(there).capacity};
}

fs::path mount_point_of(const fs::path& path) {
  fs::path point = fs::canonical(nearest_existing(path));
  const std::uint64_t device = device_of(point);
  while (point != point.parent_path() && device_of(point.parent_path()) == device) {
    point = point.parent_path();
  }
  return point;
}

void probe(const fs::path& folder) {
  try {
    DiskFile file(folder / ".probe", DiskFile::Mode::create);
    const Bytes page = zeroed_pages(kPage);
    file.write(0, {&page, 1});
    file.sync();
    std::ignore = file.read(0, kPage);
  } catch (const std::system_error& error) {
    if (!means_full(error.code())) throw;
  }
}

}  // namespace trainline
