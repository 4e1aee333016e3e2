#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "disks/disk_set.h"
#include "files/run_folders.h"

namespace trainline {

// Where one node's files of one range may lie, so that no disk has another node's too.
class Tenure {
 public:
  Tenure() = default;  // They may lie anywhere.
  // `tenants` are the nodes that have files of the range on each disk.
  Tenure(const DiskSet::View& view, std::map<VolumePtr, StorageSet> tenants);

  // The disks that its files should leave, or not move to.
  [[nodiscard]] const std::set<VolumePtr>& shunned() const { return shunned_; }
  // Frames that have a disk to themselves wait until their next one has been vacated.
  [[nodiscard]] bool must_wait(const VolumePtr& from, const VolumePtr& to) const {
    return !shunned_.empty() && !has_others(from) && has_others(to);
  }
  [[nodiscard]] bool has_others(const VolumePtr& volume) const;
  [[nodiscard]] bool is_shared() const { return is_shared_; }
  // It has files that should move, and that can.
  [[nodiscard]] bool has_move() const { return has_move_; }

 private:
  [[nodiscard]] StorageSet tenants_of(const VolumePtr& volume) const;

  unsigned self_ = 0;
  std::map<VolumePtr, StorageSet> tenants_;
  std::set<VolumePtr> shunned_;
  bool is_shared_ = false;
  bool has_move_ = false;
};

// Looks at the names of the files that a host's nodes have on their common disks. Taking turns
// keeps those apart only until a disk fails or fills, or the nodes or the list of disks change.
// Thread-safe, and blocks as a Shelf does.
class Neighbours {
 public:
  explicit Neighbours(DiskSet& disks) : disks_(disks) {}

  Tenure tenure_of(RangeKey range);
  // The turns may have shifted since the range began, so the files that are there overrule them.
  void correct_turns(RangeKey range, DiskSet::View& view);
  DiskSharing survey();
  // Whether the last survey found files of the range that should move.
  bool has_found(RangeKey range);

 private:
  using Tenants = std::map<RangeKey, std::map<VolumePtr, StorageSet>>;
  Tenants find_tenants(const std::function<std::vector<RangeKey>(RunFolders&)>& list);

  DiskSet& disks_;
  std::mutex mutex_;  // Guards the rest.
  std::map<std::filesystem::path, std::shared_ptr<RunFolders>> folders_;
  std::set<RangeKey> to_move_;
};

}  // namespace trainline
