#include "control/runs/storage_word.h"

#include <algorithm>

#include "control/log/quorum.h"

namespace trainline {
namespace {

// Whether the node had pieces of an earlier train by that time, as far as the catalog still shows.
// It may visit all of the run's verdicts, so it is asked last.
bool took_pieces(const Run& run, TrainId train, unsigned node, WallTime by) {
  return std::any_of(run.verdicts.begin(), run.verdicts.lower_bound(train), [&](const auto& it) {
    return it.second.decided_at < by && it.second.layout.nodes().contains(node);
  });
}

}  // namespace

StorageSet nodes_to_hear(const Config& config, const Catalog& catalog, const Run& run,
                         TrainId train) {
  StorageSet nodes = quorum_of(config, catalog).voters;
  for (unsigned node = 0; node < config.hall.storage && run.gives_up_on(train); ++node) {
    if (catalog.written_off_in(node) == catalog.epoch()) nodes.insert(node);
  }
  return nodes & StorageSet::first(config.hall.storage);
}

bool can_do_without(const Catalog& catalog, const Run& run, StorageSet unheard) {
  const Protection protection = catalog.protection_of(run.settings);
  return protection.domains(protection.floor.of, unheard).size() <= protection.floor.any;
}

StorageSet speakers_for(const HallView& view, const Run& run, TrainId train) {
  const Duration age = view.hall_time() - run.settings.beat.trigger_of(train);
  StorageSet speakers;
  for (const NodeId node : view.up(Role::storage)) {
    const FolderState& folder = view.peer(node).report.storage.folder;
    // A node need not have known of the run if it took no pieces of it until it had this folder.
    const WallTime mounted = view.hall_time() - view.silence(node) - folder.age;
    const bool was_there = (folder.joined_after && *folder.joined_after < run.id) ||
                           folder.age > age || folder.knew_run >= run.id ||
                           !took_pieces(run, train, node.index, mounted);
    const bool has_all_disks = folder.lacks_until < run.settings.beat.trigger_of(train);
    if (folder.is_checked && was_there && has_all_disks) speakers.insert(node.index);
  }
  return speakers;
}

std::optional<std::uint32_t> last_range_on_disk(const HallView& view, const Run& run) {
  std::optional<std::uint32_t> last;
  for (const NodeId node : view.up(Role::storage)) {
    const FolderState& folder = view.peer(node).report.storage.folder;
    const auto found = folder.last_ranges.find(run.id);
    if (folder.is_checked && found != folder.last_ranges.end()) {
      last = std::max(last, std::optional(found->second));
    }
  }
  return last;
}

}  // namespace trainline
