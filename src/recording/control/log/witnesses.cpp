#include "control/log/witnesses.h"

#include <algorithm>
#include <functional>

namespace trainline {
namespace {

constexpr RunId kHighestCredibleRun{1'000'000'000};  // Above it, a folder's name is no run's.

bool is_another(HallId found, HallId hall) { return found != HallId{} && found != hall; }

// Of the storage nodes in the file, those that the catalog has not heard from.
StorageSet added_nodes(const Config& config, const Catalog& catalog) {
  unsigned known = catalog.roster().count(Role::storage);
  if (catalog.roster().revision == 0) {
    known = catalog.runs().empty() ? config.hall.storage
                                   : catalog.runs().rbegin()->second.settings.storage;
  }
  return (StorageSet::first(config.hall.storage) - StorageSet::first(known)) |
         catalog.roster().awaited_storage();
}

}  // namespace

Witnesses::Witnesses(const Config& config, const HallView& view, Instant since, NodeId self,
                     const CatalogPosition& own)
    : config_(config), view_(view) {
  for (const auto& [node, peer] : view.peers()) {
    if (peer.report.position && peer.heard >= since && view.is_up(node)) {
      all_[node] = *peer.report.position;
    }
  }
  all_[self] = own;
}

HallId Witnesses::rightful_hall(const Catalog& log) const {
  if (log.newest_run() != RunId{}) return log.hall();
  std::map<HallId, unsigned> votes;
  unsigned heard = 0;
  HallId remembered = log.hall();
  for (const auto& [node, position] : all_) {
    if (node.role == Role::control && remembered == HallId{}) remembered = position.hall;
    if (node.role != Role::storage) continue;
    ++heard;
    // A folder that has lost its copy of the catalog still has its label.
    const bool by_label = position.hall == HallId{} && log.hall() == HallId{};
    const HallId hall = by_label ? report_of(node).folder.hall : position.hall;
    if (hall != HallId{}) ++votes[hall];
  }
  if (votes.empty()) return remembered;
  const auto& [leading, count] = *std::ranges::max_element(
      votes, [](const auto& a, const auto& b) { return a.second < b.second; });
  const bool is_remembered = log.hall() != HallId{} || votes.contains(remembered);
  return 2 * count <= heard && is_remembered ? remembered : leading;
}

std::vector<NodeId> Witnesses::ahead_of(const Catalog& catalog, HallId hall) const {
  std::vector<NodeId> ahead;
  for (const auto& [node, position] : all_) {
    if (hall == HallId{} || position.hall != hall || catalog.covers(position)) continue;
    ahead.push_back(node);
  }
  std::ranges::stable_sort(ahead, std::greater{},
                           [this](NodeId node) { return all_.at(node).watermark(); });
  return ahead;
}

Watermark Witnesses::furthest_on_storage(HallId hall) const {
  Watermark furthest;
  for (const auto& [node, position] : all_) {
    if (node.role == Role::storage && position.hall == hall) {
      furthest = std::max(furthest, position.watermark());
    }
  }
  return furthest;
}

Epoch Witnesses::latest_epoch(HallId hall) const {
  Epoch latest{};
  for (const auto& [node, position] : all_) {
    if (is_another(position.hall, hall)) continue;
    latest = std::max(latest, position.epoch);
    if (node.role == Role::storage) latest = std::max(latest, report_of(node).promised);
  }
  return latest;
}

// An empty folder has lost nothing if the hall has no runs, or if its node is new.
Attendance Witnesses::attendance(const Catalog& catalog, HallId hall, Epoch epoch) const {
  Attendance found{quorum_of(config_, catalog)};
  const StorageSet added = added_nodes(config_, catalog);
  found.quorum.voters = found.quorum.voters | added;
  for (const unsigned index : found.quorum.voters.members()) {
    const NodeId node = storage_node(index);
    if (!all_.contains(node)) {
      found.silent.insert(index);
      continue;
    }
    const CatalogPosition& position = all_.at(node);
    const StorageReport& report = report_of(node);
    const bool is_empty = position == CatalogPosition{} && report.folder.highest_run == RunId{};
    if (is_another(position.hall == HallId{} ? report.folder.hall : position.hall, hall)) {
      found.foreign.insert(index);
    } else if (is_empty && added.contains(index)) {
      found.quorum.voters.erase(index);
    } else if (is_empty ? catalog.newest_run() == RunId{}
                        : position.epoch >= catalog.written_off_in(index)) {
      found.present.insert(index);
      if (view_.peer(node).report.served) found.served.insert(index);
      if (report.promised == epoch) found.promised.insert(index);
    }
  }
  return found;
}

std::vector<Stamp> Witnesses::marks_ahead_of(const Catalog& catalog) const {
  std::vector<Stamp> marks;
  for (const auto& [node, position] : all_) {
    if (node.role == Role::storage && position.hall == HallId{} && !catalog.covers(position)) {
      marks.push_back(position.last_change);
    }
  }
  return marks;
}

RunId Witnesses::highest_folder(HallId hall) const {
  RunId highest{};
  for (const auto& [node, position] : all_) {
    if (node.role != Role::storage || is_another(position.hall, hall)) continue;
    const RunId run = report_of(node).folder.highest_run;
    if (run <= kHighestCredibleRun) highest = std::max(highest, run);
  }
  return highest;
}

}  // namespace trainline
