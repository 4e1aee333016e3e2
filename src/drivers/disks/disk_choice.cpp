#include "disks/disk_choice.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <vector>

namespace trainline {
namespace {

constexpr double kQuickS = 0.025;  // Disks that write a piece in this time count as equally fast.
constexpr double kMuchAlike = 1.3;
constexpr double kWorthAMove = 0.6;
constexpr std::uint64_t kStepsOfRoom = 32;

double wait_s(const DiskOffer& disk, std::uint64_t bytes) {
  return (disk.files + 1) * std::max(kQuickS, disk.s_per_byte * static_cast<double>(bytes));
}

// Leaves only the disks that pass, unless none does.
template <class Test>
void prefer(std::vector<const DiskOffer*>& disks, const Test& passes) {
  if (std::ranges::any_of(disks, passes)) std::erase_if(disks, std::not_fn(passes));
}

}  // namespace

std::optional<std::size_t> choose_disk(std::span<const DiskOffer> disks, std::uint64_t bytes) {
  std::vector<const DiskOffer*> left;
  for (const DiskOffer& disk : disks) {
    if (disk.free_bytes > bytes) left.push_back(&disk);
  }
  if (left.empty()) return std::nullopt;
  prefer(left, [&](const DiskOffer* disk) { return disk->room_bytes > bytes; });
  const auto wait = [bytes](const DiskOffer* disk) { return wait_s(*disk, bytes); };
  const double soonest = wait(std::ranges::min(left, {}, wait));
  prefer(left, [&](const DiskOffer* disk) { return wait(disk) <= kMuchAlike * soonest; });

  const std::uint64_t most = std::ranges::max(left, {}, &DiskOffer::free_bytes)->free_bytes;
  const auto rank = [most](const DiskOffer* disk) {
    return std::tuple((most - disk->free_bytes) / (most / kStepsOfRoom + 1), disk->chosen_at);
  };
  return std::ranges::min(left, {}, rank) - disks.data();
}

std::optional<std::size_t> choose_disk(std::span<const DiskOffer> disks, std::uint64_t bytes,
                                       std::size_t present, bool was_late) {
  const DiskOffer& own = disks[present];
  if (own.room_bytes > bytes && !was_late) return present;
  const std::optional<std::size_t> best = choose_disk(disks, bytes);
  if (!best || own.free_bytes <= bytes) return best;
  const DiskOffer& other = disks[*best];
  const bool is_better =
      own.room_bytes <= bytes || wait_s(other, bytes) < kWorthAMove * wait_s(own, bytes);
  return other.room_bytes > bytes && is_better ? *best : present;
}

}  // namespace trainline
