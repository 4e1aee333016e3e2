#include "disks/neighbours.h"

#include <algorithm>
#include <utility>

#include "disks/disk_call.h"
#include "disks/disk_tenure.h"

namespace trainline {
namespace {

using Lock = std::scoped_lock<std::mutex>;

bool shares_a_file_system(const DiskSet::View& view,
                          const std::map<VolumePtr, StorageSet>& tenants) {
  std::map<std::uint64_t, StorageSet> by_device;
  for (const DiskSet::Member& member : view.members) {
    const auto here = tenants.find(member.volume);
    if (here == tenants.end()) continue;
    StorageSet& nodes = by_device[member.device];
    nodes = nodes | here->second;
    if (nodes.contains(view.self) && nodes.size() > 1) return true;
  }
  return false;
}

}  // namespace

Tenure::Tenure(const DiskSet::View& view, std::map<VolumePtr, StorageSet> tenants)
    : self_(view.self), tenants_(std::move(tenants)) {
  StorageSet nodes;
  std::vector<DiskTenants> listed;  // They are the first of the members.
  std::vector<VolumePtr> sources;
  for (const DiskSet::Member& member : view.members) {
    if (member.duty == DiskSet::Duty::keeping) continue;
    const StorageSet here = tenants_of(member.volume);
    nodes = nodes | here;
    is_shared_ |= here.contains(self_) && here.size() > 1;
    if (member.duty == DiskSet::Duty::listed) {
      listed.push_back({here, member.offer.turn});
    } else if (here.contains(self_)) {
      sources.push_back(member.volume);
    }
  }
  if (!is_shared_ && sources.empty()) return;

  const std::vector<std::optional<unsigned>> owners = owners_of(listed, nodes);
  std::vector<VolumePtr> targets;
  for (const std::optional<unsigned> owner : {std::optional(self_), std::optional<unsigned>()}) {
    for (std::size_t disk = 0; disk < owners.size(); ++disk) {
      const DiskSet::Member& member = view.members[disk];
      if (owners[disk] == owner && member.offer.takes_files()) targets.push_back(member.volume);
    }
    if (!targets.empty()) break;
  }
  if (targets.empty()) return;
  for (std::size_t disk = 0; disk < owners.size(); ++disk) {
    const VolumePtr& volume = view.members[disk].volume;
    if (owners[disk] == self_ || std::ranges::count(targets, volume) != 0) continue;
    shunned_.insert(volume);
    if (tenants_of(volume).contains(self_)) sources.push_back(volume);
  }
  // A ledger does not wait. It tells the disk's present tenant to make way.
  has_move_ = std::ranges::any_of(sources, [&](const VolumePtr& source) {
    return !must_wait(source, targets.front()) || !tenants_of(targets.front()).contains(self_);
  });
}

StorageSet Tenure::tenants_of(const VolumePtr& volume) const {
  const auto found = tenants_.find(volume);
  return found == tenants_.end() ? StorageSet{} : found->second;
}

bool Tenure::has_others(const VolumePtr& volume) const {
  StorageSet nodes = tenants_of(volume);
  nodes.erase(self_);
  return !nodes.empty();
}

Tenure Neighbours::tenure_of(RangeKey range) {
  Tenants tenants = find_tenants(
      [range](RunFolders& folders) { return std::vector(folders.has(range) ? 1 : 0, range); });
  return {disks_.view(range), std::move(tenants[range])};
}

void Neighbours::correct_turns(RangeKey range, DiskSet::View& view) {
  using Member = DiskSet::Member;
  const auto disks = std::ranges::count(view.members, DiskSet::Duty::listed, &Member::duty);
  if (view.neighbours.size() < 2 || std::cmp_less(disks, view.neighbours.size())) return;
  const Tenure tenure = tenure_of(range);
  const auto is_free = [&](const Member& it) {
    return it.duty == DiskSet::Duty::listed && it.offer.takes_files() &&
           !tenure.has_others(it.volume);
  };
  if (std::ranges::none_of(view.members, is_free)) return;
  const bool has_its_turn = std::ranges::any_of(
      view.members, [&](const Member& it) { return it.offer.in_turn && is_free(it); });
  for (Member& member : view.members) {
    member.offer.in_turn = is_free(member) && (member.offer.in_turn || !has_its_turn);
  }
}

DiskSharing Neighbours::survey() {
  DiskSharing found;
  for (auto& [range, tenants] : find_tenants(&RunFolders::ranges)) {
    const DiskSet::View view = disks_.view(range);
    if (shares_a_file_system(view, tenants)) ++found.exposed_ranges;
    const Tenure tenure(view, std::move(tenants));
    if (tenure.is_shared()) ++found.shared_ranges;
    if (tenure.has_move()) found.to_move.insert(range);
  }
  const Lock lock(mutex_);
  to_move_ = found.to_move;
  return found;
}

bool Neighbours::has_found(RangeKey range) {
  const Lock lock(mutex_);
  return to_move_.contains(range);
}

// A folder that cannot be read is its own node's to judge, which then rebuilds its files elsewhere.
Neighbours::Tenants Neighbours::find_tenants(
    const std::function<std::vector<RangeKey>(RunFolders&)>& list) {
  const DiskSet::View view = disks_.view();
  Tenants tenants;
  for (const DiskSet::Member& member : view.members) {
    if (member.duty == DiskSet::Duty::keeping) continue;
    for (const unsigned node : view.neighbours.members()) {
      const auto path = member.volume->mount_folder() / node_name(storage_node(node));
      std::unique_lock lock(mutex_);
      std::shared_ptr<RunFolders>& known = folders_[path];
      if (!known) known = std::make_shared<RunFolders>(path);
      const auto work = [folders = known, list](Shelf& /*own*/) {
        try {
          return list(*folders);
        } catch (const std::filesystem::filesystem_error&) {
          return std::vector<RangeKey>{};
        }
      };
      lock.unlock();
      try {
        for (const RangeKey range : DiskCall(disks_, member.volume, work).get()) {
          tenants[range][member.volume].insert(node);
        }
      } catch (const DiskOut&) {
        break;
      }
    }
  }
  return tenants;
}

}  // namespace trainline
