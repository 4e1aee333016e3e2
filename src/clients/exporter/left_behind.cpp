#include "exporter/left_behind.h"

#include <fmt/format.h>

#include <thread>
#include <vector>

#include "catalog/exports.h"
#include "files/folders/manifest.h"

namespace trainline::exporter {
namespace {

constexpr Duration kLookEvery = 2s;

struct MovedRun {
  RunId id;
  RunUid uid;
  ExportId copy;
  std::string folder;
  std::set<std::string> former_folders;
};

std::uint64_t trains_in(const std::string& folder, const MovedRun& run) try {
  const std::optional<Manifest> manifest = read_manifest(folder, run.id);
  return manifest && manifest->uid == run.uid ? manifest->saved_trains() : 0;
} catch (const std::runtime_error&) {
  return 0;
}

std::map<ExportId, std::string> find_troubles(const std::vector<MovedRun>& runs) {
  std::map<ExportId, std::string> troubles;
  for (const MovedRun& run : runs) {
    for (const std::string& former : run.former_folders) {
      const std::uint64_t there = trains_in(former, run);
      if (there == 0 || there <= trains_in(run.folder, run)) continue;
      troubles[run.copy] = fmt::format(
          "it lacks trains that are in {}; keep that until `trainline export {} {}` has ended",
          former, run_number(run.id), run.folder);
    }
  }
  return troubles;
}

}  // namespace

void LeftBehind::advance(ArchiveId archive) {
  if (look_.valid()) {
    if (look_.wait_for(0s) != std::future_status::ready) return;
    troubles_ = look_.get();
  }
  if (archive == ArchiveId{} || session_.host().now() < look_at_) return;
  look_at_ = session_.host().now() + kLookEvery;
  std::vector<MovedRun> due;
  for (const auto& [id, run] : session_.catalog().runs()) {
    const Export* copy = export_to(run, archive);
    if (copy == nullptr || copy->former_folders.empty() || run.deleted) continue;
    if (copy->state == Export::State::writing) {
      looked_.erase({copy->id, copy->folder});
    } else if (looked_.emplace(copy->id, copy->folder).second || troubles_.contains(copy->id)) {
      due.push_back({id, run.uid, copy->id, copy->folder, copy->former_folders});
    }
  }
  if (due.empty()) return troubles_.clear();
  // A former place may hang, so it gets a thread that nothing waits for.
  std::packaged_task look(find_troubles);
  look_ = look.get_future();
  std::thread(std::move(look), std::move(due)).detach();
}

}  // namespace trainline::exporter
