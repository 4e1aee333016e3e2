#include "storage/sharing_watch.h"

#include <fmt/core.h>

#include <algorithm>
#include <memory>

#include "config/survival.h"

namespace trainline {
namespace {

constexpr Duration kLookEvery = 1s;
constexpr int kRestFactor = 20;  // Times as long as a look has taken.
constexpr Duration kRepeatEvery = 10s;
constexpr Duration kWarnAfter = 10s;

}  // namespace

void SharingWatch::on_tick(const DisksReport& disks) {
  const Instant began = host_.now();
  if (!look_at_ || (began < *look_at_ && found_after_ == disks.changes)) return;
  if (disks.disks.size() < 2 || storage_beside(config_, host_.self().index).size() < 2) {
    found_ = {};
    found_after_ = disks.changes;
    look_at_ = began + kLookEvery;
    return;
  }
  look_at_.reset();
  const auto found = std::make_shared<DiskSharing>();
  host_.offload(
      Host::Pool::read, [found, disk = &disk_] { *found = disk->sharing(); },
      [this, found, began, changes = disks.changes](const std::exception_ptr& error) {
        const Duration rest = kRestFactor * (host_.now() - began);
        look_at_ = host_.now() + std::clamp(rest, kLookEvery, kRepeatEvery);
        found_after_ = changes;
        if (!error) on_found(std::move(*found));
      });
}

void SharingWatch::on_found(DiskSharing found) {
  const Instant now = host_.now();
  const bool repeats = now >= repeat_at_;
  if (repeats) repeat_at_ = now + kRepeatEvery;
  for (const RangeKey range : found.to_move) {
    if (repeats || !found_.to_move.contains(range)) start_pass_(range);
  }
  if (found_.shared_ranges == 0) shared_since_ = now;
  found_ = std::move(found);
}

std::size_t SharingWatch::ranges_to_move(const DisksReport& disks) const {
  const bool is_outdated = disks.disks.size() > 1 && found_after_ != disks.changes;
  return found_.to_move.size() + (is_outdated ? 1 : 0);
}

void SharingWatch::add_warnings(std::vector<std::string>& warnings) const {
  if (found_.shared_ranges == 0 || host_.now() - shared_since_ < kWarnAfter) return;
  if (const Survival survival = survival_of(config_); !survival.disk || survival.machine) return;
  warnings.push_back(fmt::format(
      "its files of {} ranges share a disk with another node's, and may not survive that disk. "
      "They move once they are sealed and each node has a disk that is ok",
      found_.shared_ranges));
}

}  // namespace trainline
