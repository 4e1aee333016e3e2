#include "disks/disk_roll.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <ranges>

#include "files/part_file.h"

namespace trainline {

namespace fs = std::filesystem;
using Json = nlohmann::json;

DiskRoll DiskRoll::read(const fs::path& node_dir) {
  DiskRoll roll;
  if (!fs::exists(node_dir / kName)) return roll;
  try {
    const Json json = Json::parse(std::ifstream(node_dir / kName));
    roll.home = json.value("home", "");
    for (const Json& disk : json.at("disks")) {
      Entry entry{DiskId{std::stoull(disk.at("disk").get<std::string>(), nullptr, 16)},
                  disk.at("folder").get<std::string>(), disk.at("mount_point").get<std::string>()};
      if (disk.contains("missing_since")) {
        entry.missing_since = WallTime{from_seconds(disk.at("missing_since").get<double>())};
      }
      entry.is_inherited = disk.value("inherited", roll.home.empty());
      entry.is_unused = disk.value("unused", false);
      roll.entries.push_back(std::move(entry));
    }
  } catch (const std::exception& error) {
    spdlog::warn("{} is damaged, and is read only so far: {}", (node_dir / kName).string(),
                 error.what());
  }
  return roll;
}

void DiskRoll::write(const fs::path& node_dir) const {
  Json disks = Json::array();
  for (const Entry& entry : entries) {
    disks.push_back({{"disk", in_hex(entry.disk)},
                     {"folder", entry.folder.string()},
                     {"mount_point", entry.mount_point.string()}});
    if (entry.is_inherited) disks.back()["inherited"] = true;
    if (entry.is_unused) disks.back()["unused"] = true;
    if (entry.missing_since) disks.back()["missing_since"] = to_seconds(*entry.missing_since);
  }
  write_text_file(node_dir / kName, Json{{"disks", disks}, {"home", home.string()}}.dump(
                                        2, ' ', false, Json::error_handler_t::replace) +
                                        "\n");
}

void DiskRoll::note_present(Entry entry) {
  forget(entry.disk);
  entries.push_back(std::move(entry));
}

void DiskRoll::note_missing_except(const std::vector<DiskId>& present, WallTime now) {
  for (Entry& entry : entries) {
    if (!entry.missing_since && std::ranges::count(present, entry.disk) == 0) {
      entry.missing_since = now;
    }
  }
}

void DiskRoll::note_unused(DiskId disk, bool is_unused) {
  for (Entry& entry : entries) {
    if (entry.disk == disk) entry.is_unused = is_unused;
  }
}

void DiskRoll::forget(DiskId disk) {
  std::erase_if(entries, [disk](const Entry& entry) { return entry.disk == disk; });
}

std::optional<fs::path> DiskRoll::mount_point_of(const fs::path& folder) const {
  for (const Entry& entry : entries | std::views::reverse) {
    if (entry.folder == folder) return entry.mount_point;
  }
  return std::nullopt;
}

bool DiskRoll::is_inherited(const fs::path& folder) const {
  return std::ranges::all_of(
      entries, [&](const Entry& it) { return it.folder != folder || it.is_inherited; });
}

bool DiskRoll::is_unused(const fs::path& folder) const {
  const auto last = std::ranges::find(entries.rbegin(), entries.rend(), folder, &Entry::folder);
  return last != entries.rend() && last->is_unused;
}

WallTime DiskRoll::lacks_until() const {
  WallTime last{};
  for (const Entry& entry : entries) {
    if (!entry.is_unused) last = std::max(last, entry.missing_since.value_or(last));
  }
  return last;
}

}  // namespace trainline
