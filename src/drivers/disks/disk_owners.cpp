#include "disks/disk_owners.h"

#include <algorithm>
#include <ranges>

namespace trainline {

std::vector<DiskTitle> deal_disks(std::vector<DiskTitle> disks, StorageSet nodes) {
  const std::vector<unsigned> all = nodes.members();
  std::map<unsigned, std::ptrdiff_t> broken;
  const auto working = [&](unsigned node) {
    return std::ranges::count(disks, node, &DiskTitle::owner);
  };
  const auto wealth = [&](unsigned node) { return working(node) + broken[node]; };
  const auto poorest = [&] { return std::ranges::min(all, {}, wealth); };
  for (DiskTitle& disk : disks) {
    if (disk.works && !disk.owner) disk.owner = poorest();
  }
  for (const DiskTitle& disk : disks) {
    if (!disk.works) ++broken[poorest()];
  }
  while (true) {
    const unsigned giver = std::ranges::max(all, {}, working);
    const unsigned taker = poorest();
    if (working(giver) < wealth(taker) + 2) return disks;
    std::ranges::find(disks.rbegin(), disks.rend(), giver, &DiskTitle::owner)->owner = taker;
  }
}

// A stray is sealed after its copy, so the copy then has all of it.
std::optional<std::size_t> RangeSpread::copy_of(std::size_t disk, const File& stray) const {
  if (!disks[disk].files.at(stray)) return std::nullopt;
  for (std::size_t own = 0; own < disks.size(); ++own) {
    const auto copy = disks[own].files.find(stray);
    if (disks[own].owner == stray.first && copy != disks[own].files.end() && copy->second) {
      return own;
    }
  }
  return std::nullopt;
}

bool RangeSpread::is_clear(std::size_t disk) const {
  std::vector relied_on{disk};
  for (std::size_t next = 0; next < relied_on.size(); ++next) {
    const std::size_t here = relied_on[next];
    for (const File& file : disks[here].files | std::views::keys) {
      if (file.first == disks[here].owner) continue;
      const std::optional<std::size_t> copy = copy_of(here, file);
      if (!copy) return false;
      if (std::ranges::count(relied_on, *copy) == 0) relied_on.push_back(*copy);
    }
  }
  return true;
}

std::vector<std::size_t> RangeSpread::own_disks(unsigned node) const {
  std::vector<std::size_t> own;
  for (std::size_t disk = 0; disk < disks.size(); ++disk) {
    if (disks[disk].owner == node) own.push_back(disk);
  }
  return own;
}

std::vector<std::size_t> RangeSpread::clear_disks(unsigned node) const {
  std::vector clear = own_disks(node);
  std::erase_if(clear, [this](std::size_t disk) { return !is_clear(disk); });
  return clear;
}

std::vector<std::size_t> RangeSpread::disks_counted_for(unsigned node) const {
  std::vector<std::size_t> places = clear_disks(node);
  // With no stray, its files on a disk that is not clear have shared it from the start.
  for (const bool is_own : {false, true}) {
    if (!places.empty()) break;
    for (std::size_t disk = 0; disk < disks.size(); ++disk) {
      const bool has_any =
          std::ranges::count(disks[disk].files | std::views::keys, node, &File::first) != 0;
      if (has_any && (disks[disk].owner == node) == is_own) places.push_back(disk);
    }
  }
  return places;
}

// Its owner's files there must be mere copies of strays.
bool RangeSpread::is_vacant(std::size_t disk, StorageSet keepers) const {
  const auto is_spare = [&](const File& file) {
    const auto has_stray = [&](const Disk& it) {
      return it.owner != file.first && it.files.contains(file);
    };
    return !keepers.contains(file.first) ||
           (file.first == disks[disk].owner && std::ranges::any_of(disks, has_stray));
  };
  return !is_clear(disk) && std::ranges::all_of(disks[disk].files | std::views::keys, is_spare);
}

// The keepers that wait are paired with the vacant disks so that no pair changes when another's
// node has begun to write: each with its own if it can be, and the rest in order.
std::vector<std::size_t> RangeSpread::unshared_places_for(unsigned node, StorageSet keepers) const {
  if (std::vector places = disks_counted_for(node); !places.empty()) return places;
  StorageSet waiting;
  for (const Disk& disk : disks) {
    if (disk.owner && keepers.contains(*disk.owner) && disks_counted_for(*disk.owner).empty()) {
      waiting.insert(*disk.owner);
    }
  }
  std::vector<std::size_t> spare;
  StorageSet housed;
  for (std::size_t disk = 0; disk < disks.size(); ++disk) {
    if (!is_vacant(disk, keepers)) continue;
    const std::optional<unsigned> owner = disks[disk].owner;
    if (owner && (waiting - housed).contains(*owner)) {
      if (owner == node) return {disk};
      housed.insert(*owner);
    } else {
      spare.push_back(disk);
    }
  }
  const std::vector<unsigned> rest = (waiting - housed).members();
  const std::size_t turn = std::ranges::find(rest, node) - rest.begin();
  if (turn < std::min(rest.size(), spare.size())) return {spare[turn]};
  return {};
}

bool RangeSpread::move_strays(unsigned node) {
  const std::vector clear = clear_disks(node);
  const std::vector targets = clear.empty() ? own_disks(node) : clear;
  if (targets.empty() || (clear.empty() ? has_copied_its_strays(node) : !has_strays(node))) {
    return false;
  }
  for (Disk& disk : disks) {
    if (disk.owner == node) continue;
    for (auto& [file, is_sealed] : disk.files) {
      if (file.first == node) disks[targets.front()].files[file] = is_sealed = true;
    }
    if (!clear.empty()) {
      std::erase_if(disk.files, [node](const auto& it) { return it.first.first == node; });
    }
  }
  return true;
}

std::vector<std::size_t> RangeSpread::places_for(unsigned node, StorageSet keepers) const {
  std::vector places = unshared_places_for(node, keepers);
  if (!places.empty() || !keepers.contains(node)) return places;
  RangeSpread later = *this;
  const auto moves = [&later](unsigned keeper) { return later.move_strays(keeper); };
  while (later.unshared_places_for(node, keepers).empty()) {
    if (std::ranges::none_of(keepers.members(), moves)) return own_disks(node);
  }
  return {};
}

bool RangeSpread::has_strays(unsigned node) const {
  return std::ranges::any_of(disks, [node](const Disk& disk) {
    return disk.owner != node &&
           std::ranges::count(disk.files | std::views::keys, node, &File::first) != 0;
  });
}

bool RangeSpread::has_copied_its_strays(unsigned node) const {
  for (std::size_t disk = 0; disk < disks.size(); ++disk) {
    if (disks[disk].owner == node) continue;
    for (const File& file : disks[disk].files | std::views::keys) {
      if (file.first == node && !copy_of(disk, file)) return false;
    }
  }
  return true;
}

bool RangeSpread::has_open_strays() const {
  return std::ranges::any_of(disks, [](const Disk& disk) {
    return std::ranges::any_of(
        disk.files, [&](const auto& it) { return !it.second && it.first.first != disk.owner; });
  });
}

bool RangeSpread::shares_a_disk(unsigned node) const {
  std::map<File, unsigned> copies;
  for (const Disk& disk : disks) {
    for (const File& file : disk.files | std::views::keys) ++copies[file];
  }
  return std::ranges::any_of(disks, [&](const Disk& disk) {
    StorageSet nodes;
    for (const File& file : disk.files | std::views::keys) {
      if (copies[file] == 1) nodes.insert(file.first);
    }
    return nodes.contains(node) && nodes.size() > 1;
  });
}

}  // namespace trainline
