#include "disks/stray_files.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "disks/disk_call.h"
#include "disks/drives.h"
#include "files/names.h"

namespace trainline {
namespace {

namespace fs = std::filesystem;
using Lock = std::scoped_lock<std::mutex>;
using View = DiskSet::View;
using Member = DiskSet::Member;
using Spreads = std::map<std::uint32_t, RangeSpread>;  // By range.

constexpr std::size_t kMostDoubled = 8;
constexpr Duration kTick = 250ms;
constexpr Duration kLookEvery = 1s;
constexpr int kRestFactor = 20;  // Times as long as a look has taken.
constexpr Duration kRepeatEvery = 10s;
constexpr Duration kWarnAfter = 5min;

Instant now() { return std::chrono::steady_clock::now(); }

RangeSpread without_files(const View& view) {
  RangeSpread spread;
  for (const Member& member : view.members) spread.disks.push_back({member.owner});
  return spread;
}

// One node's folder of a run, as one disk shows it.
struct RunFolder {
  unsigned node = 0;
  std::optional<std::uint64_t> identity;
  std::uint64_t device = 0;
  std::map<FileKey, bool> files;  // Whether each is sealed.
  std::size_t disk = 0;           // Its place in the view.
};

// A folder that cannot be read is its own node's to judge, which then rebuilds its files elsewhere.
std::vector<RunFolder> folders_on(const fs::path& disk, RunId run, StorageSet nodes,
                                  std::optional<std::uint32_t> only) {
  std::vector<RunFolder> found;
  for (const unsigned node : nodes.members()) {
    const fs::path path = disk / node_name(storage_node(node)) / "runs" / run_folder_name(run);
    RunFolder folder{node};
    try {
      folder.identity = identity_of(path);
      if (!folder.identity) continue;
      folder.device = space_at(path).device;
      for (const fs::path& file : fs::directory_iterator(path)) {
        const std::string name = file.filename();
        if (only && only != range_index_in(name)) continue;
        if (const std::optional<FileKey> key = parse_file_name(run, name)) {
          folder.files.try_emplace(*key, true).first->second &= name != open_name(*key);
        }
      }
    } catch (const std::system_error&) {
      continue;
    }
    found.push_back(std::move(folder));
  }
  return found;
}

// Each node's own folder may be a disk by itself.
void keep_those_beside(unsigned node, std::vector<RunFolder>& folders) {
  const auto own = std::ranges::find(folders, node, &RunFolder::node);
  const auto device = own == folders.end() ? std::nullopt : std::optional(own->device);
  std::erase_if(folders, [&](const RunFolder& it) { return it.device != device; });
}

Spreads spreads_of(DiskSet& disks, const View& view, bool (*is_listed)(const Member&), RunId run,
                   StorageSet nodes, std::optional<std::uint32_t> only = std::nullopt) {
  std::vector<RunFolder> folders;
  for (std::size_t index = 0; index < view.members.size() && !nodes.empty(); ++index) {
    const Member& member = view.members[index];
    if (!is_listed(member)) continue;
    const auto list = [=, disk = member.volume->mount_folder()](Shelf& /*own*/) {
      return folders_on(disk, run, nodes, only);
    };
    try {
      std::vector<RunFolder> found = DiskCall(disks, member.volume, list).get();
      if (member.duty == DiskSet::Duty::keeping) keep_those_beside(view.self, found);
      for (RunFolder& folder : found) folders.emplace_back(std::move(folder)).disk = index;
    } catch (const DiskOut&) {
      continue;
    }
  }
  // A folder that a link shows on two disks counts where it is.
  std::ranges::stable_sort(folders, {}, [&](const RunFolder& it) {
    const Member& member = view.members[it.disk];
    return std::pair(it.device != member.device, it.node != member.owner);
  });
  std::set<std::pair<unsigned, std::optional<std::uint64_t>>> seen;
  Spreads spreads;
  for (const RunFolder& folder : folders) {
    if (!seen.emplace(folder.node, folder.identity).second) continue;
    for (const auto& [file, is_sealed] : folder.files) {
      auto spread = spreads.find(file.range.index);
      if (spread == spreads.end()) {
        spread = spreads.emplace(file.range.index, without_files(view)).first;
      }
      spread->second.disks[folder.disk].files[{folder.node, file.part}] = is_sealed;
    }
  }
  return spreads;
}

bool is_own(const Member& member) { return member.duty == DiskSet::Duty::listed; }
bool is_the_hosts(const Member& member) { return member.duty != DiskSet::Duty::keeping; }
bool is_any(const Member& /*member*/) { return true; }

// Such as two folders of one file system, or two partitions of one drive.
bool is_anothers_too(const View& view, const Member& own) {
  return view.is_crowded || std::ranges::any_of(view.members, [&](const Member& other) {
           return other.owner && other.owner != view.self &&
                  share_a_drive(other.device, own.device);
         });
}

// Leaves the files that are to move, or that those must make way for.
void drop_those_that_stay(const View& view, RangeSpread& spread) {
  for (std::size_t index = 0; index < view.members.size(); ++index) {
    const Member& member = view.members[index];
    if (!is_the_hosts(member) ||
        (member.volume == view.lasting && spread.has_copied_its_strays(view.self))) {
      spread.disks[index].files.clear();
    }
  }
}

}  // namespace

RangeSpread spread_of(DiskSet& disks, const View& view, RangeKey range) {
  const StorageSet others = view.owners - StorageSet::only(view.self);
  if (spreads_of(disks, view, is_own, range.run, others, range.index).empty()) {
    return without_files(view);
  }
  Spreads all = spreads_of(disks, view, is_the_hosts, range.run, view.owners, range.index);
  return all.try_emplace(range.index, without_files(view)).first->second;
}

StrayFiles::StrayFiles(DiskSet& disks)
    : disks_(disks), watcher_([this](const std::stop_token& stop) { watch(stop); }) {}

void StrayFiles::watch(const std::stop_token& stop) {
  Instant look_at{};
  std::optional<std::uint64_t> changes;
  while (!stop.stop_requested()) {
    const View view = disks_.view();
    const Instant began = now();
    if (std::exchange(changes, view.changes) != view.changes || began >= look_at) {
      try {
        take_in(look(view));
        look_at = now() + std::max(kLookEvery, kRestFactor * (now() - began));
      } catch (const std::runtime_error& error) {
        spdlog::warn("cannot look for files that should move: {}", error.what());
        look_at = Instant::max();
      }
      look_at = std::min(look_at, now() + kRepeatEvery);
    }
    std::unique_lock lock(mutex_);
    stopped_.wait_for(lock, stop, kTick, [] { return false; });
  }
}

StrayFiles::Findings StrayFiles::look(const View& view) {
  const auto ranges_on = [&](const auto& is_wanted) {
    View some = view;
    std::erase_if(some.members, [&](const Member& it) { return !is_wanted(it); });
    std::set<RangeKey> all;
    for (const auto& [volume, ranges] :
         call_all(disks_, some, [](Shelf& shelf) { return shelf.ranges(); })) {
      all.insert(ranges.begin(), ranges.end());
    }
    return all;
  };
  Findings found{.changes = view.changes};
  found.shared = ranges_on([&](const Member& it) {
    return it.duty != DiskSet::Duty::leaving && is_anothers_too(view, it);
  });
  std::optional<RunId> run;
  Spreads spreads;
  for (const RangeKey range : ranges_on(std::not_fn(is_own))) {
    if (std::exchange(run, range.run) != range.run) {
      spreads = spreads_of(disks_, view, is_any, range.run, view.owners);
    }
    RangeSpread& spread = spreads.try_emplace(range.index, without_files(view)).first->second;
    if (spread.shares_a_disk(view.self)) found.shared.insert(range);
    drop_those_that_stay(view.of(range), spread);
    if (!spread.has_strays(view.self) || spread.has_open_strays() ||
        std::ranges::none_of(view.members, is_own)) {
      continue;
    }
    ++found.ranges;
    if (!spread.clear_disks(view.self).empty()) {
      found.due[range] = Step::move;
    } else if (found.doubled.size() < kMostDoubled) {
      found.doubled.insert(range);
      if (!spread.has_copied_its_strays(view.self)) found.due[range] = Step::copy;
    }
  }
  return found;
}

void StrayFiles::take_in(Findings found) {
  const Lock lock(mutex_);
  const bool repeats = now() >= repeat_at_;
  if (repeats) repeat_at_ = now() + kRepeatEvery;
  for (const auto& [range, step] : found.due) {
    const auto before = found_.due.find(range);
    if (repeats || before == found_.due.end() || before->second != step) untold_.insert(range);
  }
  if (found.ranges != found_.ranges) advanced_at_ = now();
  found_ = std::move(found);
}

bool StrayFiles::may_double(RangeKey range) {
  const Lock lock(mutex_);
  return found_.doubled.contains(range);
}

std::vector<RangeKey> StrayFiles::take_due_ranges() {
  const Lock lock(mutex_);
  const std::set<RangeKey> due = std::exchange(untold_, {});
  return {due.begin(), due.end()};
}

void StrayFiles::add_to(DisksReport& report) {
  const Lock lock(mutex_);
  report.ranges_to_move = found_.ranges + (found_.changes != report.changes ? 1 : 0);
  report.shared_ranges = found_.shared.size();
  if (found_.ranges == 0 || now() - advanced_at_ < kWarnAfter) return;
  report.warning = fmt::format(
      "its files of {} ranges are not moving to its own disks. That takes room there, and all the "
      "storage nodes of its machine",
      found_.ranges);
}

}  // namespace trainline
