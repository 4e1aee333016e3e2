#include "launch/node_disks.h"

#include <algorithm>

#include "config/roster.h"
#include "config/survival.h"
#include "disks/disk_array.h"
#include "launch/boot.h"
#include "launch/spare_room.h"
#include "processing/piece.h"
#include "security/local_users.h"

namespace trainline {

namespace fs = std::filesystem;

std::vector<fs::path> run_homes(const Config& config, NodeId storage) {
  if (config.hall.disks.empty()) return {config.node_dir(storage)};
  std::vector<fs::path> folders = config.hall.disks;
  for (fs::path& folder : folders) folder /= node_name(storage);
  return folders;
}

std::unique_ptr<LabelledShelf> open_shelf(Config& config, NodeId storage) {
  const fs::path home = config.node_dir(storage);
  if (!config.hall.disks.empty()) restore_home(home, run_homes(config, storage), storage.index);
  const std::uint64_t keep_free = bytes_to_keep_free(config, storage);
  auto keep_private = [own = std::make_shared<const Config>(config)](const auto& folder) {
    security::keep_private(*own, folder);
  };
  if (config.hall.disks.empty() && DiskRoll::read(home).entries.empty()) {
    config.hall.keep_free_bytes = keep_free;
    return std::make_unique<DiskShelf>(home, keep_private);
  }
  auto host_nodes = [own = config, storage]() mutable {
    adopt_roster(own);
    return storage_beside(own, storage.index);
  };
  return std::make_unique<DiskArray>(DiskOptions{
      .home = home,
      .folders = run_homes(config, storage),
      .node = storage.index,
      .host_nodes = std::move(host_nodes),
      .keep_free_bytes = std::exchange(config.hall.keep_free_bytes, 0).value_or(0),
      .keep_free_home_bytes = keep_free,
      .file_bytes = config.hall.trains_per_file * (max_piece_bytes(config.detector.shape) + kPage),
      .require_mounted = require_mounted,
      .keep_private = std::move(keep_private)});
}

}  // namespace trainline
