#include "launch/disk_checks.h"

#include <fmt/core.h>

#include <map>
#include <set>

#include "client/nodes/status.h"
#include "disks/disk_folder.h"
#include "disks/disk_roll.h"
#include "disks/spare_threads.h"
#include "launch/boot.h"
#include "launch/lock.h"
#include "launch/node_disks.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPatience = 3s;

// By folder. One with a cause cannot be used.
std::map<fs::path, FolderSighting> sight(const Config& config, NodeId storage) {
  const fs::path home = config.node_dir(storage);
  const DiskRoll roll = DiskRoll::read(home);
  Expectation expected{.node = storage.index, .require_mounted = require_mounted};
  if (const auto label = LabelFile<DiskLabel>(home).get().label) expected.hall = label->hall;
  SpareThreads threads;
  std::map<fs::path, std::future<FolderSighting>> looks;
  for (const fs::path& folder : run_homes(config, storage)) {
    expected.mount_point = roll.mount_point_of(folder);
    looks[folder] = threads.start([folder, expected] {
      LabelFile<DiskLabel> label(folder);
      return inspect(folder, label, expected);
    });
  }
  const Instant deadline = std::chrono::steady_clock::now() + kPatience;
  std::map<fs::path, FolderSighting> seen;
  for (auto& [folder, look] : looks) {
    try {
      const bool has_ended = look.wait_until(deadline) == std::future_status::ready;
      seen[folder] = has_ended ? look.get() : FolderSighting{.cause = "hangs"};
    } catch (const std::runtime_error& error) {
      seen[folder].cause = fmt::format("has failed: {}", error.what());
    }
  }
  return seen;
}

}  // namespace

std::vector<DiskFlaw> check_disks(const Config& config, NodeId storage) {
  // Only a node that uses a disk can tell that it fails or lags under load.
  std::map<fs::path, std::string> states;
  if (running_pid(config, storage)) {
    const NodeStatus status = query_status(config, {.nodes = {storage}}).front();
    for (const nlohmann::json& disk : status.fields.value("disks", nlohmann::json::array())) {
      states[disk.value("path", "")] = disk.value("state", "");
    }
  }
  std::vector<DiskFlaw> flaws;
  std::map<std::uint64_t, fs::path> by_device;
  for (const auto& [folder, seen] : sight(config, storage)) {
    const fs::path disk = folder.parent_path();
    if (!seen.cause.empty()) {
      states.erase(disk);
      flaws.push_back(
          {true, fmt::format("{} {}", folder.string(), seen.cause),
           "Mount the node's disk or an empty one there, or take it out of hall.disks."});
    } else if (const auto [first, is_new] = by_device.try_emplace(seen.space.device, disk);
               !is_new) {
      flaws.push_back(
          {false,
           fmt::format("{} and {} are one file system", first->second.string(), disk.string()),
           "Mount a disk of its own on each."});
    }
  }
  for (const auto& [disk, state] : states) {
    if (state == "ok") continue;
    flaws.push_back({state == "failed" || state == "hung",
                     fmt::format("{} calls {} {}", node_name(storage), disk.string(), state),
                     "`trainline status` says more."});
  }
  return flaws;
}

std::vector<fs::path> distinct_disks(const Config& config, NodeId storage) {
  if (config.hall.disks.empty()) return {nearest_existing(config.node_dir(storage))};
  std::vector<fs::path> folders;
  std::set<std::uint64_t> devices;
  for (const auto& [folder, seen] : sight(config, storage)) {
    if (seen.cause.empty() && devices.insert(seen.space.device).second) {
      folders.push_back(nearest_existing(folder));
    }
  }
  if (folders.empty()) throw std::runtime_error("none of hall.disks can be used");
  return folders;
}

}  // namespace trainline
