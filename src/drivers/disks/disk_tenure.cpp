#include "disks/disk_tenure.h"

#include <algorithm>
#include <tuple>

namespace trainline {

std::vector<std::optional<unsigned>> owners_of(std::span<const DiskTenants> disks,
                                               StorageSet nodes) {
  if (disks.size() < nodes.size()) return {};
  struct Claim {
    std::size_t disk = 0;
    unsigned node = 0;
  };
  std::vector<Claim> claims;
  for (std::size_t disk = 0; disk < disks.size(); ++disk) {
    for (const unsigned node : nodes.members()) claims.push_back({disk, node});
  }
  std::ranges::stable_sort(claims, {}, [&](const Claim& claim) {
    const DiskTenants& disk = disks[claim.disk];
    const bool is_tenant = disk.nodes.contains(claim.node);
    return std::tuple(!is_tenant, disk.nodes.size() > (is_tenant ? 1 : 0), disk.turn != claim.node);
  });

  std::vector<std::optional<unsigned>> owners(disks.size());
  for (const auto [disk, node] : claims) {
    if (owners[disk] || !nodes.contains(node)) continue;
    owners[disk] = node;
    nodes.erase(node);
  }
  for (const auto [disk, node] : claims) {
    if (!owners[disk] && disks[disk].nodes.contains(node)) owners[disk] = node;
  }
  return owners;
}

}  // namespace trainline
