#include "launch/drain_mark.h"

#include <spdlog/spdlog.h>

#include <filesystem>
#include <fstream>
#include <stdexcept>

#include "files/disk_file.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMark = "draining";
constexpr const char* kUnlistedMark = "drain";  // As releases up to 0.4.0 left it.

// A failing disk is a reason to drain a node, so it must not stop the drain.
void store_mark(const fs::path& folder, bool draining, std::uint64_t id) {
  try {
    if (draining) {
      DiskFile file(folder / kMark, DiskFile::Mode::create);
      std::ofstream(file.path()) << id << '\n';  // On a full disk the mark stays empty.
      file.sync();
    } else {
      fs::remove(folder / kMark);
    }
    fs::remove(folder / kUnlistedMark);
    sync_folder(folder);
  } catch (const std::runtime_error&) {
    spdlog::warn("cannot change {}, so a restart may undo this", (folder / kMark).string());
  }
}

}  // namespace

DrainMark drain_mark_of(const Config& config, NodeId node) {
  const fs::path folder = config.node_dir(node);
  const bool is_unlisted = fs::exists(folder / kUnlistedMark);
  std::uint64_t stored_id = 0;
  std::ifstream(folder / kMark) >> stored_id;
  return {.is_set = is_unlisted || fs::exists(folder / kMark),
          .is_unlisted = is_unlisted,
          .id = stored_id,
          .store = [folder](bool draining, std::uint64_t id) { store_mark(folder, draining, id); }};
}

}  // namespace trainline
