#include "config/folders.h"

#include <fmt/format.h>

namespace trainline {
namespace {

namespace fs = std::filesystem;

bool is_within(const fs::path& path, const fs::path& folder) {
  return (path / "").lexically_normal().string().starts_with(
      (folder / "").lexically_normal().string());
}

}  // namespace

std::optional<std::string> fault_of_archive(const HallConfig& hall, const fs::path& dir) {
  const auto fault = [](std::string_view key, const fs::path& folder) {
    return fmt::format(
        "is inside {} ({}), so one failed disk could lose every run that the hall has freed; "
        "put the archive on storage of its own",
        key, folder.string());
  };
  if (is_within(dir, hall.data_dir)) return fault("hall.data_dir", hall.data_dir);
  for (const fs::path& disk : hall.disks) {
    if (is_within(dir, disk)) return fault("one of hall.disks", disk);
  }
  return std::nullopt;
}

std::optional<std::string> fault_of_export(const Config& config, RunId run,
                                           const fs::path& folder) {
  const fs::path own = config.archive.dir / fmt::format("r{:04}", run_number(run));
  if (config.archive.exists() && is_within(folder, config.archive.dir) && folder != own) {
    return fmt::format("belongs to the archive, where run {} may go only to {}", run_number(run),
                       own.string());
  }
  std::vector<fs::path> roots = config.hall.disks;
  roots.push_back(config.hall.data_dir);
  for (const fs::path& root : roots) {
    for (unsigned index = 0; index < config.hall.storage; ++index) {
      const std::string node = node_name(storage_node(index));
      if (is_within(folder, root / node)) return fmt::format("belongs to {}'s own store", node);
    }
  }
  return std::nullopt;
}

}  // namespace trainline
