#include "disks/home_backup.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "base/crc.h"
#include "catalog/replay.h"
#include "disks/disk_folder.h"
#include "disks/disk_roll.h"
#include "disks/other_halls.h"
#include "disks/spare_threads.h"
#include "files/part_file.h"
#include "files/store/disk_catalog_file.h"
#include "files/store/run_folders.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPatienceIfBlank = 10s;
constexpr Duration kPatience = 5s;

// The catalog may be appended to meanwhile. Its reader ignores a record that is cut short.
std::string read_if_present(const fs::path& path) {
  if (!fs::exists(path)) return {};
  const DiskFile file(path, DiskFile::Mode::read_only);
  return std::string(file.read(0, file.stamp().size).text());
}

struct Copy {
  explicit Copy(std::string bytes)
      : text(std::move(bytes)),
        catalog(replay(DiskCatalogFile::records_in(text)).value_or(Catalog{})) {}

  std::string text;
  Catalog catalog;  // As far as `text` is intact.
};

// Nothing if it is of another release.
std::optional<Copy> try_to_decode(const std::string& text) {
  try {
    return Copy(text);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

void keep_beside(const fs::path& path, const std::string& text) {
  const fs::path kept =
      fmt::format("{}.kept-{:08x}", path.string(), crc32c(std::as_bytes(std::span(text))));
  write_text_file(kept, text);
  spdlog::warn("a copy of the catalog is of another release, and is kept as {}", kept.string());
}

struct Backup {
  std::optional<DiskLabel> label;
  std::string roll;
  std::vector<Copy> copies;

  [[nodiscard]] Watermark furthest() const {
    Watermark most;
    for (const Copy& copy : copies) most = std::max(most, copy.catalog.watermark());
    return most;
  }
};

Backup read_backup(const fs::path& folder) {
  Backup backup{LabelFile<DiskLabel>(folder).get().label};
  if (!backup.label) return backup;
  backup.roll = read_if_present(folder / DiskRoll::kName);
  const std::string name = DiskCatalogFile::name_for(backup.label->hall);
  for (const fs::path& path : fs::directory_iterator(folder)) {
    if (!path.filename().string().starts_with(name)) continue;
    if (auto copy = try_to_decode(read_if_present(path))) backup.copies.push_back(std::move(*copy));
  }
  return backup;
}

std::map<HallId, std::vector<Backup>> read_backups(const fs::path& home,
                                                   std::span<const fs::path> folders, unsigned node,
                                                   Duration patience) {
  SpareThreads threads;
  std::vector<std::future<Backup>> reads;
  for (const fs::path& folder : folders) {
    reads.push_back(threads.start(
        [folder, home] { return running_user_of(folder, home) ? Backup{} : read_backup(folder); }));
  }
  const Instant deadline = std::chrono::steady_clock::now() + patience;
  std::map<HallId, std::vector<Backup>> by_hall;
  for (std::future<Backup>& read : reads) {
    try {
      Backup backup =
          read.wait_until(deadline) == std::future_status::ready ? read.get() : Backup{};
      const std::optional<DiskLabel> label = backup.label;
      if (label && label->node == node) by_hall[label->hall].push_back(std::move(backup));
    } catch (const std::runtime_error& error) {
      spdlog::warn("{}", error.what());
    }
  }
  return by_hall;
}

// Of the copies that know something which the one in `home` does not, the furthest takes its place.
void take_furthest(const fs::path& home, HallId hall, const std::vector<Backup>& backups) {
  const fs::path path = home / DiskCatalogFile::name_for(hall);
  const Copy own(read_if_present(path));
  const Copy* furthest = &own;
  for (const Backup& backup : backups) {
    for (const Copy& copy : backup.copies) {
      if (copy.catalog.watermark() > furthest->catalog.watermark()) furthest = &copy;
    }
  }
  if (furthest == &own) return;
  write_text_file(path, furthest->text);
  spdlog::warn("its disks knew more than its own folder, so it has taken its catalog from them");
}

void restore_blank_home(const fs::path& home, std::span<const fs::path> folders, unsigned node) {
  const auto by_hall = read_backups(home, folders, node, kPatienceIfBlank);
  if (by_hall.size() != 1) return;
  const auto& [hall, backups] = *by_hall.begin();
  if (2 * backups.size() < folders.size()) return;
  const std::string& roll = std::ranges::max_element(backups, {}, &Backup::furthest)->roll;
  if (!roll.empty() && !fs::exists(home / DiskRoll::kName)) {
    write_text_file(home / DiskRoll::kName, roll);
  }
  take_furthest(home, hall, backups);
  // The label comes last, so that a crash leaves all this to be done again.
  LabelFile<DiskLabel>(home).set({hall, node, fresh_disk_id()});
}

}  // namespace

std::optional<std::string> HomeBackup::read_if_changed(const fs::path& name, Stamps& stamps) const {
  const std::optional<FileStamp> stamp = stamp_of(home_ / name);
  if (!stamp || std::exchange(stamps[name], *stamp) == *stamp) return std::nullopt;
  const DiskFile file(home_ / name, DiskFile::Mode::read_only);
  return std::string(file.read_strictly(0, file.stamp().size).text());
}

void HomeBackup::renew_catalog(const fs::path& path, const std::string& text) {
  const Copy next(text);
  // This spares reading the disk's copy, while that is still as it was written.
  if (!written_ || written_->first != stamp_of(path) ||
      next.catalog.watermark() < written_->second) {
    const std::string present = read_if_present(path);
    const std::optional<Copy> last = try_to_decode(present);
    if (!last) keep_beside(path, present);
    if (last && last->catalog.watermark() > next.catalog.watermark()) return;
  }
  write_text_file(path, text);
  written_.emplace(stamp_of(path), next.catalog.watermark());
}

std::uint64_t HomeBackup::renew(HallId hall) {
  const std::scoped_lock lock(mutex_);
  Stamps stamps = copied_;
  std::uint64_t bytes = 0;
  if (const auto roll = read_if_changed(DiskRoll::kName, stamps)) {
    write_text_file(folder_ / DiskRoll::kName, *roll);
    bytes += roll->size();
  }
  const fs::path name = DiskCatalogFile::name_for(hall);
  if (const auto catalog = read_if_changed(name, stamps)) {
    renew_catalog(folder_ / name, *catalog);
    bytes += catalog->size();
  }
  copied_ = std::move(stamps);
  return bytes;
}

void restore_home(const fs::path& home, std::span<const fs::path> folders, unsigned node) {
  const std::optional<DiskLabel> label = LabelFile<DiskLabel>(home).get().label;
  if (!label && RunFolders(home).runs().empty()) restore_blank_home(home, folders, node);
  if (!label || label->node != node) return;
  try {
    std::vector<Backup> backups =
        std::move(read_backups(home, folders, node, kPatience)[label->hall]);
    backups.insert(backups.begin(), read_backup(home));
    // An old roll lists disks that have left since, and the node would take them for missing.
    const auto newest = std::ranges::max_element(backups, {}, &Backup::furthest);
    if (newest != backups.begin() && !newest->roll.empty()) {
      write_text_file(home / DiskRoll::kName, newest->roll);
    }
    take_furthest(home, label->hall, backups);
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot compare its copies of the catalog: {}", error.what());
  }
}

}  // namespace trainline
