#include "disks/stray_files.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "disks/disk_call.h"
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

// A folder that cannot be read is its own node's to judge, which then rebuilds its files elsewhere.
std::map<std::uint32_t, RangeSpread::Disk> files_on(const fs::path& disk, RunId run,
                                                    StorageSet nodes,
                                                    std::optional<std::uint32_t> only) {
  std::map<std::uint32_t, RangeSpread::Disk> found;
  for (const unsigned node : nodes.members()) {
    const fs::path folder = disk / node_name(storage_node(node)) / "runs" / run_folder_name(run);
    std::error_code error;
    for (fs::directory_iterator next(folder, error); !error && next != end(next);
         next.increment(error)) {
      const std::string name = next->path().filename();
      if (only && only != range_index_in(name)) continue;
      if (const std::optional<FileKey> key = parse_file_name(run, name)) {
        auto& files = found[key->range.index].files;
        files.try_emplace({node, key->part}, true).first->second &= name != open_name(*key);
      }
    }
  }
  return found;
}

Spreads spreads_of(DiskSet& disks, const View& view, bool (*is_listed)(const Member&), RunId run,
                   StorageSet nodes, std::optional<std::uint32_t> only = std::nullopt) {
  Spreads spreads;
  for (std::size_t index = 0; index < view.members.size() && !nodes.empty(); ++index) {
    const Member& member = view.members[index];
    if (!is_listed(member)) continue;
    const auto list = [=, disk = member.volume->mount_folder()](Shelf& /*own*/) {
      return files_on(disk, run, nodes, only);
    };
    try {
      for (auto& [range, found] : DiskCall(disks, member.volume, list).get()) {
        RangeSpread& spread = spreads.try_emplace(range, without_files(view)).first->second;
        spread.disks[index].files = std::move(found.files);
      }
    } catch (const DiskOut&) {
      continue;
    }
  }
  return spreads;
}

bool is_own(const Member& member) { return member.duty == DiskSet::Duty::listed; }
bool is_the_hosts(const Member& member) { return member.duty != DiskSet::Duty::keeping; }

// Such as two folders of one file system.
bool is_anothers_too(const View& view, const Member& own) {
  return view.is_crowded || std::ranges::any_of(view.members, [&](const Member& other) {
           return other.device == own.device && other.owner && other.owner != own.owner;
         });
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
  found.shared =
      ranges_on([&](const Member& it) { return is_own(it) && is_anothers_too(view, it); });
  std::optional<RunId> run;
  Spreads spreads;
  for (const RangeKey range :
       ranges_on([](const Member& it) { return it.duty == DiskSet::Duty::leaving; })) {
    if (std::exchange(run, range.run) != range.run) {
      spreads = spreads_of(disks_, view, is_the_hosts, range.run, view.owners);
    }
    const RangeSpread& spread = spreads[range.index];
    if (spread.shares_a_disk(view.self)) found.shared.insert(range);
    if (spread.has_open_strays() || std::ranges::none_of(view.members, is_own)) continue;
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
