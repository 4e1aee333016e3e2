#include "control/storage_word.h"

#include <algorithm>

namespace trainline {
namespace {

// Whether the node had pieces of an earlier train by that time, as far as the catalog still shows.
bool took_pieces(const Run& run, TrainId train, unsigned node, WallTime by) {
  return std::any_of(run.verdicts.begin(), run.verdicts.lower_bound(train), [&](const auto& it) {
    return it.second.decided_at < by && it.second.layout.nodes().contains(node);
  });
}

}  // namespace

unsigned nodes_for_proof(const Config& config) {
  return config.hall.storage - (config.hall.redundancy ? 1 : 0);
}

unsigned nodes_for_proof(const Config& config, const Run& run) {
  return run.settings.redundancy ? nodes_for_proof(config) : config.hall.storage;
}

StorageSet speakers_for(const HallView& view, const Run& run, TrainId train) {
  const Duration age = view.hall_time() - run.settings.beat.trigger_of(train);
  StorageSet speakers;
  for (const NodeId node : view.up(Role::storage)) {
    const FolderState& folder = view.peer(node).report.folder;
    // A node need not have known of the run if it took no pieces of it until it had this folder.
    const WallTime mounted = view.hall_time() - folder.age;
    const RunId must_know = took_pieces(run, train, node.index, mounted) ? run.id : RunId{};
    const bool was_there = (folder.joined_after && *folder.joined_after < run.id) ||
                           folder.age > age || folder.knew_run >= must_know;
    const bool has_all_disks = folder.lacks_until < run.settings.beat.trigger_of(train);
    if (folder.is_checked && was_there && has_all_disks) speakers.insert(node.index);
  }
  return speakers;
}

std::optional<std::uint32_t> last_range_on_disk(const HallView& view, const Run& run) {
  std::optional<std::uint32_t> last;
  for (const NodeId node : view.up(Role::storage)) {
    const FolderState& folder = view.peer(node).report.folder;
    const auto found = folder.last_ranges.find(run.id);
    if (folder.is_checked && found != folder.last_ranges.end()) {
      last = std::max(last, std::optional(found->second));
    }
  }
  return last;
}

}  // namespace trainline
